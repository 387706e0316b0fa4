package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickerTest {
  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final int LINGER_MILLIS = (int) Ticker.LINGER.toMillis();

  private final ManualLoop loop = new ManualLoop();
  private final List<Duration> ticks = new ArrayList<>();
  private final Ticker ticker = new Ticker(loop, INTERVAL, ticks::add);

  @Test
  void withoutWork_itSlowsDownButNeverStops() {
    loop.runFor(LINGER_MILLIS + 500);

    assertThat(ticksDuring(10_000)).hasSize(10).containsOnly(Ticker.IDLE_INTERVAL);
  }

  @Test
  void whileWorkKeepsComing_itKeepsItsPace() {
    for (int round = 0; round < 5; round++) {
      ticker.noteWork();
      assertThat(ticksDuring(10_000)).hasSize(200).containsOnly(INTERVAL);
    }
  }

  @Test
  void afterAnIdleSpell_workBringsATickAtOnceAndTheSlowTimerIsVoid() {
    loop.runFor(LINGER_MILLIS + 500);

    ticker.noteWork();
    ticker.noteWork();

    assertThat(ticksDuring(1)).containsExactly(INTERVAL);
    assertThat(ticksDuring(2_000)).hasSize(40).containsOnly(INTERVAL);
  }

  private List<Duration> ticksDuring(int millis) {
    ticks.clear();
    loop.runFor(millis);
    return List.copyOf(ticks);
  }
}
