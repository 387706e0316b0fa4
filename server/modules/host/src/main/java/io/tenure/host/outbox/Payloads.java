package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.PayloadBudget;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A cache of the payloads of one outbox: the arguments of its messages and the members of its
 * effects. Items wait in memory without them. While the host is short of room, a payload is let go
 * whenever it is not in use, and read again from its row when it is needed.
 */
final class Payloads {
  /** One that is no larger than its item's other records stays in the item. */
  private static final int SMALL_BYTES = 256;

  private static final Duration PAUSE = Duration.ofMillis(500);

  private final OutboxDispatcher outbox;
  private final Map<Long, ByteString> byNumber = new HashMap<>(0);

  /** What this outbox holds or has reserved, of each budget. */
  private long messageBytes;

  private long effectBytes;

  /** What its effects are waiting to reserve. */
  private long wantedEffectBytes;

  Payloads(OutboxDispatcher outbox) {
    this.outbox = outbox;
  }

  long bytes() {
    return messageBytes + effectBytes;
  }

  /** Takes the payload out of a row that has been read, and returns the item to hold. */
  OutboxItem takeFrom(OutboxItem row) {
    int bytes = row.getJson().size();
    if (bytes <= SMALL_BYTES) {
      return row.toBuilder().clearPayloadBytes().build();
    }
    if (budgetOf(row).allowsIdle(bytes)) {
      keep(row);
    }
    return row.toBuilder().clearJson().setPayloadBytes(bytes).build();
  }

  /** Null if it is not in memory. */
  ByteString of(OutboxItem item) {
    return item.getPayloadBytes() == 0 ? item.getJson() : byNumber.get(item.getId().getNumber());
  }

  /**
   * Runs the task once the payloads of these items, which are all of one kind, are in memory. It
   * never runs if an item has been finished meanwhile, or the activation has ended.
   */
  void withAll(List<OutboxItem> items, Runnable then) {
    List<OutboxItem> missing = items.stream().filter(item -> of(item) == null).toList();
    if (missing.isEmpty()) {
      then.run();
    } else {
      new Fetch(missing, () -> withAll(items, then)).start();
    }
  }

  /** The item is not in use for now. */
  void idle(OutboxItem item) {
    if (!budgetOf(item).allowsIdle(0)) {
      drop(item);
    }
  }

  void drop(OutboxItem item) {
    ByteString payload = byNumber.remove(item.getId().getNumber());
    if (payload != null) {
      charge(item, -payload.size());
    }
  }

  /** The activation has ended. */
  void close() {
    byNumber.clear();
    outbox.messaging.messagePayloads.add(-messageBytes);
    outbox.messaging.effectPayloads.add(-effectBytes);
  }

  private void keep(OutboxItem row) {
    if (byNumber.putIfAbsent(row.getId().getNumber(), row.getJson()) == null) {
      charge(row, row.getJson().size());
    }
  }

  private void charge(OutboxItem item, long changeBytes) {
    note(item, changeBytes);
    budgetOf(item).add(changeBytes);
  }

  private void note(OutboxItem item, long changeBytes) {
    if (item.getReceiver().isEmpty()) {
      effectBytes += changeBytes;
    } else {
      messageBytes += changeBytes;
    }
  }

  private PayloadBudget budgetOf(OutboxItem item) {
    return item.getReceiver().isEmpty()
        ? outbox.messaging.effectPayloads
        : outbox.messaging.messagePayloads;
  }

  /** A turn that runs none of the object's code, and reads the rows of some items again. */
  private final class Fetch implements TurnPlan {
    private final List<OutboxItem> items;
    private final Runnable then;
    private final long bytes;

    /** Null until the turn has run. */
    private List<OutboxItem> rows;

    Fetch(List<OutboxItem> items, Runnable then) {
      this.items = items;
      this.then = then;
      this.bytes = items.stream().mapToLong(OutboxRows::bytesOf).sum();
    }

    void start() {
      if (!items.getFirst().getReceiver().isEmpty()) {
        outbox.messaging.messagePayloads.reserve(bytes, this::reserved);
        return;
      }
      wantedEffectBytes += bytes;
      outbox.messaging.effectPayloads.reserve(
          bytes,
          effectBytes + wantedEffectBytes,
          () -> {
            wantedEffectBytes -= bytes;
            reserved();
          });
    }

    private void reserved() {
      if (outbox.isClosed()) {
        budgetOf(items.getFirst()).add(-bytes);
      } else {
        note(items.getFirst(), bytes);
        enqueue();
      }
    }

    private void enqueue() {
      outbox.enqueue("outbox()", this, _ -> ended());
    }

    @Override
    public Reply.Builder prepare(Turn turn) {
      var stored = new OutboxRows(turn);
      rows =
          items.stream()
              .map(item -> item.getId().getNumber())
              .flatMap(number -> stored.items(number - 1, number, 1).stream())
              .toList();
      return Reply.newBuilder().setStatus(Status.OK);
    }

    private void ended() {
      if (rows == null) {
        outbox.context.loop().after(PAUSE.toNanos(), this::enqueue);
        return;
      }
      boolean isWhole =
          items.stream()
              .allMatch(item -> rows.stream().anyMatch(row -> row.getId().equals(item.getId())));
      if (isWhole) {
        rows.forEach(Payloads.this::keep);
      }
      charge(items.getFirst(), -bytes);
      if (isWhole) {
        then.run();
      }
    }
  }
}
