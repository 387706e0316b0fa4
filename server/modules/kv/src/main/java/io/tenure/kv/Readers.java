package io.tenure.kv;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that read for all of a node's tables. They drop reads while too many are waiting.
 *
 * <p>They also tell a disk that has stalled from a read that merely has much to do. Every block
 * that the disk delivers costs its reader processor time to check and unpack, even deep within one
 * call of RocksDB. So a reader that uses next to none is getting next to nothing from the disk.
 */
final class Readers extends ThreadPoolExecutor {
  /** They mostly wait for the disk, so their number has little to do with the cores. */
  private static final int THREADS = 8;

  private static final int MOST_WAITING = 16_384;

  /** About what it takes to read twenty blocks. */
  private static final long PROGRESS_CPU_NANOS = 500_000;

  /** Measuring takes a system call, and nearly every read has ended before anybody looks. */
  private static final long UNMEASURED = -1;

  private static final ThreadMXBean CPU_TIMES = ManagementFactory.getThreadMXBean();

  /** When a busy reader was last seen to make progress, and its processor time by then. */
  private record Progress(long nanos, long cpuNanos) {}

  private final Map<Thread, Progress> busy = new ConcurrentHashMap<>();

  Readers() {
    super(
        THREADS,
        THREADS,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(MOST_WAITING),
        Thread.ofPlatform().name("table-reader-", 0).daemon().factory(),
        new DiscardPolicy());
  }

  /** Progress counts from when this sees it, so it should be called a few times a second. */
  void noteProgress() {
    busy.replaceAll(
        (reader, last) -> {
          long cpuNanos = CPU_TIMES.getThreadCpuTime(reader.threadId());
          if (last.cpuNanos == UNMEASURED) {
            return new Progress(last.nanos, cpuNanos);
          }
          return cpuNanos - last.cpuNanos >= PROGRESS_CPU_NANOS
              ? new Progress(System.nanoTime(), cpuNanos)
              : last;
        });
  }

  boolean isAnyStalledFor(Duration time) {
    noteProgress();
    long nowNanos = System.nanoTime();
    return busy.values().stream().anyMatch(last -> nowNanos - last.nanos > time.toNanos());
  }

  @Override
  protected void beforeExecute(Thread reader, Runnable read) {
    busy.put(reader, new Progress(System.nanoTime(), UNMEASURED));
  }

  @Override
  protected void afterExecute(Runnable read, Throwable failure) {
    busy.remove(Thread.currentThread());
  }
}
