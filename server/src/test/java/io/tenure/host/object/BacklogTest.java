package io.tenure.host.object;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An object that serves one call a millisecond. */
class BacklogTest {
  private final Backlog backlog = new Backlog(0);

  @Test
  void aBurstWorthTwoAndAHalfSeconds_drainsWithoutPressure() {
    for (int millis = 1; millis <= 2500; millis++) {
      backlog.served(2500 - millis, millis * 1_000_000L);
      assertThat(backlog.percent()).isZero();
    }
  }

  @Test
  void atFiveTimesItsCapacity_thereIsPressureWithinASecond() {
    for (int millis = 1; millis <= 1000; millis++) {
      backlog.served(4 * millis, millis * 1_000_000L);
    }

    assertThat(backlog.percent()).isGreaterThan(1000);
  }

  @Test
  void codeThatIsSlowForItsFirstSecond_mayStillHaveABurstWaiting() {
    for (int millis = 50; millis <= 1000; millis += 50) {
      backlog.served(1000, millis * 1_000_000L);
      assertThat(backlog.percent()).isZero();
    }
  }

  @Test
  void anOutageEndsInFitsAndStarts_theFewCallsThatWaitedAreNoFlood() {
    for (int millis = 1; millis <= 100; millis++) {
      backlog.served(15, millis * 1_000_000L);
    }
    for (int millis : new int[] {2500, 2950, 3230}) {
      backlog.served(15, millis * 1_000_000L);
    }

    assertThat(backlog.percent()).isZero();
  }

  @Test
  void anOutageComesJustAfterTheQueueHasFormed_theCallsThatWaitedAreNoFlood() {
    for (int millis : new int[] {2, 4, 6, 8, 10, 1600, 2000, 2200, 2450}) {
      backlog.served(80, millis * 1_000_000L);
    }

    assertThat(backlog.percent()).isZero();
  }

  @Test
  void everyTurnTakesSeconds_aQueueOfThemIsAFlood() {
    for (int millis = 2000; millis <= 8000; millis += 2000) {
      backlog.served(15, millis * 1_000_000L);
    }

    assertThat(backlog.percent()).isPositive();
  }

  @Test
  void codeThatStaysSlow_isFloodedByAFewHundredCalls() {
    for (int millis = 20; millis <= 2000; millis += 20) {
      backlog.served(180, millis * 1_000_000L);
    }

    assertThat(backlog.percent()).isPositive();
  }

  @Test
  void aQueueThatIsKeptAtThreeSeconds_isInTheEndAFlood() {
    for (int millis = 1; millis <= 3500; millis++) {
      backlog.served(3000, millis * 1_000_000L);
    }

    assertThat(backlog.percent()).isPositive();
  }

  @Test
  void aQueueThatStandsAtFiveSeconds_isAFloodThoughItDoesNotGrow() {
    for (int millis = 1; millis <= 2000; millis++) {
      backlog.served(5000, millis * 1_000_000L);
    }

    assertThat(backlog.percent()).isPositive();
  }
}
