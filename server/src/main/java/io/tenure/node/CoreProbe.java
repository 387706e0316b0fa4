package io.tenure.node;

import com.sun.management.OperatingSystemMXBean;
import io.tenure.host.lease.Starvation;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Finds out whether this process can have a core, by using one. A thread reads the clock without
 * pause, so each gap in its readings is time that a quota, a hypervisor or another process took.
 */
final class CoreProbe implements Starvation.Probe {
  private static final long LENGTH_NANOS = Duration.ofMillis(400).toNanos();

  private final Executor loop;

  CoreProbe(Executor loop) {
    this.loop = loop;
  }

  @Override
  public void run(Consumer<Boolean> isStarved) {
    Thread.ofPlatform()
        .name("core-probe")
        .daemon()
        .start(
            () -> {
              boolean verdict = spin();
              loop.execute(() -> isStarved.accept(verdict));
            });
  }

  private static boolean spin() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long usedBeforeNanos = system.getProcessCpuTime();
    long begunNanos = System.nanoTime();
    long lastNanos = begunNanos;
    long absentNanos = 0;
    // Once it has run for a third of the time, it cannot fail any more.
    while (lastNanos - begunNanos < LENGTH_NANOS
        && lastNanos - begunNanos - absentNanos < LENGTH_NANOS / 3) {
      long gapNanos = System.nanoTime() - lastNanos;
      absentNanos += gapNanos > Starvation.LONG_WAIT_NANOS ? gapNanos : 0;
      lastNanos += gapNanos;
    }
    long usedNanos = system.getProcessCpuTime() - usedBeforeNanos;
    return showsStarvation(
        lastNanos - begunNanos, absentNanos, usedNanos / system.getAvailableProcessors());
  }

  /** If the process has used much of its cores, then its own threads kept the probe waiting. */
  static boolean showsStarvation(long passedNanos, long absentNanos, long usedNanosPerCore) {
    return absentNanos > passedNanos * 2 / 3 && usedNanosPerCore < passedNanos / 4;
  }
}
