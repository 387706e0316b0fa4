package io.tenure.schedules.jvm;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs subclasses of {@link Thread}, which no virtual thread can be. The instance is never started.
 * A simulated thread runs its code, and stands in for it wherever patched code asks.
 */
public final class ThreadSubclasses {
  private static final Map<Thread, Thread> STAND_INS = new HashMap<>();
  private static final Map<Thread, Thread> ORIGINALS = new HashMap<>();

  private ThreadSubclasses() {}

  public static void start(Thread original) {
    Thread standIn = Scheduler.currentProcess().newThread(original.getName(), original);
    STAND_INS.put(original, standIn);
    ORIGINALS.put(standIn, original);
    standIn.start();
  }

  public static Thread current() {
    return ORIGINALS.get(Thread.currentThread());
  }

  public static void unpark(Thread original) {
    LockSupport.unpark(STAND_INS.get(original));
  }
}
