package io.tenure.store.shard.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The time that a leader gives its entries. */
class HistoryClockTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long NOW = MILLISECONDS.toNanos(NOW_MILLIS);
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long HOUR = MILLISECONDS.toNanos(HOUR_MILLIS);

  private long wallNanos = NOW;
  private long steadyNanos;

  private final HistoryClock clock =
      new HistoryClock(
          new HistorySink() {
            @Override
            public boolean keeps(int shard) {
              return true;
            }

            @Override
            public long wallNanos() {
              return wallNanos;
            }

            @Override
            public long steadyNanos() {
              return steadyNanos;
            }

            @Override
            public long mostBytes() {
              return 1;
            }

            @Override
            public long purgedRound(int shard) {
              return 0;
            }

            @Override
            public void leads(HistorySource source) {}
          });

  @Test
  void itHasHeardALaterTime_thatCountsUntilTheWallClockPassesIt() {
    clock.hear(NOW + 5);
    assertThat(clock.stamp().getTime()).isEqualTo(NOW + 5);
    steadyNanos += 9;
    assertThat(clock.stamp().getTime()).isEqualTo(NOW + 9);
  }

  @Test
  void aHostClaimsAnAbsurdTime_itPutsTheClockAheadByADayAndOnlyOnce() {
    clock.hear(Long.MAX_VALUE);
    assertThat(clock.stamp().getTime()).isEqualTo(NOW + 24 * HOUR);
    steadyNanos += HOUR;
    assertThat(clock.stamp().getTime()).isEqualTo(NOW + 24 * HOUR);
  }

  @Test
  void onlyItsOwnClockIsWrong_aPeersCounts() {
    wallNanos = NOW + HOUR;
    clock.compareWith(List.of(NOW_MILLIS, NOW_MILLIS - 30), NOW);
    assertThat(clock.stamp().getTime()).isEqualTo(NOW);
  }

  @Test
  void itsOwnClockIsSteppedBetweenTwoComparisons_thatDatesNoEntry() {
    clock.compareWith(List.of(NOW_MILLIS, NOW_MILLIS), NOW);
    wallNanos += HOUR;
    steadyNanos += 7;
    assertThat(clock.stamp().getTime()).isEqualTo(NOW + 7);
  }

  @Test
  void onlyAPeersClockIsWrong_itsOwnCounts() {
    clock.compareWith(List.of(NOW_MILLIS + 80, NOW_MILLIS + HOUR_MILLIS), NOW);
    assertThat(clock.stamp().getTime()).isEqualTo(NOW);
  }

  /** Expected to fail: nothing tells a wrong majority from a right one. See docs/history.md. */
  @Test
  void bothPeersAreAnHourAhead_changesHaveTheTrueTime_expectedToFail() {
    clock.compareWith(List.of(NOW_MILLIS + HOUR_MILLIS, NOW_MILLIS + HOUR_MILLIS), NOW);
    assertThat(clock.stamp().getTime()).isEqualTo(NOW + HOUR);
  }

  @Test
  void twoClocksDisagreeAndTheThirdIsDown_theOneThatTheShardHasFollowedCounts() {
    clock.compareWith(List.of(NOW_MILLIS + HOUR_MILLIS), NOW);
    assertThat(clock.stamp().getTime()).isEqualTo(NOW);
    wallNanos = NOW - HOUR;
    clock.compareWith(List.of(NOW_MILLIS), NOW);
    assertThat(clock.stamp().getTime()).isEqualTo(NOW);
  }
}
