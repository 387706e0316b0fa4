package io.tenure.raft;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The member that a machine has named to lead while home cannot, and when it did so. */
record StandIn(String node, long namedNanos) {
  static final StandIn NONE = new StandIn("", 0);

  /** One that is not fit to lead within this time has to prove steady, like any other. */
  private static final long NEW_NANOS = Duration.ofSeconds(2).toNanos();

  /** Takes the map's order, and moves the stand-in up to just behind home. */
  List<ReplicaId> reorder(List<ReplicaId> members) {
    return Stream.of(members.stream().limit(1), members.stream().filter(this::is), members.stream())
        .flatMap(some -> some)
        .distinct()
        .toList();
  }

  /** Whether a failover is waiting for this replica to lead. */
  boolean isAwaited(ReplicaId replica, long nowNanos) {
    return is(replica) && isNew(nowNanos);
  }

  boolean isNew(long nowNanos) {
    return !node.isEmpty() && nowNanos - namedNanos < NEW_NANOS;
  }

  private boolean is(ReplicaId replica) {
    return replica.node().equals(node);
  }
}
