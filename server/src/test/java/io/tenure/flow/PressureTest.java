package io.tenure.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PressureTest {
  private final Pressure pressure = new Pressure(Duration.ofSeconds(1));
  private long nowNanos;

  @Test
  void whenEveryLongQueueDrainsInTime_thereIsNone() {
    for (int burst = 0; burst < 10; burst++) {
      hold(50, 900);
      assertThat(pressure.percent()).isZero();
      hold(0.9, 100);
    }
  }

  @Test
  void onceAQueueStands_itIsReportedUntilItHasBeenShortForASecond() {
    hold(3, 1200);
    assertThat(pressure.percent()).isEqualTo(300);
    hold(0.8, 5000);
    assertThat(pressure.percent()).isEqualTo(80);
    hold(0, 900);
    assertThat(pressure.percent()).isEqualTo(1);
    hold(0, 300);
    assertThat(pressure.percent()).isZero();
  }

  private void hold(double delayOverAim, int millis) {
    for (int passed = 0; passed < millis; passed += 100) {
      nowNanos += Duration.ofMillis(100).toNanos();
      pressure.observe(delayOverAim, nowNanos);
    }
  }
}
