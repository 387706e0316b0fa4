package io.tenure.node;

import io.tenure.raft.CatchUp;
import io.tenure.raft.ReplicaStatus;
import java.time.Duration;
import java.util.List;

/**
 * Tells whether a node's replicas have so much to catch up on that its host should leave objects to
 * others. Just after a start they do not know yet how far behind they are, so the node counts as
 * catching up until all have been seen to be well. Any thread may use it. It reads no clock.
 */
final class CatchUpWatch {
  /** A replica that gets nowhere for so long uses no cores, and may wait for an operator. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final long startedNanos;
  private boolean isStarting = true;
  private volatile boolean isCatchingUp = true;

  CatchUpWatch(long nowNanos) {
    startedNanos = nowNanos;
  }

  boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** To be called often, but only once the node has a map and so knows its replicas. */
  synchronized void observe(List<ReplicaStatus> replicas, long nowNanos) {
    isStarting &=
        nowNanos - startedNanos < PATIENCE.toNanos()
            && !replicas.stream().allMatch(CatchUpWatch::isWell);
    isCatchingUp =
        isStarting
            || replicas.stream()
                .flatMap(replica -> replica.catchUp().stream())
                .anyMatch(CatchUpWatch::isUnderWay);
  }

  private static boolean isWell(ReplicaStatus replica) {
    return replica.admitted() && replica.waitingFor().isEmpty() && !replica.leader().isEmpty();
  }

  private static boolean isUnderWay(CatchUp catchUp) {
    return catchUp.idleFor().compareTo(PATIENCE) < 0;
  }
}
