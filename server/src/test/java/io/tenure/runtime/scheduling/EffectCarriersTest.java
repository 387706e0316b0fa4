package io.tenure.runtime.scheduling;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** It takes all of the JVM's carriers, and would stall the virtual threads of other tests. */
@Isolated
class EffectCarriersTest {
  @Test
  void moreEffectsComputeThanThereAreCarriers_allOfThemStart() throws InterruptedException {
    int carriers =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class).getParallelism();
    var started = new CountDownLatch(carriers + 1);
    try {
      for (int i = 0; i <= carriers; i++) {
        var _ = EffectCarriers.OF_THIS_PROCESS.start(() -> computeUntilAllHave(started));
      }

      assertThat(started.await(1, MINUTES)).isTrue();
    } finally {
      while (started.getCount() > 0) {
        started.countDown();
      }
    }
  }

  /** The JVM queues the virtual threads of each starting thread apart, as it would each loop's. */
  @Test
  void effectsComeFromManyThreads_allOfThemStart() throws InterruptedException {
    int carriers =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class).getParallelism();
    var started = new CountDownLatch(carriers + 4);
    try {
      for (int i = 0; i < carriers + 4; i++) {
        Thread.ofPlatform()
            .start(
                () -> {
                  var _ = EffectCarriers.OF_THIS_PROCESS.start(() -> computeUntilAllHave(started));
                })
            .join();
      }

      assertThat(started.await(1, MINUTES)).isTrue();
    } finally {
      while (started.getCount() > 0) {
        started.countDown();
      }
    }
  }

  private static void computeUntilAllHave(CountDownLatch started) {
    started.countDown();
    while (started.getCount() > 0) {
      Thread.onSpinWait();
    }
  }
}
