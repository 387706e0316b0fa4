package io.tenure.raft;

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
  private final Set<String> taught = new HashSet<>();

  LearnerReplication(Engine engine) {
    this.engine = engine;
  }

  /**
   * Call this before changing the voters. JRaft would keep a learner's stream for the voter that it
   * becomes, and go on ignoring its answers.
   *
   * @param voters empty while they are changing, when no learner can be told from a voter
   */
  void update(Placement placement, List<String> voters) {
    Set<String> wanted = new HashSet<>(placement.learners());
    placement.members().forEach(wanted::remove);
    voters.forEach(wanted::remove);
    taught.stream().filter(peer -> !wanted.contains(peer)).forEach(engine.raft::stopTeaching);
    taught.retainAll(wanted);
    if (!voters.isEmpty()) {
      taught.addAll(wanted);
    }
    engine.slack.setLearners(taught);
    taught.forEach(engine.raft::startTeaching);
  }
}
