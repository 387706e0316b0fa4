package io.tenure.backup;

import io.tenure.admin.BackupRelay;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Limits the bytes that are on their way to a node. Uploads share the link, so with too many on a
 * slow one each would time out, and so would its repeats. The limit therefore follows the time that
 * uploads take. Any thread may use it.
 */
final class UploadRoom {
  /** The rest of what a node keeps is for the parts of questions that have been given up. */
  private static final long MOST_BYTES = BackupRelay.MOST_UPLOADED_BYTES * 3L / 4;

  private static final long FIRST_BYTES = 1 << 20;

  /** Smaller questions load no link, and their time says nothing of it. */
  private static final int LEAST_COUNTED_BYTES = 16 << 10;

  /** Well within the timeout of a request. */
  private static final long AIMED_NANOS = Duration.ofSeconds(4).toNanos();

  private final LongSupplier nanoClock;
  private final ReentrantLock queue = new ReentrantLock(/* fair= */ true);
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition freed = lock.newCondition();
  private long limitBytes = FIRST_BYTES;
  private long usedBytes;

  UploadRoom(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Waits for room. An upload that exceeds the limit by itself runs alone. */
  <T, R> R upload(T item, int bytes, Parallel.Task<T, R> sending)
      throws BackupException, IOException, InterruptedException {
    if (bytes < LEAST_COUNTED_BYTES) {
      return sending.run(item);
    }
    enter(bytes);
    long startNanos = nanoClock.getAsLong();
    try {
      return sending.run(item);
    } finally {
      leave(bytes, nanoClock.getAsLong() - startNanos);
    }
  }

  /** Uploads enter in order, or small ones could keep a large one waiting for ever. */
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

  /** A round of fast uploads doubles the limit, and slow ones lower it. */
  private void leave(int bytes, long tookNanos) {
    lock.lock();
    try {
      if (tookNanos > AIMED_NANOS) {
        limitBytes = Math.max(0, Math.min(limitBytes, 2 * usedBytes) - bytes / 2);
      } else if (tookNanos < AIMED_NANOS / 2) {
        limitBytes = Math.min(MOST_BYTES, limitBytes + bytes);
      }
      usedBytes -= bytes;
      freed.signal();
    } finally {
      lock.unlock();
    }
  }
}
