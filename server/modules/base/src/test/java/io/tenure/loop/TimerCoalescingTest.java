package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimerCoalescingTest {
  private static final long MILLI = 1_000_000;
  private static final long PERIOD = 200 * MILLI;

  @Test
  void timersThatStartAnywhere_soonFireOnTheMultiplesOfTheirPeriod() {
    var random = new SplittableRandom(1);
    for (int timer = 0; timer < 1000; timer++) {
      long dueNanos = random.nextLong(-1L << 50, 1L << 50);
      for (int tick = 0; tick < 15; tick++) {
        long wokenNanos = dueNanos + random.nextLong(3 * MILLI);
        long delayNanos = TimerCoalescing.delayNanos(wokenNanos, PERIOD, PERIOD);
        assertThat(delayNanos).isBetween(PERIOD * 9 / 10, PERIOD + MILLI);
        dueNanos = wokenNanos + delayNanos;
      }
      assertThat(dueNanos % PERIOD).isZero();
    }
  }

  @Test
  void aDelayThatWasRoundedDown_staysOnItsMultiple() {
    long nowNanos = 7 * PERIOD + 30 * MILLI + MILLI / 2;

    assertThat(nowNanos + TimerCoalescing.delayNanos(nowNanos, 169 * MILLI, PERIOD))
        .isEqualTo(8 * PERIOD);
  }
}
