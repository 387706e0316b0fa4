package io.tenure.edge.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Timeouts;
import org.junit.jupiter.api.Test;

class HostFailureDetectorTest {
  private static final long MILLI = 1_000_000;
  private static final HostFailureDetector.Pauses AMONG_FEW =
      HostFailureDetector.Pauses.among(3, 1);
  private static final HostFailureDetector.Pauses AMONG_MANY =
      HostFailureDetector.Pauses.among(150, 150);

  private final HostFailureDetector detector = new HostFailureDetector(() -> Timeouts.DEFAULT, 0);

  @Test
  void anIdleHostIsDoubtedOnce_itIsPingedAtOnce() {
    assertThat(detector.tick(5000 * MILLI, false, false, AMONG_FEW)).isFalse();

    detector.doubt();

    assertThat(detector.tick(5050 * MILLI, false, false, AMONG_FEW)).isTrue();
  }

  @Test
  void aHostThatAnswersIsDoubtedAllTheTime_itIsPingedEveryTwoSeconds() {
    assertThat(pingsInTenSeconds(detector::doubt, /* hasRooms= */ false, AMONG_FEW)).isEqualTo(5);
  }

  @Test
  void theMoreHostsHaveQuietRooms_theFewerPingsEachGets() {
    assertThat(pingsInTenSeconds(() -> {}, /* hasRooms= */ true, AMONG_MANY)).isEqualTo(1);
  }

  @Test
  void amongFewHostsWithQuietRooms_eachIsPingedEverySecond() {
    assertThat(pingsInTenSeconds(() -> {}, /* hasRooms= */ true, AMONG_FEW)).isEqualTo(9);
  }

  @Test
  void oneOfManyHostsIsDown_itIsPingedSeldomUntilItIsNeeded() {
    detector.markDown(0);
    assertThat(detector.tick(0, false, false, AMONG_MANY)).isTrue();
    assertThat(detector.tick(1000 * MILLI, false, false, AMONG_MANY)).isFalse();

    detector.doubt();

    assertThat(detector.tick(1050 * MILLI, false, false, AMONG_MANY)).isTrue();
  }

  @Test
  void aHostStaysSilent_itIsGivenUpAsSoonAsItIsDown() {
    long nowNanos = 0;
    while (!detector.isDown()) {
      nowNanos += 50 * MILLI;
      detector.tick(nowNanos, /* hasCalls= */ true, false, AMONG_FEW);
    }

    assertThat(nowNanos).isEqualTo(1200 * MILLI);
    assertThat(detector.isGivenUp(nowNanos)).isTrue();
  }

  @Test
  void aLinkIsLost_itsHostIsGivenUpOnlyIfThatLasts() {
    detector.markDown(0);

    assertThat(detector.isGivenUp(400 * MILLI)).isFalse();
    assertThat(detector.isGivenUp(500 * MILLI)).isTrue();
  }

  @Test
  void theLaneStallsAfterAPing_itReadsOnceMoreBeforeItBlamesTheHost() {
    assertThat(detector.tick(500 * MILLI, /* hasCalls= */ true, false, AMONG_FEW)).isTrue();

    detector.tick(2000 * MILLI, true, false, AMONG_FEW);
    assertThat(detector.isDown()).isFalse();

    detector.tick(2050 * MILLI, true, false, AMONG_FEW);
    assertThat(detector.isDown()).isTrue();
  }

  private int pingsInTenSeconds(
      Runnable eachTick, boolean hasRooms, HostFailureDetector.Pauses pauses) {
    int pings = 0;
    for (long nowNanos = 0; nowNanos < 10_000 * MILLI; nowNanos += 50 * MILLI) {
      eachTick.run();
      if (detector.tick(nowNanos, /* hasCalls= */ false, hasRooms, pauses)) {
        pings++;
        detector.heard(nowNanos);
      }
    }
    return pings;
  }
}
