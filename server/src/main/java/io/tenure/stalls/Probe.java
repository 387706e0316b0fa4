package io.tenure.stalls;

import io.tenure.loop.Stopwatch;
import io.tenure.loop.Stopwatch.Worker;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Times a loop that keeps no stopwatch itself, by giving it an empty task now and then. So it also
 * notices a loop that runs but is far behind, or that has been woken and gets no core.
 *
 * <p>Under a light load most of a node's loops have no work, and these tasks would be nearly all
 * that wakes them. So a loop that has been nearly idle for a second gets one only seldom.
 */
final class Probe {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long IDLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** Above what a loop's own timers and these tasks take on a slow machine. */
  private static final double IDLE_CORES = 0.015;

  private final Executor loop;
  private final Stopwatch waiting = new Stopwatch();

  /** The thread that ran the last probe, or null. A host's loop may move to another. */
  private volatile Worker worker;

  private long sentNanos = System.nanoTime();
  private long cpuNanosAtReview;
  private boolean isIdle;

  Probe(Executor loop) {
    this.loop = loop;
    loop.execute(this::arrive);
  }

  /** Judges whether the loop has been idle in this time, which has passed since the last call. */
  void review(long passedNanos) {
    Worker last = worker;
    long cpuNanos = last == null ? -1 : THREADS.getThreadCpuTime(last.thread().threadId());
    long usedNanos = cpuNanos - cpuNanosAtReview;
    // A negative figure means that the loop has a new thread, or that the JVM cannot tell.
    isIdle = cpuNanos >= 0 && usedNanos >= 0 && usedNanos < IDLE_CORES * passedNanos;
    cpuNanosAtReview = cpuNanos;
  }

  void sendIfDue() {
    long nowNanos = System.nanoTime();
    boolean isDue = !isIdle || nowNanos - sentNanos >= IDLE_INTERVAL_NANOS;
    if (isDue && worker != null && waiting.lap().isEmpty()) {
      sentNanos = nowNanos;
      waiting.startFor(worker);
      loop.execute(this::arrive);
    }
  }

  private void arrive() {
    waiting.stop();
    worker = Worker.current();
  }
}
