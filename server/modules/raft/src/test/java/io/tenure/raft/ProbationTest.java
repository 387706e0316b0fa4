package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** The replica hands over when its errands take 400 ms, and its successor's 20. */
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
    assertThat(secondsOfAProbationAt(90)).isEqualTo(3600);
    assertThat(secondsOfAProbationAt(0)).isEqualTo(3600);
  }

  @Test
  void allDisksOfTheClusterAreSlow_beingNearlyAsQuickAsTheSuccessorIsEnough() {
    assertThat(secondsOfAProbationAt(50)).isEqualTo(10);
  }

  @Test
  void itIsSlowNowAndThen_itEndsOnlyIfThatIsSeldom() {
    assertThat(secondsOfAProbationAt(second -> second % 10 == 5 ? 200 : 1)).isBetween(11, 20);
    assertThat(secondsOfAProbationAt(second -> second % 2 == 0 ? 200 : 1)).isEqualTo(3600);
  }

  private int secondsOfAProbationAt(long errandMillis) {
    return secondsOfAProbationAt(_ -> errandMillis);
  }

  private int secondsOfAProbationAt(IntToLongFunction errandMillisBySecond) {
    probation.begin(400 * MILLI, 20 * MILLI, nowNanos);
    int seconds = 0;
    for (; probation.isOn() && seconds < 3600; seconds++) {
      long errandNanos = errandMillisBySecond.applyAsLong(seconds) * MILLI;
      for (int tick = 0; tick < 4; tick++) {
        nowNanos += 250 * MILLI;
        probation.tick(() -> errandNanos, nowNanos);
      }
    }
    return seconds;
  }
}
