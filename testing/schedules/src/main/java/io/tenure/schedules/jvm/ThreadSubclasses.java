package io.tenure.schedules.jvm;

import java.util.HashMap;
import java.util.Map;

/**
 * Runs subclasses of {@link Thread}, which no virtual thread can be. The instance is never started.
 * A simulated thread runs its code, and stands in for it wherever patched code asks.
 */
public final class ThreadSubclasses {
  private static final Map<Thread, Thread> ORIGINALS = new HashMap<>();

  private ThreadSubclasses() {}

  public static void start(Thread original) {
    Thread standIn = Scheduler.currentProcess().newThread(original.getName(), original);
    ORIGINALS.put(standIn, original);
    standIn.start();
  }

  public static Thread current() {
    return ORIGINALS.get(Thread.currentThread());
  }
}
