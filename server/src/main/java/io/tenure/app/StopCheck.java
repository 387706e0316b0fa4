package io.tenure.app;

/** What the {@link Weaver} makes the user's code call. It is public for that reason only. */
public final class StopCheck {
  /** How many threads have been told to stop and have not yet; nearly always none. */
  private static volatile int stopping;

  private StopCheck() {}

  public static void check() {
    if (stopping != 0 && Thread.currentThread() instanceof TurnThread thread && thread.mustStop()) {
      throw new Stopped();
    }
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

  /** Its stack trace shows the author where the code was stuck. */
  static final class Stopped extends Error {
    Stopped() {
      super("the turn was stopped here");
    }
  }
}
