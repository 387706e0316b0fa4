package io.tenure.kv;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** One table's reads on other threads, which must all have ended before its database closes. */
final class Asides {
  private final Executor readers;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private boolean stopped;
  private volatile DiskException failure;

  Asides(Executor readers) {
    this.readers = readers;
  }

  void start(Runnable reads) {
    readers.execute(() -> run(reads));
  }

  /** Nobody waits for such a read, so its failure has to reach the table's owner this way. */
  void throwIfAnyFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Waits for those that are running, and drops the rest. */
  void stop() {
    lock.writeLock().lock();
    try {
      stopped = true;
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void run(Runnable reads) {
    lock.readLock().lock();
    try {
      if (!stopped) {
        reads.run();
      }
    } catch (DiskException e) {
      failure = e;
    } finally {
      lock.readLock().unlock();
    }
  }
}
