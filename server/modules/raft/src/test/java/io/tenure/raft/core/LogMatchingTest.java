package io.tenure.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LogMatchingTest {
  @Test
  void logsDivergeInAnyWay_theLastSharedEntryIsFoundExactly_inARoundTripPerTerm() {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      var leader = new Outline();
      var follower = new Outline();
      int sharedCount = random.nextInt(500);
      extend(leader, sharedCount, 1);
      extend(follower, sharedCount, 1);
      // A term's entries beyond the shared ones reached only one of the two.
      int terms = 1 + random.nextInt(6);
      for (long term = 1; term <= terms; term++) {
        extend(random.nextBoolean() ? leader : follower, random.nextInt(5000), term);
      }

      Position tried = leader.end();
      int refusals = 0;
      for (; follower.termAt(tried.index()) != tried.term(); refusals++) {
        Position next = leader.lastThatMayMatch(follower.lastThatMayMatch(tried));
        assertThat(next.index()).isLessThan(tried.index());
        tried = next;
      }

      assertThat(tried.index()).as("seed " + seed).isEqualTo(sharedCount);
      assertThat(refusals).as("seed " + seed).isLessThanOrEqualTo(terms);
    }
  }

  private static void extend(Outline log, int count, long term) {
    for (int i = 0; i < count; i++) {
      log.add(new Entry(log.lastIndex() + 1, term, Entry.Kind.COMMAND, ByteString.EMPTY));
    }
  }
}
