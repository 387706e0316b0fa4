package io.tenure.raft;

import io.tenure.raft.snapshot.CheckpointSchedule;
import io.tenure.raft.snapshot.LogRetention;
import java.util.Map;
import java.util.Optional;

/** What a test must know of a running replica now, and its status tells late or not at all. */
record Insides(Engine engine) {
  /** Empty while the replica is not running. */
  static Optional<Insides> of(Replicas node, int group) {
    Map<Integer, Replica> replicas = Internals.field(node, "replicas");
    return Optional.ofNullable(replicas.get(group))
        .filter(replica -> Internals.field(replica, "member") != null)
        .map(replica -> Internals.<Engine>field(replica, "engine"))
        .map(Insides::new);
  }

  long lastWrittenIndex() {
    return engine.raft.syncedIndex();
  }

  long checkpoints() {
    return engine.context.checkpoints().get();
  }

  /** The entry after which it would rather keep its log than send a peer its table. */
  long keepsLogAfterIndex() {
    LogRetention retention = engine.checkpointer.retention;
    synchronized (retention) {
      return Internals.field(retention, "leastSavedIndex");
    }
  }

  boolean isCheckpointDueOrUnderWay() {
    CheckpointSchedule schedule = engine.checkpointer.schedule;
    synchronized (schedule) {
      long appliedBytes = Internals.field(schedule, "appliedBytes");
      long everyBytes = Internals.field(schedule, "everyBytes");
      return appliedBytes >= everyBytes || Internals.<Boolean>field(schedule, "underWay");
    }
  }
}
