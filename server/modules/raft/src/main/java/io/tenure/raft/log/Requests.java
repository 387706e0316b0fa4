package io.tenure.raft.log;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * The logs that have asked the {@link NodeLog} for a sync, and when its thread must wake for them.
 * A sync that can wait rides with the next one that cannot. Any thread may ask.
 */
final class Requests {
  private final Thread writer;
  private final Executor afterPass;
  private final Runnable waking;

  // The rest is guarded by this object's lock.
  private final Set<QueuedLog> asking = new LinkedHashSet<>();
  private boolean isAsked;
  private long dueNanos;

  /** The shortest wait above 0 that a sync has allowed since the thread last slept, or 0. */
  private long patienceNanos;

  private boolean isAsleep;
  private long wakesNanos;
  private boolean isClosed;

  /**
   * @param afterPass runs a task once the loop that asks has asked for all its groups
   */
  Requests(Thread writer, Executor afterPass) {
    this.writer = writer;
    this.afterPass = afterPass;
    this.waking = () -> LockSupport.unpark(writer);
  }

  void ask(QueuedLog log, long withinNanos) {
    boolean wakes;
    synchronized (this) {
      asking.add(log);
      long waitNanos = Math.min(withinNanos, NodeFiles.STALE_NANOS);
      if (waitNanos > 0 && (patienceNanos == 0 || waitNanos < patienceNanos)) {
        patienceNanos = waitNanos;
      }
      long byNanos = System.nanoTime() + waitNanos;
      if (!isAsked || byNanos - dueNanos < 0) {
        isAsked = true;
        dueNanos = byNanos;
      }
      wakes = isAsleep && dueNanos - wakesNanos < 0;
      isAsleep &= !wakes;
    }
    if (wakes) {
      afterPass.execute(waking);
    }
  }

  /**
   * Sleeps until a sync is due, or at most until then. After syncs that could wait, it sleeps as
   * long again unasked. A stream of them then costs one wake-up each, and no second to set a timer.
   *
   * @return whether one is due
   */
  boolean await(long latestNanos) {
    long sleepNanos;
    synchronized (this) {
      long now = System.nanoTime();
      long wantedNanos = isAsked ? dueNanos : patienceNanos > 0 ? now + patienceNanos : latestNanos;
      wakesNanos = wantedNanos - latestNanos < 0 ? wantedNanos : latestNanos;
      patienceNanos = isAsked ? patienceNanos : 0;
      sleepNanos = isClosed ? 0 : wakesNanos - now;
      isAsleep = sleepNanos > 0;
    }
    if (sleepNanos > 0) {
      LockSupport.parkNanos(sleepNanos);
    }
    synchronized (this) {
      isAsleep = false;
      long now = System.nanoTime();
      return isAsked && (now - dueNanos >= 0 || now - wakesNanos >= 0);
    }
  }

  synchronized List<QueuedLog> takeAll() {
    List<QueuedLog> logs = List.copyOf(asking);
    asking.clear();
    isAsked = false;
    return logs;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  void close() {
    synchronized (this) {
      isClosed = true;
    }
    LockSupport.unpark(writer);
  }
}
