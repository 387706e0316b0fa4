package io.tenure.loop;

/** A loop that runs on the system's clocks, and not in a simulation. */
public interface SystemLoop extends Loop {
  @Override
  default long nanoTime() {
    return System.nanoTime();
  }

  @Override
  default long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  default CpuLoad cpuLoad() {
    return CpuLoad.current();
  }

  @Override
  default void nextTick(long periodNanos, Runnable task) {
    after(TimerCoalescing.delayNanos(nanoTime(), periodNanos, periodNanos), task);
  }
}
