package io.tenure.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExtraDelayTest {
  private final ExtraDelay delay = new ExtraDelay();

  @Test
  void answersKeepComingEverLater_theDifferenceIsQueueing() {
    for (int i = 0; i < 20; i++) {
      answer(100L * i, 30 + 300L * i);
    }

    assertThat(extraMillis()).isEqualTo(200 * 19);
  }

  @Test
  void roundTripsSpanAnOutage_noneOfThemIsQueueing_andLaterOnesCountAgain() {
    answer(0, 30);

    answer(100, 11_000);
    assertThat(extraMillis()).isZero();
    answer(400, 11_010);
    assertThat(extraMillis()).isZero();

    answer(11_020, 11_250);
    assertThat(extraMillis()).isEqualTo(200);
  }

  private void answer(long sentMillis, long answeredMillis) {
    delay.add(
        MILLISECONDS.toNanos(answeredMillis - sentMillis), MILLISECONDS.toNanos(answeredMillis));
  }

  private long extraMillis() {
    return NANOSECONDS.toMillis(delay.extraNanos());
  }
}
