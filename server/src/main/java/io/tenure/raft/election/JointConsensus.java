package io.tenure.raft.election;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import io.tenure.raft.ReplicaId;
import java.util.List;
import java.util.function.Predicate;

/**
 * What Raft's joint consensus needs besides, when replicas can forget and JRaft is the engine.
 * {@code testing/models/joint.pml} has a counterexample for each rule.
 *
 * <p>While the voters change, the replica that is leaving and the one that is arriving are each in
 * only one of the two sets. We call them <em>partial voters</em>. A {@link RestartGate} may open
 * without hearing from a partial voter, which could still be counting a vote or an acknowledgement
 * from the restarted replica's former life. Yet a partial voter must be able to win an election,
 * because it may hold committed entries that the only other survivor lacks. So:
 *
 * <ol>
 *   <li>A partial voter stands only after a pre-vote, and whoever grants that pre-vote moves to the
 *       candidate's term at once. Every later gate then hears of the term, and fences it.
 *   <li>A partial voter that leads commits nothing. It passes its log on to a replica that is in
 *       both sets, and steps down.
 *   <li>A replica is sent the entry that leaves it out of the voters only once that entry is
 *       committed. JRaft would not let it stand with that entry in its log, and it would refuse its
 *       vote to every shorter log, although the others may still need it.
 * </ol>
 */
public final class JointConsensus {
  private JointConsensus() {}

  /** Whether it is in only one of two sets. There are no old voters unless they are changing. */
  public static boolean isPartial(
      ReplicaId replica, List<ReplicaId> voters, List<ReplicaId> oldVoters) {
    return !oldVoters.isEmpty() && voters.contains(replica) != oldVoters.contains(replica);
  }

  /**
   * Whether the request would give uncommitted voters to a replica that is not among them. Nothing
   * is withheld from one of the leader's own voters, so this never holds up a commit.
   */
  public static boolean mustWithhold(AppendEntriesRequest request, Predicate<String> isVoter) {
    long index = request.getPrevLogIndex();
    for (EntryMeta entry : request.getEntriesList()) {
      index++;
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION
          && index > request.getCommittedIndex()
          && !isVoter.test(request.getPeerId())) {
        return true;
      }
    }
    return false;
  }
}
