package io.tenure.raft.log;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.tenure.wire.RaftMessage.Conflict;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Finds the last entry that a leader's log and a follower's have in common.
 *
 * <p>When a follower refuses an append, JRaft's leader steps back by one entry and asks again. A
 * follower with a thousand uncommitted entries would cost a thousand round trips. Terms never fall
 * along a log, so each side can rule out many entries at once. The follower skips those of its
 * entries that have a higher term than the one that the leader asked about, and reports where it
 * landed. The leader then skips those of its own that have a higher term than that. Each round trip
 * rules out at least one whole term, and never an entry that the two logs share.
 *
 * <p>The result only decides where the leader tries next. The follower still checks every append.
 */
public final class LogMatching {
  private final LongUnaryOperator termAt;

  /**
   * @param termAt gives the term of one of this replica's entries, or 0 if only a checkpoint has it
   */
  public LogMatching(LongUnaryOperator termAt) {
    this.termAt = termAt;
  }

  /** Whether the follower refused because it lacks the entry that the request builds on. */
  public static boolean isMismatch(Message response) {
    return response instanceof AppendEntriesResponse append
        && !append.getSuccess()
        && append.hasLastLogIndex();
  }

  /**
   * For a follower: its last entry that could still match the log of the leader that it refused.
   */
  public Conflict conflictWith(AppendEntriesRequest refused, long lastIndex) {
    long index =
        lastWithTermAtMost(
            refused.getPrevLogTerm(), Math.min(refused.getPrevLogIndex(), lastIndex));
    return Conflict.newBuilder().setIndex(index).setTerm(termAt.applyAsLong(index)).build();
  }

  /** For a leader: JRaft tries next from where it is told that the follower's log ends. */
  public AppendEntriesResponse narrow(AppendEntriesResponse refusal, Conflict conflict) {
    return refusal.toBuilder()
        .setLastLogIndex(lastWithTermAtMost(conflict.getTerm(), conflict.getIndex()))
        .build();
  }

  /**
   * For a follower: the request without the entries that its checkpoint covers.
   *
   * <p>A leader that has missed some acknowledgements may build on an entry that the follower has
   * since compacted. Stepping back would never help. Such entries are committed, so they match.
   */
  public AppendEntriesRequest after(long checkpointIndex, AppendEntriesRequest request) {
    long coveredCount = checkpointIndex - request.getPrevLogIndex();
    AppendEntriesRequest.Builder rest = request.toBuilder().clearEntries().clearData();
    if (coveredCount >= request.getEntriesCount()) {
      // Every log matches at index 0, and nothing is committed on the strength of that.
      return rest.setPrevLogIndex(0).setPrevLogTerm(0).build();
    }
    List<EntryMeta> entries = request.getEntriesList();
    List<EntryMeta> covered = entries.subList(0, (int) coveredCount);
    long coveredBytes = covered.stream().mapToLong(EntryMeta::getDataLen).sum();
    return rest.setPrevLogIndex(checkpointIndex)
        .setPrevLogTerm(covered.getLast().getTerm())
        .addAllEntries(entries.subList(covered.size(), entries.size()))
        .setData(request.getData().substring((int) coveredBytes))
        .build();
  }

  private long lastWithTermAtMost(long term, long highestIndex) {
    long low = 0;
    long high = highestIndex;
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (termAt.applyAsLong(middle) <= term) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
