package io.tenure.loop;

import static io.tenure.loop.Cadence.LONGEST_PERIOD_NANOS;
import static io.tenure.loop.Cadence.SHORT_PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollPaceTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = -70 * MILLISECOND;
  private long patienceNanos = 10 * MILLISECOND;
  private boolean hasSpareCpu;
  private PollPace pace = sharedBy(1);

  private PollPace sharedBy(int loops) {
    return new PollPace(
        () -> patienceNanos, loops, () -> hasSpareCpu ? CpuLoad.LIGHT : CpuLoad.MODERATE, nowNanos);
  }

  @Test
  void trafficThatFourLoopsShare_eachKeepsTheBeatOfAll_evenOverAFewEmptyPolls() {
    pace = sharedBy(4);
    assertThat(longestPauseWithRequestsEvery(5 * MILLISECOND)).isPositive();

    for (int empty = 1; empty <= 4; empty++) {
      nowNanos += LONGEST_PERIOD_NANOS;
      pace.polled(nowNanos, 0);
      assertThat(pace.waitNanos(nowNanos) > 0).isEqualTo(empty < 4);
    }
  }

  @Test
  void answersWaitForTheNextPoll_onlyIfCallsAreSlow() {
    assertThat(pace.isLeisurely()).isFalse();

    longestPauseWithRequestsEvery(MILLISECOND / 5);
    assertThat(pace.isLeisurely()).isTrue();

    patienceNanos = MILLISECOND / 2;
    assertThat(longestPauseWithRequestsEvery(MILLISECOND / 100)).isPositive();
    assertThat(pace.isLeisurely()).isFalse();
  }

  @Test
  void whileCoresAreIdle_onlyAHeavyLoadPauses() {
    assertThat(longestPauseWithRequestsEvery(MILLISECOND)).isPositive();

    hasSpareCpu = true;
    longestPauseWithRequestsEvery(MILLISECOND);

    assertThat(longestPauseWithRequestsEvery(MILLISECOND)).isZero();
    assertThat(longestPauseWithRequestsEvery(MILLISECOND / 5)).isPositive();
  }

  @Test
  void whenManyRequestsComeAndCallsAreSlow_theLoopPausesButBriefly() {
    assertThat(longestPauseWithRequestsEvery(MILLISECOND / 5))
        .isBetween(LONGEST_PERIOD_NANOS * 3 / 4, LONGEST_PERIOD_NANOS);
  }

  @Test
  void whenRequestsAreVeryMany_pausesAreShorter() {
    assertThat(longestPauseWithRequestsEvery(MILLISECOND / 100))
        .isBetween(SHORT_PERIOD_NANOS * 3 / 4, SHORT_PERIOD_NANOS);
  }

  @Test
  void aPause_endsOnTheBeatOfTheBatches() {
    longestPauseWithRequestsEvery(MILLISECOND / 5);

    long pollNanos = nowNanos + pace.waitNanos(nowNanos);
    long batchNanos = Beat.atMost(LONGEST_PERIOD_NANOS).firstAtOrAfter(pollNanos);
    assertThat(pollNanos).isEqualTo(batchNanos);
  }

  @Test
  void whenRequestsAreFew_theLoopNeverPauses() {
    assertThat(longestPauseWithRequestsEvery(5 * MILLISECOND)).isZero();
  }

  @Test
  void whenCallsAreQuick_pausesShrinkAndThenEnd() {
    patienceNanos = MILLISECOND / 3;
    assertThat(longestPauseWithRequestsEvery(MILLISECOND / 100)).isBetween(1L, patienceNanos);

    patienceNanos = MILLISECOND / 20;
    longestPauseWithRequestsEvery(MILLISECOND / 100);
    assertThat(longestPauseWithRequestsEvery(MILLISECOND / 100)).isZero();
  }

  @Test
  void afterAPassThatFilledThePeriod_theLoopDoesNotPause() {
    longestPauseWithRequestsEvery(MILLISECOND / 10);

    pace.polled(nowNanos, 100);

    assertThat(pace.waitNanos(nowNanos + LONGEST_PERIOD_NANOS)).isNotPositive();
  }

  private long longestPauseWithRequestsEvery(long gapNanos) {
    long longestNanos = 0;
    for (long endNanos = nowNanos + 200 * MILLISECOND; nowNanos < endNanos; nowNanos += gapNanos) {
      pace.polled(nowNanos, 1);
      longestNanos = Math.max(longestNanos, pace.waitNanos(nowNanos));
    }
    return longestNanos;
  }
}
