package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BeatTest {
  private static final long PERIOD = 1 << 20;

  private final Beat beat = Beat.atMost(2 * PERIOD - 1);

  @Test
  void momentBetweenBeats_waitsForTheNext() {
    assertThat(beat.firstAfter(3 * PERIOD + 1)).isEqualTo(4 * PERIOD);
    assertThat(beat.firstAtOrAfter(3 * PERIOD + 1)).isEqualTo(4 * PERIOD);
  }

  @Test
  void momentOnABeat_countsOnlyIfAskedTo() {
    assertThat(beat.firstAfter(3 * PERIOD)).isEqualTo(4 * PERIOD);
    assertThat(beat.firstAtOrAfter(3 * PERIOD)).isEqualTo(3 * PERIOD);
  }

  @Test
  void clockBelowZero_keepsTheSameBeat() {
    assertThat(beat.firstAfter(-PERIOD - 1)).isEqualTo(-PERIOD);
  }

  @Test
  void periodTooShortForATimer_holdsNothingBack() {
    assertThat(Beat.atMost(100_000).isNone()).isTrue();
    assertThat(Beat.NONE.firstAtOrAfter(12_345)).isEqualTo(12_345);
  }
}
