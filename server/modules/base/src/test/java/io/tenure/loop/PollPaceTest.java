package io.tenure.loop;

import static io.tenure.loop.Cadence.LONGEST_PERIOD_NANOS;
import static io.tenure.loop.Cadence.SHORT_PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollPaceTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = -70 * MILLISECOND;
  private long patienceNanos = 10 * MILLISECOND;
  private CpuLoad cpu = CpuLoad.MODERATE;
  private Senders senders = Senders.CLIENTS;
  private PollPace pace = sharedBy(1);

  private PollPace sharedBy(int loops) {
    return new PollPace(() -> patienceNanos, loops, () -> senders, () -> cpu, nowNanos);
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

    cpu = CpuLoad.LIGHT;
    longestPauseWithRequestsEvery(MILLISECOND);

    assertThat(longestPauseWithRequestsEvery(MILLISECOND)).isZero();
    assertThat(longestPauseWithRequestsEvery(MILLISECOND / 5)).isPositive();
  }

  @Test
  void anEdgeTurnsOutToBeASite_itsClientsKeepTheirBeatOnIdleCores_unlessTheyAreFew() {
    cpu = CpuLoad.LIGHT;
    patienceNanos = SHORT_PERIOD_NANOS;
    assertThat(settledPauseWithRequestsEvery(MILLISECOND * 3 / 4)).isZero();

    senders = Senders.CLIENTS_OF_A_SITE;

    assertThat(settledPauseWithRequestsEvery(MILLISECOND * 3 / 4)).isBetween(1L, patienceNanos);
    assertThat(settledPauseWithRequestsEvery(2 * MILLISECOND)).isZero();
  }

  @Test
  void whatHasBeenGatheredAlready_isReadAtOnce_unlessItIsVeryMuchOrTheCoresAreFull() {
    senders = Senders.GATHERERS;
    patienceNanos = SHORT_PERIOD_NANOS;

    assertThat(settledPauseWithRequestsEvery(MILLISECOND / 10)).isZero();
    assertThat(settledPauseWithRequestsEvery(MILLISECOND / 30)).isBetween(1L, patienceNanos / 4);

    cpu = CpuLoad.FULL;
    assertThat(settledPauseWithRequestsEvery(MILLISECOND / 10)).isGreaterThan(patienceNanos / 2);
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

  private long settledPauseWithRequestsEvery(long gapNanos) {
    longestPauseWithRequestsEvery(gapNanos);
    return longestPauseWithRequestsEvery(gapNanos);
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
