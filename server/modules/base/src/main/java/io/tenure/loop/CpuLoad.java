package io.tenure.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * How busy the cores are that this process may use. Work that waits for company saves CPU at its
 * caller's expense, and whether that is a good trade depends on who else wants the CPU.
 */
public enum CpuLoad {
  /** Most cores are idle, so nothing should wait for a timer. */
  LIGHT,
  MODERATE,
  /** Work is queueing for cores, so whatever saves CPU also saves time. */
  FULL;

  // Not waiting makes a light load about 60% dearer, which must not by itself end that state.
  private static final double LIGHT_BELOW = 0.3;
  private static final double STILL_LIGHT_BELOW = 0.5;
  private static final double FULL_ABOVE = 0.9;
  private static final double STILL_FULL_ABOVE = 0.8;
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

  private static volatile CpuLoad current = MODERATE;

  /** It stays moderate in a process that has not called {@link #watch}. Any thread may ask. */
  public static CpuLoad current() {
    return current;
  }

  public static void watch() {
    Thread.ofPlatform().name("cpu-load").daemon().start(CpuLoad::keepLooking);
  }

  CpuLoad after(double busyShare) {
    if (busyShare < (this == LIGHT ? STILL_LIGHT_BELOW : LIGHT_BELOW)) {
      return LIGHT;
    }
    return busyShare > (this == FULL ? STILL_FULL_ABOVE : FULL_ABOVE) ? FULL : MODERATE;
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
      current = current.after(Math.max(ownShare, usage.takeBusyShare()));
    }
  }
}
