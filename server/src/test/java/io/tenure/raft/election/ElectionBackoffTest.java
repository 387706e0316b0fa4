package io.tenure.raft.election;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.wire.Timeouts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A leader is lost, and the only other voter has a slow disk. The times leave out the network, the
 * pre-votes and the candidate's own syncs.
 */
class ElectionBackoffTest {
  private static final Duration TIME_OUT = Duration.ofNanos(Timeouts.DEFAULT.electionNanos());
  private static final Duration PROMISED = Duration.ofSeconds(10);
  private static final int SYNCS_PER_VOTE = 4;

  @Test
  void syncsTake400Milliseconds_aLeaderIsElectedWithinTenSeconds() {
    assertThat(timeToElect(Duration.ofMillis(400))).isLessThan(PROMISED);
  }

  /**
   * Expected to fail: see journal/slow-disk-blocks-elections.md. A candidate that waited for the
   * first vote would lead after 7 s.
   */
  @Test
  void syncsTakeASecondAndAHalf_aLeaderIsElectedWithinTenSeconds_expectedToFail() {
    Duration time = timeToElect(Duration.ofMillis(1500));

    assertThatThrownBy(() -> assertThat(time).isLessThan(PROMISED))
        .isInstanceOf(AssertionError.class);
  }

  /** An election whose vote comes too late costs its whole wait. This gives up after a minute. */
  private static Duration timeToElect(Duration sync) {
    Duration vote = sync.multipliedBy(SYNCS_PER_VOTE);
    var backoff = new ElectionBackoff();
    Duration elapsed = TIME_OUT;
    for (long term = 1; elapsed.toMinutes() < 1; term++) {
      Duration wait = TIME_OUT.multipliedBy(backoff.factor());
      if (vote.compareTo(wait) < 0) {
        return elapsed.plus(vote);
      }
      backoff.stands(term);
      elapsed = elapsed.plus(wait);
    }
    return elapsed;
  }
}
