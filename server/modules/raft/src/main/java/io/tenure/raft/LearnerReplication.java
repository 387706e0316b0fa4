package io.tenure.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Whom a leader sends its log to besides the voters, for one term. To itself, a learner is a
 * newcomer that is never made a voter. It has passed the gate like any other, so it can become one.
 * Only the raft loop runs this.
 */
final class LearnerReplication {
  private final Engine engine;
  private final Set<ReplicaId> taught = new TreeSet<>();

  LearnerReplication(Engine engine) {
    this.engine = engine;
  }

  /**
   * @param voters empty while they are changing, when no learner can be told from a voter
   */
  void update(Placement placement, List<ReplicaId> voters, long nowNanos) {
    Set<ReplicaId> wanted = new HashSet<>();
    placement.learners().forEach(node -> wanted.add(placement.replicaOn(node)));
    placement.wantedVoters().forEach(wanted::remove);
    voters.forEach(wanted::remove);
    taught.retainAll(wanted);
    if (!voters.isEmpty()) {
      taught.addAll(wanted);
    }
    engine.raft.setLearners(List.copyOf(taught), nowNanos);
  }
}
