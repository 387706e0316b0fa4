package io.tenure.host.object;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Outcome;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private static final Outcome.Harmed SLOW = new Outcome.Harmed("it was slow", false);
  private static final Outcome.Harmed STUCK = new Outcome.Harmed("it is stuck", true);

  private Quarantine quarantine = Quarantine.NONE;
  private long keyClockMillis = 1_800_000_000_000L;
  private long nowNanos = Long.MAX_VALUE - 1;

  @Test
  void threeStrikesCloseTogether_startATermThatDoublesUpToAboutAnHour() {
    strike(SLOW);
    strike(SLOW);
    assertThat(isInForce()).isFalse();

    for (int minutes : new int[] {1, 2, 4, 8, 16, 32, 64, 64}) {
      strike(SLOW);
      pass(minutes - 1);
      assertThat(isInForce()).isTrue();
      pass(1);
      assertThat(isInForce()).isFalse();
    }
  }

  @Test
  void strikesFarApart_neverAddUp() {
    for (int i = 0; i < 10; i++) {
      strike(SLOW);
      assertThat(isInForce()).isFalse();
      pass(6);
    }
  }

  @Test
  void nextHost_honoursOnlyWhatIsLeftOfTheTerm() {
    strike(STUCK);
    keyClockMillis += 59_000;
    nowNanos = 42;
    quarantine = Quarantine.of(quarantine.strikes(), nowNanos);

    assertThat(quarantine.refusal(keyClockMillis, nowNanos))
        .contains(
            new Outcome.Failed(
                "the object is quarantined for up to 1 s more, because it is stuck"));
    keyClockMillis += 1_000;
    assertThat(isInForce()).isFalse();
  }

  @Test
  void keyClockGoesBack_theTermStillEnds() {
    strike(STUCK);
    keyClockMillis = 1;
    assertThat(isInForce()).isTrue();
    pass(1);
    assertThat(isInForce()).isFalse();
  }

  private void strike(Outcome.Harmed harm) {
    quarantine = quarantine.after(harm, keyClockMillis, nowNanos);
  }

  private void pass(int minutes) {
    keyClockMillis += MINUTES.toMillis(minutes);
    nowNanos += MINUTES.toNanos(minutes);
  }

  private boolean isInForce() {
    return quarantine.refusal(keyClockMillis, nowNanos).isPresent();
  }
}
