package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LogMatchingTest {
  @Test
  void logsDivergeInAnyWay_theLastSharedEntryIsFoundExactly_inARoundTripPerTerm() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      List<Long> leader = new ArrayList<>(Collections.nCopies(random.nextInt(500), 1L));
      List<Long> follower = new ArrayList<>(leader);
      int sharedCount = leader.size();
      // A term's entries beyond the shared ones reached only one of the two.
      int terms = 1 + random.nextInt(6);
      for (long term = 1; term <= terms; term++) {
        (random.nextBoolean() ? leader : follower)
            .addAll(Collections.nCopies(random.nextInt(5000), term));
      }

      long index = leader.size();
      int refusals = 0;
      for (; termAt(leader, index) != termAt(follower, index); refusals++) {
        index = nextTry(leader, follower, index);
      }

      assertThat(index).as("seed " + seed).isEqualTo(sharedCount);
      assertThat(refusals).as("seed " + seed).isLessThanOrEqualTo(terms);
    }
  }

  private static long nextTry(List<Long> leader, List<Long> follower, long index) {
    var request =
        AppendEntriesRequest.newBuilder()
            .setPrevLogIndex(index)
            .setPrevLogTerm(termAt(leader, index))
            .buildPartial();
    var conflict =
        new LogMatching(at -> termAt(follower, at)).conflictWith(request, follower.size());
    var refusal = AppendEntriesResponse.newBuilder().setTerm(9).setSuccess(false).build();
    long next =
        new LogMatching(at -> termAt(leader, at)).narrow(refusal, conflict).getLastLogIndex();
    assertThat(next).isLessThan(index);
    return next;
  }

  private static long termAt(List<Long> log, long index) {
    return index < 1 || index > log.size() ? 0 : log.get((int) index - 1);
  }
}
