package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.wire.RaftMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The last word of a replica that stops in order. If it was one of {@link TwoVoters}, its partner
 * may then go on with the third member, as a {@link LoneSurvivor} does at an operator's word.
 *
 * <p>That is unsafe after a crash. A partner that only seems to have gone could tell the survivor,
 * once that has restarted with an old disk, that there are still two voters. So:
 *
 * <ol>
 *   <li>Only a witness says farewell, and it answers no probe afterwards.
 *   <li>A farewell lapses as soon as the survivor hears of another {@linkplain Incarnations
 *       incarnation} of any of the three than the sender knew. The sender's next incarnation would
 *       be a witness again, and the third's may not know that the survivor has been replaced.
 *   <li>The survivor then stops standing among three, before it handles another message. If it has
 *       been elected already, its log names three voters, and every gate that it answers sees that.
 * </ol>
 *
 * <p>{@code models/farewell.pml} has a counterexample for each rule.
 *
 * @param three the voters among which the survivor may stand
 * @param incarnations the newest that the sender knew of each replica
 */
public record Farewell(ReplicaId sender, List<ReplicaId> three, Map<ReplicaId, Long> incarnations) {
  /** The farewell in this message, for a receiver with that log and those members in its map. */
  public static Farewell in(
      RaftMessage message, ReplicaId sender, Standing own, List<ReplicaId> wanted) {
    return new Farewell(
        sender,
        TwoVoters.threeFor(own, wanted),
        Incarnations.numbersIn(message.getIncarnationsList()));
  }

  /** Whether this replica may stand among the {@link #three}, by what it now knows. */
  public boolean holdsFor(
      ReplicaId self, Standing own, List<ReplicaId> wanted, Map<ReplicaId, Long> newest) {
    List<ReplicaId> pair = List.of(self, sender);
    return TwoVoters.pairIn(own).containsAll(pair)
        && three.containsAll(pair)
        && Set.copyOf(three).equals(Set.copyOf(TwoVoters.threeFor(own, wanted)))
        && three.stream()
            .allMatch(it -> newest.containsKey(it) && newest.get(it).equals(incarnations.get(it)));
  }
}
