package io.tenure.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import io.tenure.wire.RaftMessage.LogEnd;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FirstProbesTest {
  private static final long TERM = 5;

  private final FirstProbes probes = new FirstProbes();

  FirstProbesTest() {
    probes.voted("peer", TERM, LogEnd.newBuilder().setIndex(10).setTerm(3).build());
  }

  @Test
  void voterIsBehind_theLeaderIsSentBackToItsLastEntry_andOnlyOnce() {
    AppendEntriesResponse first = probe(TERM, 14, 3).orElseThrow();

    assertThat(first.getSuccess()).isFalse();
    assertThat(first.getLastLogIndex()).isEqualTo(10);
    assertThat(probe(TERM, 10, 3).orElseThrow().getSuccess()).isTrue();
    assertThat(probe(TERM, 10, 3)).isEmpty();
  }

  @Test
  void votersLastEntryIsOfAnotherTerm_itAnswersForItselfFromThenOn() {
    assertThat(probe(TERM, 10, 4)).isEmpty();
    assertThat(probe(TERM, 14, 4)).isEmpty();
  }

  @Test
  void voteIsFromAnEarlierElection_itSaysNothing() {
    assertThat(probe(TERM + 1, 10, 3)).isEmpty();
  }

  @Test
  void voteComesAfterTheFirstProbe_itDoesNotSendTheLeaderBackMuchLater() {
    assertThat(probe(TERM + 1, 10, 3)).isEmpty();
    probes.voted("peer", TERM + 1, LogEnd.newBuilder().setIndex(10).setTerm(3).build());

    assertThat(probe(TERM + 1, 90_000, TERM + 1)).isEmpty();
  }

  private Optional<AppendEntriesResponse> probe(long term, long previousIndex, long previousTerm) {
    return probes.answer(
        "peer",
        AppendEntriesRequest.newBuilder()
            .setTerm(term)
            .setPrevLogIndex(previousIndex)
            .setPrevLogTerm(previousTerm)
            .buildPartial());
  }
}
