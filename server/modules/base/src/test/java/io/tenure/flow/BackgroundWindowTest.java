package io.tenure.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundWindowTest {
  private final BackgroundWindow window = new BackgroundWindow();

  /** Keeps the window full, on a path that serves so many a second. Returns the last wait in ms. */
  private double run(int rounds, double roundTripMillis, double perSecond) {
    double waitMillis = 0;
    for (int round = 0; round < rounds; round++) {
      int size = window.size();
      waitMillis = Math.max(roundTripMillis, size / perSecond * 1000);
      assertThat(window.hasRoomBeside(size)).isFalse();
      endAll(size, waitMillis);
    }
    return waitMillis;
  }

  private void endAll(int count, double waitMillis) {
    for (int i = 0; i < count; i++) {
      window.ended((long) (waitMillis * 1e6));
    }
  }

  @Test
  void pathIsLongAndFast_itIsFilledWithinAFewRoundTrips_andItsQueueStaysShort() {
    run(4, 80, 30_000);
    assertThat(window.size()).isGreaterThanOrEqualTo(2400);

    assertThat(run(50, 80, 30_000)).isBetween(80.0, 130.0);
  }

  @Test
  void otherWorkTakesTheCores_theWindowGivesWay() {
    run(20, 80, 30_000);

    assertThat(run(20, 80, 5_000)).isLessThan(130);
  }

  @Test
  void workBecomesSlowerWithoutQueueing_theWindowOpensAgain() {
    run(20, 30, 30_000);
    run(30, 160, 30_000);

    assertThat(window.size()).isGreaterThan(4000);
  }

  @Test
  void windowIsNoLongerFilled_itReturnsToItsLeast() {
    run(20, 80, 30_000);
    endAll(20_000, 80);

    assertThat(window.size()).isEqualTo(BackgroundWindow.LEAST);
  }
}
