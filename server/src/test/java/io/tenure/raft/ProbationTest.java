package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The replica hands over when its errands take 400 ms. */
class ProbationTest {
  private static final long MILLI = 1_000_000;

  private final Probation probation = new Probation();
  private long nowNanos;

  @Test
  void itIsQuickAgainAtOnce_eachRelapseDoublesTheWait_untilItHasLongBeenWell() {
    assertThat(secondsOfAProbationAt(1)).isEqualTo(10);
    assertThat(secondsOfAProbationAt(1)).isEqualTo(20);
    assertThat(secondsOfAProbationAt(1)).isEqualTo(40);

    nowNanos += 600_000 * MILLI;

    assertThat(secondsOfAProbationAt(1)).isEqualTo(10);
  }

  @Test
  void itsErrandsStaySlow_orAreNotKnown_itNeverEnds() {
    assertThat(secondsOfAProbationAt(200)).isEqualTo(3600);
    assertThat(secondsOfAProbationAt(0)).isEqualTo(3600);
  }

  @Test
  void allDisksOfTheClusterAreSlow_beingFarQuickerThanBeforeIsEnough() {
    assertThat(secondsOfAProbationAt(50)).isEqualTo(10);
  }

  private int secondsOfAProbationAt(long errandMillis) {
    probation.begin(400 * MILLI, nowNanos);
    int seconds = 0;
    for (; probation.isOn() && seconds < 3600; seconds++) {
      nowNanos += 1000 * MILLI;
      probation.tick(() -> errandMillis * MILLI, nowNanos);
    }
    return seconds;
  }
}
