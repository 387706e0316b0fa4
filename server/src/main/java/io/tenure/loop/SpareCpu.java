package io.tenure.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Says whether most of the cores that this process may use are idle. Work that waits for company
 * saves CPU at its caller's expense, which is a poor trade while nobody else wants that CPU.
 *
 * <p>Not waiting makes a light load about 60% dearer. So the cores count as spare only below a much
 * lower load than that at which they cease to, or the answer would change at every look.
 */
public final class SpareCpu {
  private static final double SPARE_BELOW = 0.3;
  private static final double SCARCE_ABOVE = 0.5;
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

  private static volatile boolean exists;

  private SpareCpu() {}

  /** False in a process that has not called {@link #watch}. Any thread may ask. */
  public static boolean exists() {
    return exists;
  }

  public static void watch() {
    Thread.ofPlatform().name("spare-cpu").daemon().start(SpareCpu::keepLooking);
  }

  static boolean isSpare(double busyShare, boolean wasSpare) {
    return busyShare < (wasSpare ? SCARCE_ABOVE : SPARE_BELOW);
  }

  private static void keepLooking() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int cores = system.getAvailableProcessors();
    CoreUsage usage = CoreUsage.ofThisProcess();
    while (true) {
      long begunNanos = System.nanoTime();
      long usedNanos = system.getProcessCpuTime();
      LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
      // Under a container's quota, the process can be short of CPU on cores that are idle.
      double ownShare =
          (double) (system.getProcessCpuTime() - usedNanos)
              / (double) (System.nanoTime() - begunNanos)
              / cores;
      exists = isSpare(Math.max(ownShare, usage.takeBusyShare()), exists);
    }
  }
}
