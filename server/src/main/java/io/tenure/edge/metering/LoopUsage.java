package io.tenure.edge.metering;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.function.DoubleConsumer;

/** Reports, ten times a second, how many cores some event loops are using together. */
public final class LoopUsage {
  private static final long SAMPLE_MILLIS = 100;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final long[] threadIds;
  private final DoubleConsumer listener;
  private long sampledNanos = System.nanoTime();
  private long usedNanos;

  private LoopUsage(List<EventLoop> loops, DoubleConsumer listener) {
    this.threadIds = loops.stream().mapToLong(LoopUsage::threadIdOf).toArray();
    this.listener = listener;
  }

  /** Says nothing where the JVM cannot tell. */
  public static void watch(List<EventLoop> loops, DoubleConsumer listener) {
    var usage = new LoopUsage(loops, listener);
    if (usage.threads.isThreadCpuTimeSupported()) {
      // The last loop is the least busy, and so the most punctual.
      loops.getLast().scheduleWithFixedDelay(usage::sample, 0, SAMPLE_MILLIS, MILLISECONDS);
    }
  }

  private static long threadIdOf(EventLoop loop) {
    return loop.submit(() -> Thread.currentThread().threadId()).syncUninterruptibly().getNow();
  }

  private void sample() {
    long nowNanos = System.nanoTime();
    long totalNanos = 0;
    for (long id : threadIds) {
      totalNanos += threads.getThreadCpuTime(id);
    }
    listener.accept((double) (totalNanos - usedNanos) / (nowNanos - sampledNanos));
    sampledNanos = nowNanos;
    usedNanos = totalNanos;
  }
}
