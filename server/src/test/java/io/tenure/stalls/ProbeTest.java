package io.tenure.stalls;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProbeTest {
  private int tasks;
  private final long begunNanos = System.nanoTime();
  private final Probe probe =
      new Probe(
          task -> {
            tasks++;
            task.run();
          });

  @Test
  void idleLoop_isStillProbedButOnlyTwiceASecond() throws InterruptedException {
    probe.review(Duration.ofDays(100).toNanos());

    while (tasks < 2) {
      Thread.sleep(10);
      probe.sendIfDue();
    }

    assertThat(System.nanoTime() - begunNanos).isGreaterThan(Duration.ofMillis(499).toNanos());
  }

  @Test
  void loopHasBecomeBusy_itIsProbedAtEveryLook() {
    probe.review(Duration.ofDays(100).toNanos());
    probe.review(0);

    probe.sendIfDue();
    probe.sendIfDue();

    assertThat(tasks).isEqualTo(3);
  }
}
