package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.RestartGate.Standing;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rules for a group that goes on with two voters while its third replica is away.
 *
 * <p>Among three voters, a {@link RestartGate} must hear from both peers, so a restart stops a
 * group that has lost one. With two voters, each holds every committed entry, and hearing from the
 * other is enough. So a leader drops a voter that has long been silent, and adds it again as soon
 * as it answers. The replica stays in the cluster map meanwhile, and keeps its files.
 *
 * <ol>
 *   <li>There are never fewer than two voters, and both come from a set of three that the map
 *       named. So every quorum still spans two regions.
 *   <li>Two voters change only by gaining a third. A move that would replace one of them waits, and
 *       the coordinator calls it off. It begins none while the group has no leader.
 *   <li>Both changes go through a joint configuration, although Raft could add one voter without.
 *       Committing it takes both of the two, so a replica whose log ends with two voters knows that
 *       nothing has been committed without it.
 * </ol>
 *
 * <p>{@code testing/models/joint.pml} and {@code testing/models/moves.pml} check these rules.
 */
public final class TwoVoters {
  private static final int PAIR = 2;

  /** A replica that an operator has told to go on without some others, and the end of its log. */
  public record Survivor(ReplicaId id, Position log, List<ReplicaId> givenUp) {}

  private TwoVoters() {}

  /** Who would remain without the silent voters, if those are two that the map wants to keep. */
  public static Optional<List<ReplicaId>> survivors(
      List<ReplicaId> voters, List<ReplicaId> silent, List<ReplicaId> wanted) {
    List<ReplicaId> rest = voters.stream().filter(voter -> !silent.contains(voter)).toList();
    boolean mayShrink = voters.size() > PAIR && rest.size() == PAIR && wanted.containsAll(rest);
    return mayShrink ? Optional.of(rest) : Optional.empty();
  }

  public static boolean mayChange(List<ReplicaId> voters, List<ReplicaId> wanted) {
    return voters.size() > PAIR || wanted.containsAll(voters);
  }

  /** The two voters that every quorum needs, by this log. Empty if there are no such two. */
  public static List<ReplicaId> pairIn(Standing log) {
    return Stream.of(log.voters(), log.oldVoters())
        .filter(voters -> voters.size() == PAIR)
        .findFirst()
        .orElse(List.of());
  }

  /**
   * The three voters among which one of a pair may stand once the other is gone for good. In the
   * middle of a change they must be the log's own, since the other two of those may have finished
   * the change and committed more.
   */
  static List<ReplicaId> threeFor(Standing log, List<ReplicaId> wanted) {
    return Stream.of(log.voters(), log.oldVoters())
        .filter(voters -> voters.size() > PAIR)
        .findFirst()
        .orElse(wanted);
  }

  /**
   * For the third member, when an operator has told one of the pair to go on without the other. If
   * that survivor's log is the lower one, only the third can be elected. It then stands as if three
   * voters were dropping the lost one, so every quorum still needs the survivor.
   *
   * @return those three, if it is to stand. The new voters are itself and the survivor.
   */
  public static Optional<List<ReplicaId>> threeBesideSurvivor(
      ReplicaId self, Standing own, List<ReplicaId> wanted, Survivor survivor) {
    List<ReplicaId> remaining =
        pairIn(own).stream().filter(voter -> !survivor.givenUp.contains(voter)).toList();
    boolean isNeeded =
        remaining.equals(List.of(survivor.id))
            && !survivor.givenUp.contains(self)
            && survivor.log.isBelow(own.log());
    return Optional.of(threeFor(own, wanted))
        .filter(three -> isNeeded && three.containsAll(List.of(self, survivor.id)));
  }
}
