package io.tenure.runtime.scheduling;

import io.tenure.loop.LoopPool;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** All of a host's loops. They share a watchdog's thread, and the limits on side threads. */
public final class HostLoops implements AutoCloseable {
  private final List<HostLoop> loops;

  /** Starts the loops, in a pool that {@link #newPool} has made. */
  public HostLoops(LoopPool pool, String name, int count) {
    var watchdogThread = new WatchdogThread(name + "-watchdog");
    var limits = SideLimits.ofHeap(Runtime.getRuntime().maxMemory() / count);
    loops =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    new HostLoop(
                        pool, name + "-" + i, HostLoop.DEFAULT_TURN_LIMIT, limits, watchdogThread))
            .toList();
  }

  /**
   * A pool whose threads can run turns. It may have other loops too, such as an edge's lanes.
   *
   * @param setting runs each thread's work, with whatever those other loops need
   */
  public static LoopPool newPool(String name, int cores, Executor setting) {
    return new LoopPool(
        name, cores, (it, work) -> new TurnThread(it, () -> setting.execute(work)).start());
  }

  public HostLoop get(int number) {
    return loops.get(number);
  }

  @Override
  public void close() {
    loops.forEach(HostLoop::close);
  }
}
