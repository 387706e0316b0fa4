package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationTest {
  private static final long MILLI = 1_000_000;

  private final Starvation starvation = new Starvation();
  private Starvation.Sample totals = new Starvation.Sample(0, 0, 0, 0);

  @BeforeEach
  void begin() {
    starvation.observe(totals);
  }

  @ParameterizedTest
  @CsvSource({
    "other processes take the core, 20, 950, 150, true",
    "the host is overloaded, 900, 100, 950, false",
    "the machine is full, 150, 850, 200, false",
    "its own threads take the core, 20, 950, 990, false",
    "it wants little, 1, 300, 10, false"
  })
  void onlyAHostThatOthersKeepFromItsWork_isStarved(
      String story, int runs, int queuedMillis, int processMillis, boolean isStarved) {
    pass(runs, queuedMillis, processMillis);

    assertThat(starvation.complaint().isPresent()).as(story).isEqualTo(isStarved);
  }

  @Test
  void eachRelapseDoublesThePause_untilTheHostHasBeenWellForLong() {
    assertThat(starveAndCountSecondsOfPause()).isEqualTo(20);
    assertThat(starveAndCountSecondsOfPause()).isEqualTo(40);
    for (int second = 0; second < 300; second++) {
      pass(100, 0, 100);
    }
    assertThat(starveAndCountSecondsOfPause()).isEqualTo(20);
  }

  private int starveAndCountSecondsOfPause() {
    pass(20, 950, 150);
    int seconds = 0;
    for (; starvation.complaint().isPresent(); seconds++) {
      pass(1, 0, 1);
    }
    return seconds;
  }

  private void pass(int runs, int queuedMillis, int processMillis) {
    totals =
        new Starvation.Sample(
            totals.atNanos() + 1000 * MILLI,
            totals.queuedNanos() + queuedMillis * MILLI,
            totals.runs() + runs,
            totals.processNanosPerCore() + processMillis * MILLI);
    starvation.observe(totals);
  }
}
