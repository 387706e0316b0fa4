package io.tenure.edge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PulseTest {
  private static final long MILLI = 1_000_000;
  private static final Pulse.Pauses AMONG_FEW = Pulse.Pauses.among(3, 1);
  private static final Pulse.Pauses AMONG_MANY = Pulse.Pauses.among(150, 150);

  private final Pulse pulse = new Pulse(0);

  @Test
  void anIdleHostIsDoubtedOnce_itIsPingedAtOnce() {
    assertThat(pulse.tick(5000 * MILLI, false, false, AMONG_FEW)).isFalse();

    pulse.doubt();

    assertThat(pulse.tick(5050 * MILLI, false, false, AMONG_FEW)).isTrue();
  }

  @Test
  void aHostThatAnswersIsDoubtedAllTheTime_itIsPingedEveryTwoSeconds() {
    assertThat(pingsInTenSeconds(pulse::doubt, /* hasRooms= */ false, AMONG_FEW)).isEqualTo(5);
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
    pulse.markDown(0);
    assertThat(pulse.tick(0, false, false, AMONG_MANY)).isTrue();
    assertThat(pulse.tick(1000 * MILLI, false, false, AMONG_MANY)).isFalse();

    pulse.doubt();

    assertThat(pulse.tick(1050 * MILLI, false, false, AMONG_MANY)).isTrue();
  }

  @Test
  void aHostStaysSilent_itIsGivenUpAsSoonAsItIsDown() {
    long nowNanos = 0;
    while (!pulse.isDown()) {
      nowNanos += 50 * MILLI;
      pulse.tick(nowNanos, /* hasCalls= */ true, false, AMONG_FEW);
    }

    assertThat(nowNanos).isEqualTo(1200 * MILLI);
    assertThat(pulse.isGivenUp(nowNanos)).isTrue();
  }

  @Test
  void aLinkIsLost_itsHostIsGivenUpOnlyIfThatLasts() {
    pulse.markDown(0);

    assertThat(pulse.isGivenUp(400 * MILLI)).isFalse();
    assertThat(pulse.isGivenUp(500 * MILLI)).isTrue();
  }

  @Test
  void theLaneStallsAfterAPing_itReadsOnceMoreBeforeItBlamesTheHost() {
    assertThat(pulse.tick(500 * MILLI, /* hasCalls= */ true, false, AMONG_FEW)).isTrue();

    pulse.tick(2000 * MILLI, true, false, AMONG_FEW);
    assertThat(pulse.isDown()).isFalse();

    pulse.tick(2050 * MILLI, true, false, AMONG_FEW);
    assertThat(pulse.isDown()).isTrue();
  }

  private int pingsInTenSeconds(Runnable eachTick, boolean hasRooms, Pulse.Pauses pauses) {
    int pings = 0;
    for (long nowNanos = 0; nowNanos < 10_000 * MILLI; nowNanos += 50 * MILLI) {
      eachTick.run();
      if (pulse.tick(nowNanos, /* hasCalls= */ false, hasRooms, pauses)) {
        pings++;
        pulse.heard(nowNanos);
      }
    }
    return pings;
  }
}
