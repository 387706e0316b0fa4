package io.tenure.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Limits the bytes that are on their way over one link. Transfers share the link, so with too many
 * on a slow one each would time out, and so would its repeats. The limit therefore follows the time
 * that transfers take. Any thread may use it.
 */
final class TransferRoom {
  private static final long FIRST_BYTES = 1 << 20;

  /** Smaller transfers load no link, and their time says nothing of it. */
  private static final int LEAST_COUNTED_BYTES = 16 << 10;

  /** Well within the timeout of a request to a node. */
  private static final Duration AIMED_WITH_A_NODE = Duration.ofSeconds(4);

  /** Half of the time for which an S3 store's answer is awaited. */
  static final Duration AIMED_WITH_STORAGE = Duration.ofSeconds(15);

  private final long aimedNanos;
  private final long mostBytes;
  private final LongSupplier nanoClock;
  private final ReentrantLock queue = new ReentrantLock(/* fair= */ true);
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition freed = lock.newCondition();
  private long limitBytes = FIRST_BYTES;
  private long usedBytes;

  TransferRoom(long mostBytes, LongSupplier nanoClock) {
    this(mostBytes, AIMED_WITH_A_NODE, nanoClock);
  }

  TransferRoom(long mostBytes, Duration aimed, LongSupplier nanoClock) {
    this.aimedNanos = aimed.toNanos();
    this.mostBytes = mostBytes;
    this.nanoClock = nanoClock;
  }

  /** Waits for room. A transfer that exceeds the limit by itself runs alone. */
  <T, R> R transfer(T item, int bytes, Parallel.Task<T, R> moving)
      throws BackupException, IOException, InterruptedException {
    if (bytes < LEAST_COUNTED_BYTES) {
      return moving.run(item);
    }
    enter(bytes);
    long startNanos = nanoClock.getAsLong();
    try {
      return moving.run(item);
    } finally {
      leave(bytes, nanoClock.getAsLong() - startNanos);
    }
  }

  /** Transfers enter in order, or small ones could keep a large one waiting for ever. */
  private void enter(int bytes) throws InterruptedException {
    queue.lockInterruptibly();
    try {
      lock.lock();
      try {
        while (usedBytes > 0 && usedBytes + bytes > limitBytes) {
          freed.await();
        }
        usedBytes += bytes;
      } finally {
        lock.unlock();
      }
    } finally {
      queue.unlock();
    }
  }

  /** A round of fast transfers doubles the limit, and slow ones lower it. */
  private void leave(int bytes, long tookNanos) {
    lock.lock();
    try {
      if (tookNanos > aimedNanos) {
        limitBytes = Math.max(0, Math.min(limitBytes, 2 * usedBytes) - bytes / 2);
      } else if (tookNanos < aimedNanos / 2) {
        limitBytes = Math.min(mostBytes, limitBytes + bytes);
      }
      usedBytes -= bytes;
      freed.signal();
    } finally {
      lock.unlock();
    }
  }
}
