package io.tenure.store.kv;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that read for all of a node's tables. They drop reads while too many are waiting. */
final class Readers extends ThreadPoolExecutor {
  /** They mostly wait for the disk, so their number has little to do with the cores. */
  private static final int THREADS = 8;

  private static final int MOST_WAITING = 16_384;

  private final Map<Thread, Long> busySinceNanos = new ConcurrentHashMap<>();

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

  boolean isAnyBusyFor(Duration time) {
    long nowNanos = System.nanoTime();
    return busySinceNanos.values().stream().anyMatch(since -> nowNanos - since > time.toNanos());
  }

  @Override
  protected void beforeExecute(Thread reader, Runnable read) {
    busySinceNanos.put(reader, System.nanoTime());
  }

  @Override
  protected void afterExecute(Runnable read, Throwable failure) {
    busySinceNanos.remove(Thread.currentThread());
  }
}
