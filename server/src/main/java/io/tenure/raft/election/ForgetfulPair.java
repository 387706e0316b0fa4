package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.election.RestartGate.Position;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.election.Testimony.Memory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The way out for a group whose {@link TwoVoters} may both have forgotten entries, while the third
 * member has a higher log. Neither is a witness then, and their disks may be old or empty. Their
 * gates then take its log for their floor, and only it can supply that.
 *
 * <p>So it stands as if the group were still dropping it. That makes it a partial voter, in the
 * sense of {@link JointConsensus}: it needs the votes of both, commits nothing, and steps down once
 * it has passed its log on. The two remain the only quorum, so it does not matter whom the map
 * wants meanwhile. It does no I/O and reads no clock.
 */
public final class ForgetfulPair {
  private final ReplicaId self;
  private final Set<ReplicaId> behind = new HashSet<>();

  public ForgetfulPair(ReplicaId self) {
    this.self = self;
  }

  /** The two voters that have left this member out, if its log ends with such. */
  public List<ReplicaId> pairIn(Standing own, List<ReplicaId> possibleVoters) {
    List<ReplicaId> pair = own.oldVoters().isEmpty() ? TwoVoters.pairIn(own) : List.of();
    boolean isThird = possibleVoters.contains(self) && !pair.contains(self);
    return isThird ? pair : List.of();
  }

  /** The old voters of the joint configuration in which it stands. The new ones are the pair. */
  public List<ReplicaId> withSelf(List<ReplicaId> pair) {
    return Stream.concat(pair.stream(), Stream.of(self)).toList();
  }

  /** Notes an answer to a probe. Returns whether it is time to stand beside that pair. */
  public boolean heard(ReplicaId peer, Testimony testimony, Position ownLog, List<ReplicaId> pair) {
    behind.retainAll(pair);
    if (testimony.memory() != Memory.COMPLETE && testimony.standing().log().isBelow(ownLog)) {
      behind.add(peer);
    } else {
      behind.remove(peer);
    }
    return !pair.isEmpty() && behind.containsAll(pair);
  }
}
