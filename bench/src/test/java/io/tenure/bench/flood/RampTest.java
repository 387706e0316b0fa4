package io.tenure.bench.flood;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class RampTest {
  private final Ramp ramp = new Ramp(200);

  @Test
  void clusterThatGetsFaster_isFollowedUp() {
    climb(10, 1000);
    assertThat(ramp.capacity()).isBetween(900.0, 1000.0);

    climb(15, 3000);
    assertThat(ramp.capacity()).isBetween(2700.0, 3000.0);
  }

  @Test
  void nothingEverShed_givesNoCapacity() {
    climb(3, 1e9);

    assertThatIllegalStateException().isThrownBy(ramp::capacity);
  }

  @Test
  void untilAStepSheds_itIsStillClimbing() {
    climb(3, 1000);
    assertThat(ramp.isClimbing()).isTrue();

    climb(1, 1000);
    assertThat(ramp.isClimbing()).isFalse();
  }

  private void climb(int steps, double trueCapacity) {
    for (int step = 0; step < steps; step++) {
      if (ramp.rate() <= trueCapacity) {
        ramp.shedNothing(ramp.rate());
      } else {
        ramp.shed();
      }
    }
  }
}
