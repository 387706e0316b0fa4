package io.tenure.runtime.sandbox;

import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.TurnThread;

/** What the {@link Weaver} makes the user's code call. It is public for that reason only. */
public final class StopCheck {
  /** How many threads, or loaders with all theirs, have yet to stop; nearly always none. */
  private static volatile int stopping;

  private static final long MAX_ARRAY_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 4, 1L << 30);

  private StopCheck() {}

  public static void check() {
    if (stopping != 0) {
      throwIfToldToStop(Thread.currentThread());
    }
  }

  private static void throwIfToldToStop(Thread current) {
    if (current instanceof TurnThread thread) {
      thread.throwIfToldToStop();
    } else if (OwnThreads.mustStop(current)) {
      throw new Violation("the code that started this thread has been reloaded");
    }
  }

  /** An array that only just fits would leave nothing for the rest of the node. */
  public static int checkArray(int length, int elementBytes) {
    if ((long) length * elementBytes > MAX_ARRAY_BYTES) {
      throw new Violation("an array may not be larger than " + (MAX_ARRAY_BYTES >> 20) + " MiB");
    }
    return length;
  }

  @SuppressWarnings("DoNotCallSuggester") // Only woven code calls it.
  public static void exit(int status) {
    throw new Violation("object code may not end the process");
  }

  public static void exit(Runtime runtime, int status) {
    exit(status);
  }

  /** The error is the one on which libraries fall back to plain Java. */
  @SuppressWarnings("DoNotCallSuggester") // Only woven code calls it.
  public static void load(String library) {
    throw new UnsatisfiedLinkError("object code may not load native code");
  }

  public static void load(Runtime runtime, String library) {
    load(library);
  }

  public static synchronized void addStopping(int threads) {
    stopping += threads;
  }
}
