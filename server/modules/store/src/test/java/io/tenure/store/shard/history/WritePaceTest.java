package io.tenure.store.shard.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.HistoryState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One busy tenancy beside idle ones wants to write 100 MB a second. */
class WritePaceTest {
  private static final long MB = 1_000_000;
  private static final long MOST_BYTES = 1 << 30;
  private static final int TICKS_PER_SECOND = 10;

  private final HistoryState.Builder state = HistoryState.newBuilder();
  private final WritePace pace = new WritePace(MOST_BYTES, state.build(), 0);
  private int tenancies = 1;
  private long nowNanos;
  private long mostWaiting;

  @ParameterizedTest
  @ValueSource(ints = {1, 32})
  void thePlaceIsSlowerThanTheWrites_theyGoAtItsRateAndNoneIsDropped(int all) {
    tenancies = all;
    run(60, 20 * MB);

    assertThat(run(100, 20 * MB)).isBetween(1900 * MB, 2100 * MB);
    assertThat(mostWaiting).isLessThan(MOST_BYTES / 2);
  }

  @Test
  void thePlaceKeepsUp_nothingIsSlowed() {
    assertThat(run(100, 100 * MB)).isEqualTo(100 * 100 * MB);
  }

  @Test
  void thePlaceWasDown_writesGoOnMeanwhileAndWhileItCatchesUp() {
    run(1, 100 * MB);
    run(10, 0);
    assertThat(run(4, 0)).isEqualTo(400 * MB);

    run(10, 20 * MB);
    for (int second = 0; second < 200; second++) {
      assertThat(run(1, 20 * MB)).isGreaterThan(8 * MB);
    }
    assertThat(mostWaiting).isLessThan(MOST_BYTES);
    assertThat(waiting()).isLessThan(MOST_BYTES / 4);
  }

  /** Returns how much was written. */
  private long run(int seconds, long placesRate) {
    long before = state.getLast().getBytes();
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      nowNanos += 1_000_000_000 / TICKS_PER_SECOND;
      long allowed = pace.bytesPerSecond(state.build(), tenancies);
      long rate = allowed == 0 ? 100 * MB : Math.min(allowed, 100 * MB);
      state.getLastBuilder().setBytes(state.getLast().getBytes() + rate / TICKS_PER_SECOND);
      mostWaiting = Math.max(mostWaiting, waiting());
      if (placesRate > 0) {
        long reached =
            state.getArchived().getBytes() + Math.min(waiting(), placesRate / TICKS_PER_SECOND);
        state.getArchivedBuilder().setBytes(reached).setTime(nowNanos);
      }
      pace.observe(state.build(), /* isFailing= */ false, nowNanos);
    }
    return state.getLast().getBytes() - before;
  }

  private long waiting() {
    return state.getLast().getBytes() - state.getArchived().getBytes();
  }
}
