package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.Question;
import io.tenure.wire.Reports;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The way toward the coordinator's leader: the best node above this one that answers. */
final class Uplink {
  static final long ANSWER_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long SETTLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

  interface Listener {
    /** The leader's own answer, which only a coordinator gets this way. */
    void answered(MapOffered answer);

    /** What was last sent may not have arrived. */
    void rerouted();

    /** Nobody answers. The coordinator may have moved to nodes that our map does not name. */
    void stranded();
  }

  private final Context context;
  private final GroupClient groupClient;
  private final Listener listener;
  private final Set<String> passedOver = new HashSet<>();
  private List<String> above;
  private boolean isAwaiting;
  private long awaitingSinceNanos;
  private long reroutedNanos;
  private long retriedNanos;

  Uplink(Context context, GroupClient groupClient, Listener listener) {
    this.context = context;
    this.groupClient = groupClient;
    this.listener = listener;
    this.above = Relays.above(context.self(), context.layout());
    this.reroutedNanos = context.nanoTime();
    this.retriedNanos = context.nanoTime();
  }

  void mapChanged() {
    String before = current();
    above = Relays.above(context.self(), context.layout());
    passedOver.retainAll(above);
    isAwaiting &= current().equals(before);
  }

  void send(Reports reports) {
    long sentNanos = context.nanoTime();
    if (!isAwaiting) {
      isAwaiting = true;
      awaitingSinceNanos = sentNanos;
    }
    if (!above.isEmpty()) {
      context.outbox().send(Address.member(current()), reports);
      return;
    }
    groupClient.ask(
        Layout.MAP_GROUP,
        Question.newBuilder().setReports(reports),
        () -> context.nanoTime() - sentNanos < ANSWER_NANOS,
        answer -> {
          isAwaiting = false;
          listener.answered(answer.getReported());
        });
  }

  void heardFrom(String node) {
    passedOver.remove(node);
    isAwaiting &= !node.equals(current());
  }

  void linkLost(String node) {
    if (node.equals(current())) {
      passOver();
    }
  }

  /** The leader says that our reports do not reach it, though whoever takes them may answer. */
  void doubt() {
    if (context.nanoTime() - reroutedNanos > SETTLE_NANOS) {
      passOver();
    }
  }

  void tick() {
    long nowNanos = context.nanoTime();
    if (isAwaiting && nowNanos - awaitingSinceNanos > ANSWER_NANOS) {
      passOver();
    }
    if (nowNanos - retriedNanos > RETRY_NANOS) {
      retriedNanos = nowNanos;
      MapWanted wanted = IdSecrets.requestOf(context.self(), context.layout().map().getVersion());
      above.stream()
          .takeWhile(passedOver::contains)
          .forEach(better -> context.outbox().send(Address.member(better), wanted));
    }
  }

  private void passOver() {
    isAwaiting = false;
    reroutedNanos = context.nanoTime();
    retriedNanos = reroutedNanos;
    passedOver.add(current());
    if (passedOver.containsAll(above)) {
      passedOver.clear();
      listener.stranded();
    } else {
      listener.rerouted();
    }
  }

  /** Empty on a coordinator, which asks its group. */
  private String current() {
    return above.stream()
        .filter(node -> !passedOver.contains(node))
        .findFirst()
        .orElse(above.isEmpty() ? "" : above.getFirst());
  }
}
