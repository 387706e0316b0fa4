package io.tenure.host.commit;

import static io.tenure.loop.Cadence.LONGEST_PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tenure.loop.CpuLoad;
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
    answer(200, FAR);

    assertKeepsTheLeadersBeat();
  }

  @Test
  void theNextLeadersClockIsBehind_batchesMoveToItsBeat() {
    answer(200, FAR);
    leaderAheadNanos -= 1_002 * MILLISECOND;
    answer(200, FAR);

    assertKeepsTheLeadersBeat();
  }

  @Test
  void theLeadersClockRunsSlow_batchesStayOnItsBeat() {
    for (int i = 0; i < 2000; i++) {
      leaderAheadNanos -= 1000;
      answer(1, FAR);
    }

    assertKeepsTheLeadersBeat();
  }

  @Test
  void commitsAreQuick_aBatchWaitsForNoTimer_evenOnFullCores() {
    batchClock.heardBeat(0);
    answer(10, 2 * MILLISECOND);

    assertThat(longestRestOfAStream(CpuLoad.FULL)).isZero();
  }

  @Test
  void theLeaderWantsNoWait_theHostObeysOnlyWithSpareCpu() {
    batchClock.heardBeat(0);
    answer(10, FAR);

    assertThat(longestRestOfAStream(CpuLoad.LIGHT)).isZero();
    assertThat(longestRestOfAStream(CpuLoad.MODERATE)).isGreaterThan(3 * MILLISECOND);
  }

  @Test
  void theLeaderNamesABeat_itCountsAndNotTheHostsOwn() {
    batchClock.heardBeat(LONGEST_PERIOD_NANOS / 2);
    answer(10, FAR);

    assertThat(longestRestOfAStream(CpuLoad.MODERATE))
        .isBetween(MILLISECOND, LONGEST_PERIOD_NANOS / 2);
  }

  @Test
  void theLeaderNamesAnAbsurdBeat_batchesStillLeave() {
    batchClock.heardBeat(Integer.MAX_VALUE);

    assertThat(longestRestOfAStream(CpuLoad.MODERATE)).isLessThan(LONGEST_PERIOD_NANOS);
  }

  private void answer(int count, long tookNanos) {
    for (int i = 0; i < count; i++) {
      nowNanos += LONGEST_PERIOD_NANOS;
      long leaderNanos = nowNanos + leaderAheadNanos - random.nextLong(3 * MILLISECOND);
      batchClock.answered(tookNanos, leaderNanos, nowNanos);
    }
  }

  private void assertKeepsTheLeadersBeat() {
    batchClock.heardBeat(LONGEST_PERIOD_NANOS);
    long dueNanos = nowNanos + batchClock.sealed(1, CpuLoad.MODERATE, nowNanos) + leaderAheadNanos;
    assertThat(Math.floorMod(dueNanos + BatchClock.LEAD_NANOS, LONGEST_PERIOD_NANOS))
        .isCloseTo(0, within(300_000L));
  }

  private long longestRestOfAStream(CpuLoad cpu) {
    long longestNanos = 0;
    for (int i = 0; i < 200; i++) {
      nowNanos += MILLISECOND;
      longestNanos = Math.max(longestNanos, batchClock.sealed(1, cpu, nowNanos));
    }
    return longestNanos;
  }
}
