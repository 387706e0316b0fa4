package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.election.Testimony.Memory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The way out for a group whose {@link TwoVoters} have both been emptied, while the third member
 * has the log. Their gates then take its log for their floor, and only it can supply that.
 *
 * <p>So it stands as if the group were already gaining it. That makes it a partial voter, in the
 * sense of {@link JointConsensus}: it needs the votes of both, commits nothing, and steps down once
 * it has passed its log on. It does no I/O and reads no clock.
 */
public final class EmptiedPair {
  private final ReplicaId self;
  private final Set<ReplicaId> emptied = new HashSet<>();

  public EmptiedPair(ReplicaId self) {
    this.self = self;
  }

  /** The two voters that have left this member out, if its log ends with such. */
  public List<ReplicaId> pairIn(Standing own, List<ReplicaId> wanted) {
    List<ReplicaId> pair = own.oldVoters().isEmpty() ? TwoVoters.pairIn(own) : List.of();
    boolean isThird = wanted.contains(self) && !pair.contains(self) && wanted.containsAll(pair);
    return isThird ? pair : List.of();
  }

  /** Notes an answer to a probe. Returns whether it is time to stand beside that pair. */
  public boolean heard(ReplicaId peer, Testimony testimony, List<ReplicaId> pair) {
    emptied.retainAll(pair);
    if (testimony.memory() == Memory.EMPTIED) {
      emptied.add(peer);
    } else {
      emptied.remove(peer);
    }
    return !pair.isEmpty() && emptied.containsAll(pair);
  }
}
