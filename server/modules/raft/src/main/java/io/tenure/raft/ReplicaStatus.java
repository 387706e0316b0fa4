package io.tenure.raft;

import io.tenure.wire.Terms;
import java.util.List;
import java.util.Optional;

/**
 * How one replica is doing, as of a moment ago.
 *
 * @param admitted whether it is through the restart gate and has caught up with what it heard
 *     there, and is not left out by two voters, so that the group could now lose another replica
 * @param waitingFor why it has not been let in, or is not yet up to date, as a sentence; or empty
 * @param leader empty if it knows of none
 * @param voters the committed, stable configuration if this replica leads; otherwise empty
 * @param revision if it leads, the latest of the map that it has carried out for good
 * @param checkpoints how many it has made since the process started
 * @param checkpointsInstalled how many have replaced its table since the process started
 * @param catchUp its progress, if it knows that it is behind its leader
 * @param isFailing whether it has stopped, or stops again and again, as on a full or failed disk
 */
public record ReplicaStatus(
    int group,
    boolean admitted,
    String waitingFor,
    String leader,
    long term,
    List<String> voters,
    long revision,
    long appliedIndex,
    long checkpoints,
    long checkpointsInstalled,
    Optional<CatchUp> catchUp,
    boolean isFailing) {
  /** See {@link Terms#rounded}. */
  public long roundedTerm() {
    return Terms.rounded(term);
  }

  /** The same replica, but nobody should count on it or take its catching up for progress. */
  ReplicaStatus inDoubt(String why) {
    return new ReplicaStatus(
        group,
        false,
        why,
        leader,
        term,
        voters,
        revision,
        appliedIndex,
        checkpoints,
        checkpointsInstalled,
        Optional.empty(),
        true);
  }
}
