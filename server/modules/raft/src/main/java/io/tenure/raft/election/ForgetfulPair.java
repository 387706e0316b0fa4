package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.election.Testimony.Memory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The way out for a group in which two voters may both have forgotten entries, while a member
 * without a vote has a higher log. That is the third beside {@link TwoVoters}, or a newcomer beside
 * three. Neither of the two is a witness then, and their disks may be old or empty. Their gates
 * then take its log for their floor, and only it can supply that.
 *
 * <p>So it stands as if the group were still dropping it. That makes it a partial voter: it needs
 * the votes of two voters, commits nothing, and steps down once it has passed its log on. Every
 * quorum still needs a majority of the same voters, so it does not matter whom the map wants
 * meanwhile. It does no I/O and reads no clock.
 */
public final class ForgetfulPair {
  private static final int QUORUM = 2;

  private final ReplicaId self;

  /** The voters whose logs are below its own, with the last to have answered first. */
  private final SequencedMap<ReplicaId, Memory> behind = new LinkedHashMap<>();

  public ForgetfulPair(ReplicaId self) {
    this.self = self;
  }

  /** The voters that leave this member out, if its log ends with such. */
  public List<ReplicaId> votersIn(Standing own, List<ReplicaId> possibleVoters) {
    boolean isLeftOut =
        possibleVoters.contains(self) && own.oldVoters().isEmpty() && !own.voters().contains(self);
    return isLeftOut ? own.voters() : List.of();
  }

  /** What these voters have said no longer counts, because an operator has given them up. */
  public void forget(List<ReplicaId> voters) {
    voters.forEach(behind::remove);
  }

  /**
   * Notes an answer to a probe. If it is time to stand, this returns the old voters of the joint
   * configuration in which to do so: itself and two that are behind. The new ones are the voters.
   */
  public Optional<List<ReplicaId>> heard(
      ReplicaId peer, Testimony testimony, Position ownLog, List<ReplicaId> voters) {
    behind.remove(peer);
    if (testimony.standing().log().isBelow(ownLog)) {
      behind.putFirst(peer, testimony.memory());
    }
    behind.keySet().retainAll(voters);
    // Among three, the other one that has forgotten may be gone, whatever it last said.
    int doubtfulNeeded = voters.size() > QUORUM ? 1 : QUORUM;
    long doubtful = behind.values().stream().filter(it -> it != Memory.COMPLETE).count();
    boolean isNeeded = behind.size() >= QUORUM && doubtful >= doubtfulNeeded;
    return isNeeded
        ? Optional.of(
            Stream.concat(behind.keySet().stream().limit(QUORUM), Stream.of(self)).toList())
        : Optional.empty();
  }
}
