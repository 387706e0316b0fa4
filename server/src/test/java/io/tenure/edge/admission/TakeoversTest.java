package io.tenure.edge.admission;

import static io.tenure.flow.OverloadDetector.ON_TARGET;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeoversTest {
  private final Takeovers takeovers = new Takeovers(0);
  private long nowNanos;

  @Test
  void theyHaveOnlyWaitedForAnElectionAndForADistantHeir_nothingGivesWay() {
    open(4000);

    serveFor(500, 3000);
    assertThat(takeovers.pressure(5000, nowNanos)).isLessThan(ON_TARGET);

    serveFor(3000, 650);
    assertThat(takeovers.pressure(5000, nowNanos)).isLessThan(ON_TARGET);
  }

  @Test
  void theyStaySlow_newWorkKeepsSomePlaces_andGivesWayOnlyForSevenSeconds() {
    open(4000);

    serveFor(6500, 1500);
    assertThat(takeovers.pressure(5000, nowNanos)).isGreaterThan(ON_TARGET);
    assertThat(takeovers.placesForNewWork()).isEqualTo(500);

    serveFor(1000, 1500);
    assertThat(takeovers.pressure(5000, nowNanos)).isZero();
  }

  @Test
  void theyAreASmallPartOfTheLanesCalls_nothingGivesWay() {
    open(300);

    serveFor(3000, 1500);

    assertThat(takeovers.pressure(5000, nowNanos)).isZero();
  }

  private void open(int count) {
    for (int i = 0; i < count; i++) {
      takeovers.began();
    }
  }

  /** One is served in each millisecond, and another takes its place. */
  private void serveFor(int millis, int tookMillis) {
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLISECONDS.toNanos(1);
      takeovers.served(nowNanos - MILLISECONDS.toNanos(tookMillis), nowNanos);
    }
  }
}
