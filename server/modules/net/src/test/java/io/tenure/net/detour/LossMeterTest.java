package io.tenure.net.detour;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LossMeterTest {
  private final LossMeter meter = new LossMeter();

  @Test
  void halfOfThePacketsAreLost_theRouteIsLossyAfterThreeSeconds() {
    assertThat(isLossyDuring(2, 8, 8)).isFalse();
    assertThat(isLossyDuring(1, 8, 8)).isTrue();
  }

  @Test
  void aFullLinkLosesManyPacketsButASmallShare_itIsNotLossy() {
    assertThat(isLossyDuring(10, 5000, 500)).isFalse();
  }

  @Test
  void anIdleLinkLosesAFewPackets_itIsNotLossy() {
    assertThat(isLossyDuring(10, 1, 1)).isFalse();
  }

  @Test
  void aRouteIsCutAndHeals_itIsNeverLossy_andIsForgotten() {
    assertThat(isLossyDuring(1, 5, 10)).isFalse();
    assertThat(isLossyDuring(2, 0, 10)).isFalse();
    assertThat(isLossyDuring(1, 5, 10)).isFalse();
    assertThat(isLossyDuring(5, 5, 0)).isFalse();
    assertThat(meter.hasSeenNoLoss()).isTrue();
  }

  private boolean isLossyDuring(int seconds, int deliveredEach, int lostEach) {
    boolean wasLossy = false;
    for (int i = 0; i < seconds; i++) {
      meter.add(new PacketCounts(deliveredEach, lostEach));
      meter.endSecond();
      wasLossy |= meter.isLossy();
    }
    return wasLossy;
  }
}
