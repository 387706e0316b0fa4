package io.tenure.app;

/** What the {@link Weaver} makes the user's code call. It is public for that reason only. */
public final class StopCheck {
  /** How many threads have been told to stop and have not yet; nearly always none. */
  private static volatile int stopping;

  private static final long MAX_ARRAY_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 4, 1L << 30);

  private StopCheck() {}

  public static void check() {
    if (stopping != 0 && Thread.currentThread() instanceof TurnThread thread) {
      thread.throwIfToldToStop();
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

  static synchronized void addStopping(int threads) {
    stopping += threads;
  }
}
