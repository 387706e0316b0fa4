package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import io.tenure.wire.RaftMessage.LogEnd;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Answers a new leader's first probes in the place of the peers that voted for it.
 *
 * <p>JRaft's leader sends a peer no entries until an empty append, a <em>probe</em>, has found
 * where their logs agree. That takes one round trip, or two if the peer is a few entries behind,
 * and the whole group waits for it. But a vote says where the voter's log ends, and only this
 * leader or a later one can change that log afterwards. So the answers are known already.
 *
 * <p>Safety does not rest on them. A probe commits nothing, and the peer checks the entries that
 * follow as it checks any others. It does no I/O, and any thread may use it.
 */
final class FirstProbes {
  private record Vote(long term, LogEnd logEnd) {}

  private final Map<String, Vote> votes = new HashMap<>();

  /** The latest term in which each peer has been probed. */
  private final Map<String, Long> probedTerms = new HashMap<>();

  /** A vote that comes after the first probe is ignored, since entries may follow that probe. */
  synchronized void voted(String peer, long term, LogEnd logEnd) {
    if (term > probedTerms.getOrDefault(peer, 0L)) {
      votes.put(peer, new Vote(term, logEnd));
    }
  }

  /** Empty if the peer itself has to answer. It then has to answer all later probes too. */
  synchronized Optional<AppendEntriesResponse> answer(String peer, AppendEntriesRequest probe) {
    probedTerms.put(peer, probe.getTerm());
    Vote vote = votes.remove(peer);
    if (vote == null || vote.term() != probe.getTerm()) {
      return Optional.empty();
    }
    LogEnd end = vote.logEnd();
    AppendEntriesResponse.Builder response =
        AppendEntriesResponse.newBuilder().setTerm(vote.term()).setLastLogIndex(end.getIndex());
    if (probe.getPrevLogIndex() > end.getIndex()) {
      // JRaft's next probe is at the end of the peer's log.
      votes.put(peer, vote);
      return Optional.of(response.setSuccess(false).build());
    }
    boolean matches =
        probe.getPrevLogIndex() == end.getIndex() && probe.getPrevLogTerm() == end.getTerm();
    return matches ? Optional.of(response.setSuccess(true).build()) : Optional.empty();
  }
}
