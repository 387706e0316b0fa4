package io.tenure.node;

import com.sun.management.OperatingSystemMXBean;
import io.tenure.host.lease.Respite;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Finds out whether this process can have a core, by using one. A thread reads the clock without
 * pause, so each gap in its readings is time that a quota, a hypervisor or another process took.
 */
final class CoreProbe implements Respite.Probe {
  private static final long LENGTH_NANOS = Duration.ofMillis(400).toNanos();
  private static final long LEAST_ABSENCE_NANOS = Duration.ofMillis(1).toNanos() / 2;

  private final Executor loop;

  CoreProbe(Executor loop) {
    this.loop = loop;
  }

  @Override
  public void run(Consumer<Respite.Reading> then) {
    Thread.ofPlatform()
        .name("core-probe")
        .daemon()
        .start(
            () -> {
              Respite.Reading reading = spin();
              loop.execute(() -> then.accept(reading));
            });
  }

  private static Respite.Reading spin() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long usedBeforeNanos = system.getProcessCpuTime();
    long begunNanos = System.nanoTime();
    long lastNanos = begunNanos;
    long absentNanos = 0;
    // Once it has run for half of the time, it cannot fail any more.
    while (lastNanos - begunNanos < LENGTH_NANOS
        && lastNanos - begunNanos - absentNanos < LENGTH_NANOS / 2) {
      long gapNanos = System.nanoTime() - lastNanos;
      absentNanos += gapNanos > LEAST_ABSENCE_NANOS ? gapNanos : 0;
      lastNanos += gapNanos;
    }
    double usedNanos = (double) (system.getProcessCpuTime() - usedBeforeNanos);
    long passedNanos = lastNanos - begunNanos;
    return new Respite.Reading(
        (double) absentNanos / passedNanos,
        usedNanos / passedNanos,
        system.getAvailableProcessors());
  }
}
