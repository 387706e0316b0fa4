package io.tenure.runtime.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** It takes all of the JVM's carriers, and would stall the virtual threads of other tests. */
@Isolated
class EffectCarriersTest {
  /** A native sleep keeps a carrier just as computing does, but takes no core from other tests. */
  @SuppressWarnings("restricted")
  private static final MethodHandle SLEEP_MICROS =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("usleep"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  /** The JVM queues the virtual threads of each starting thread apart, as it would each loop's. */
  @Test
  void moreEffectsComputeThanThereAreCarriers_allOfThemStart() throws InterruptedException {
    int carriers =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class).getParallelism();
    var started = new CountDownLatch(carriers + 4);
    Runnable startEffect =
        () -> {
          var _ = EffectCarriers.OF_THIS_PROCESS.start(() -> keepCarrierUntilAllHave(started));
        };
    try {
      for (int i = 0; i < carriers + 4; i++) {
        Thread.ofPlatform().start(startEffect).join();
      }

      assertThat(started.await(1, MINUTES)).isTrue();
    } finally {
      while (started.getCount() > 0) {
        started.countDown();
      }
    }
  }

  private static void keepCarrierUntilAllHave(CountDownLatch started) {
    started.countDown();
    try {
      while (started.getCount() > 0) {
        var _ = (int) SLEEP_MICROS.invokeExact(10_000);
      }
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }
}
