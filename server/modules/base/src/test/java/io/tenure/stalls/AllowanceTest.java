package io.tenure.stalls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final long MILLI = 1_000_000;

  private final Allowance allowance = new Allowance(0);
  private long nowNanos;
  private long cpuNanos;

  @Test
  void stallsNeverEnd_theRecorderUsesAFiftiethOfACore() {
    lookFor(100_000, MILLI);

    assertThat(cpuNanos).isBetween(2000 * MILLI, 2600 * MILLI);
  }

  @Test
  void nodeHasBeenWellForAMinute_aLongStallIsWatchedCloselyAgain() {
    lookFor(100_000, MILLI);
    lookFor(60_000, 0);

    assertThat(lookFor(10_000, MILLI / 4)).isEqualTo(2000);
  }

  /** Returns the number of looks, each of which takes so much CPU. */
  private int lookFor(long millis, long lookNanos) {
    int looks = 0;
    for (long endNanos = nowNanos + millis * MILLI; nowNanos < endNanos; looks++) {
      cpuNanos += lookNanos;
      nowNanos += (allowance.isOverdrawnBy(cpuNanos, nowNanos) ? 500 : 5) * MILLI;
    }
    return looks;
  }
}
