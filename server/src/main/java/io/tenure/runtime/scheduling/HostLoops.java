package io.tenure.runtime.scheduling;

import io.tenure.loop.LoadSpreader;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All of a host's loops. Each has a thread of its own, but uses it only while the host is busy.
 * Under a light load they share the first loop's thread, so that calls which arrive together wake
 * one thread and not several, and all but the first of them find their code in the caches.
 */
public final class HostLoops implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  private final List<HostLoop> loops;
  private final LoadSpreader spreader;
  private long sampledNanos = System.nanoTime();
  private long busyNanos;

  /** Starts the loops. */
  public HostLoops(String threadName, int count) {
    var watchdogThread = new WatchdogThread(threadName + "-watchdog");
    var limits = SideLimits.ofHeap(Runtime.getRuntime().maxMemory() / count);
    loops =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    new HostLoop(
                        threadName + "-" + i, HostLoop.DEFAULT_TURN_LIMIT, limits, watchdogThread))
            .toList();
    spreader = new LoadSpreader(count);
    if (count > 1) {
      loops.getFirst().every(SAMPLE_INTERVAL, this::spread);
    }
  }

  public HostLoop get(int number) {
    return loops.get(number);
  }

  @Override
  public void close() {
    loops.forEach(HostLoop::close);
  }

  private void spread() {
    long nowNanos = System.nanoTime();
    long totalNanos = 0;
    for (HostLoop loop : loops) {
      totalNanos += loop.home.busyNanos();
    }
    spreader.observe((double) (totalNanos - busyNanos) / (nowNanos - sampledNanos));
    sampledNanos = nowNanos;
    busyNanos = totalNanos;
    for (int i = 0; i < loops.size(); i++) {
      LoopThread present = get(i).carrier;
      LoopThread wanted = get(spreader.loopFor(i, i)).home;
      if (!present.equals(wanted)) {
        present.handOver(get(i), wanted);
      }
    }
  }
}
