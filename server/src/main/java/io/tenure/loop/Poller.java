package io.tenure.loop;

import java.util.function.LongSupplier;

/** Sockets and their tasks, for a thread that has other work too, and that may be replaced. */
public interface Poller {
  /** From now on only this thread runs it. The last one must not be inside any of its methods. */
  void moveTo(Thread thread);

  /** Reads the sockets if that is due, and runs some tasks. Returns whether it found any work. */
  boolean runSome(long nowNanos);

  /**
   * Sleeps until it has work, is woken, or the thread's other work is due. Returns how long it
   * slept, in nanoseconds.
   */
  long await(LongSupplier idleNanos);

  /** Any thread may call this. */
  void wake();
}
