package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.host.reply.SocketPayloads;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.Address;
import io.tenure.wire.DirectMessage;
import io.tenure.wire.Entry;
import io.tenure.wire.SavedCloses;
import io.tenure.wire.SocketIds;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Subscribe;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A run of an object's closes of sockets. A close may be lost on its way to an edge. So closes are
 * numbered from 1 and saved with their turns, and any owner tells a new subscription of those that
 * its room has not seen.
 *
 * @param after the number before the first of the run
 */
public record ClosedSockets(long after, long last, List<DirectMessage> closes) {
  /** A room that has missed more has to dismiss all its sockets. */
  private static final int MOST_KEPT = 1024;

  /** It may have to load a row. */
  static void save(SocketOutput.Close close, Turn turn) {
    long number = countIn(turn) + 1;
    DirectMessage.Builder message = DirectMessage.newBuilder().setCloses(true);
    close.sockets().stream().filter(SocketIds::isWellFormed).forEach(message::addSockets);
    message.setPayload(SocketPayloads.of(close));
    turn.put(StateKeys.CLOSED_SOCKETS, bytesOf(number));
    turn.put(keyOf(number), message.build().toByteString());
    if (number > MOST_KEPT) {
      turn.delete(keyOf(number - MOST_KEPT));
    }
  }

  /**
   * Those of a turn that has ended, or null if it has none. They are read from its writes, since a
   * turn that an earlier owner prepared has nothing else. If it made more than are kept, the others
   * are among its outputs.
   */
  public static ClosedSockets madeBy(Turn turn) {
    List<Entry> writes = turn.isPlain() ? List.of() : turn.writesFrom(StateKeys.CLOSED_SOCKETS);
    if (writes.isEmpty()) {
      return null;
    }
    List<ByteString> rows =
        writes.stream().skip(1).filter(Entry::hasValue).map(Entry::getValue).toList();
    long outputs =
        turn.socketOutputs().stream().filter(SocketOutput.Close.class::isInstance).count();
    long last = countIn(turn);
    return parse(Math.max(0, last - Math.max(rows.size(), outputs)), last, rows);
  }

  /** Those that the room has not seen, as far as they are kept. It may have to load rows. */
  public static ClosedSockets missedBy(Subscribe subscribe, Turn turn) {
    long last = countIn(turn);
    long known = subscribe.hasKnownCloses() ? subscribe.getKnownCloses() : last;
    long after = Math.clamp(known, Math.max(0, last - MOST_KEPT), last);
    var rows = turn.range(keyOf(after + 1), keyOf(last + 1), MOST_KEPT, /* downwards= */ false);
    return parse(last - rows.size(), last, rows.stream().map(Map.Entry::getValue).toList());
  }

  /** Their count stays, so a room that has missed one dismisses all its sockets. */
  public static void forgetAll(Turn turn) {
    if (countIn(turn) > 0) {
      turn.clear(keyOf(0), StateKeys.END);
    }
  }

  public SavedCloses forLane(Address lane) {
    String prefix = SocketIds.prefixOf(lane);
    SavedCloses.Builder run = SavedCloses.newBuilder().setAfter(after).setLast(last);
    closes.stream()
        .filter(close -> close.getSocketsList().stream().anyMatch(id -> id.startsWith(prefix)))
        .forEach(run::addOfLane);
    return run.build();
  }

  /** A damaged row may be any socket's close, so the whole run then counts as no longer kept. */
  private static ClosedSockets parse(long after, long last, List<ByteString> rows) {
    List<DirectMessage> closes = new ArrayList<>();
    try {
      for (ByteString row : rows) {
        closes.add(DirectMessage.parseFrom(row));
      }
    } catch (InvalidProtocolBufferException _) {
      return new ClosedSockets(last, last, List.of());
    }
    return new ClosedSockets(after, last, closes);
  }

  private static long countIn(Turn turn) {
    ByteString stored = turn.get(StateKeys.CLOSED_SOCKETS);
    return stored == null ? 0 : stored.asReadOnlyByteBuffer().getLong();
  }

  private static ByteString keyOf(long number) {
    return StateKeys.CLOSED_SOCKETS.concat(bytesOf(number));
  }

  private static ByteString bytesOf(long number) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(number).flip());
  }
}
