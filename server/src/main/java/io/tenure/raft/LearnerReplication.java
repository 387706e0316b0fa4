package io.tenure.raft;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Whom a leader sends its log to besides the voters, for one term. To itself, a learner is a
 * newcomer that is never made a voter. It has passed the gate like any other, so it can become one.
 * Only the raft loop runs this.
 */
final class LearnerReplication {
  private final Engine engine;
  private final Set<ReplicaId> taught = new HashSet<>();

  LearnerReplication(Engine engine) {
    this.engine = engine;
  }

  /**
   * Call this before changing the voters. JRaft would keep a learner's stream for the voter that it
   * becomes, and go on ignoring its answers.
   *
   * @param voters empty while they are changing, when no learner can be told from a voter
   */
  void update(Placement placement, List<ReplicaId> voters) {
    Set<ReplicaId> wanted = new HashSet<>();
    placement.learners().forEach(node -> wanted.add(placement.replicaOn(node)));
    placement.wantedVoters().forEach(wanted::remove);
    voters.forEach(wanted::remove);
    taught.stream().filter(peer -> !wanted.contains(peer)).forEach(engine.raft::stopTeaching);
    taught.retainAll(wanted);
    if (!voters.isEmpty()) {
      taught.addAll(wanted);
    }
    engine.slack.setLearners(taught.stream().map(ReplicaId::node).collect(toSet()));
    taught.forEach(engine.raft::startTeaching);
  }
}
