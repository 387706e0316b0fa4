package io.tenure.host.commit;

import static io.tenure.host.commit.BatchClock.LONGEST_BEAT_NANOS;
import static io.tenure.host.commit.BatchClock.SHORTEST_BEAT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tenure.wire.BatchResult.Pace;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchClockTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long FAR = 32 * MILLISECOND;

  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos = -777_777_777_777L;
  private long leaderAheadNanos = 5_123_456_789_012L;
  private final BatchClock batchClock = new BatchClock(nowNanos);

  @Test
  void answersAreDelayedAtRandom_batchesLeaveOnTheLeadersBeat() {
    answer(200, FAR, 0);

    assertKeepsTheLeadersBeat();
  }

  @Test
  void theNextLeadersClockIsBehind_batchesMoveToItsBeat() {
    answer(200, FAR, 0);
    leaderAheadNanos -= 1_002 * MILLISECOND;
    answer(200, FAR, 0);

    assertKeepsTheLeadersBeat();
  }

  @Test
  void theLeadersClockRunsSlow_batchesStayOnItsBeat() {
    for (int i = 0; i < 2000; i++) {
      leaderAheadNanos -= 1000;
      answer(1, FAR, 0);
    }

    assertKeepsTheLeadersBeat();
  }

  @Test
  void commitsAreQuick_theBeatIsQuickToo() {
    answer(10, 2 * MILLISECOND, 0);

    assertThat(periodNanos()).isEqualTo(SHORTEST_BEAT_NANOS);
  }

  @Test
  void theShardStallsOnce_theBeatStays() {
    answer(200, FAR, 500 * MILLISECOND);
    answer(700, FAR, 0);

    assertThat(periodNanos()).isEqualTo(LONGEST_BEAT_NANOS);
  }

  @Test
  void batchesKeepQueueing_theBeatSlowsUntilLongAfterThat() {
    answer(1000, FAR, 10 * MILLISECOND);
    answer(1000, FAR, 0);
    assertThat(periodNanos()).isEqualTo(BatchBackoff.BEAT_NANOS);

    answer(2000, FAR, 0);
    assertThat(periodNanos()).isEqualTo(LONGEST_BEAT_NANOS);
  }

  @Test
  void commitsAreQuickAgainAfterAQueue_aLoneClientIsNotHeldToTheSlowBeat() {
    answer(1000, 2 * MILLISECOND, 20 * MILLISECOND);
    answer(1, 2 * MILLISECOND, 0);

    assertThat(periodNanos()).isEqualTo(SHORTEST_BEAT_NANOS);
  }

  @Test
  void theLeaderWantsNoWait_theHostObeysOnlyWithSpareCpu() {
    batchClock.heardPace(Pace.AT_ONCE, /* hasSpareCpu= */ true);
    answer(1, FAR, 0);
    assertThat(periodNanos()).isEqualTo(BatchClock.EAGER_BEAT_NANOS);

    batchClock.heardPace(Pace.AT_ONCE, /* hasSpareCpu= */ false);
    answer(1, FAR, 0);
    assertThat(periodNanos()).isEqualTo(LONGEST_BEAT_NANOS);
  }

  @Test
  void entriesAreWellFilled_theBeatIsHalved_underStrainToo() {
    batchClock.heardPace(Pace.QUICK, /* hasSpareCpu= */ false);
    answer(1, FAR, 0);
    assertThat(periodNanos()).isEqualTo(LONGEST_BEAT_NANOS / 2);

    answer(1000, FAR, 10 * MILLISECOND);
    assertThat(periodNanos()).isEqualTo(BatchBackoff.BEAT_NANOS / 2);
  }

  private void answer(int count, long floorNanos, long queuedNanos) {
    for (int i = 0; i < count; i++) {
      nowNanos += LONGEST_BEAT_NANOS;
      batchClock.heardClock(
          nowNanos + leaderAheadNanos - random.nextLong(3 * MILLISECOND), nowNanos);
      batchClock.answered(floorNanos + queuedNanos, queuedNanos, nowNanos);
    }
  }

  private void assertKeepsTheLeadersBeat() {
    long leavesNanos = nowNanos + batchClock.untilNextBeatNanos(nowNanos) + leaderAheadNanos;
    assertThat(Math.floorMod(leavesNanos, LONGEST_BEAT_NANOS)).isCloseTo(0, within(300_000L));
  }

  private long periodNanos() {
    return batchClock.untilNextBeatNanos(nowNanos + batchClock.untilNextBeatNanos(nowNanos));
  }
}
