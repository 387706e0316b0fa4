package io.tenure.runtime.sandbox;

import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.TurnThread;

/**
 * The part of the heap that the running turns of a process may take for very large arrays. An array
 * that only just fits would leave nothing for the rest of the node, and so would a few at once.
 * Each turn is charged for its largest; {@link AllocationMonitor} watches for one that makes many.
 */
public final class LargeArrays {
  static final long MAX_ARRAY_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 4, 1L << 30);

  /** The number of turns that run at once already allows for this much in each. */
  static final long UNCHARGED_BYTES = Math.min(Limits.RESULT_BYTES, MAX_ARRAY_BYTES);

  private static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static long allChargedBytes;

  /** The turn is refused for now. An Error, so that code which catches Exception lets it pass. */
  public static final class NoRoom extends Error {
    NoRoom() {
      super("other turns have taken the room for large arrays", null, false, false);
    }
  }

  /** What the running turn of one thread has been charged. Only that thread touches it. */
  private long chargedBytes;

  static void admit(double bytes) {
    if (bytes > MAX_ARRAY_BYTES) {
      throw new Violation("an array may not be larger than " + (MAX_ARRAY_BYTES >> 20) + " MiB");
    }
    if (bytes > UNCHARGED_BYTES && Thread.currentThread() instanceof TurnThread thread) {
      thread.largeArrays.raiseTo((long) bytes);
    }
  }

  /** The turn has ended. */
  public void release() {
    if (chargedBytes > 0) {
      charge(-chargedBytes);
      chargedBytes = 0;
    }
  }

  private void raiseTo(long bytes) {
    if (bytes > chargedBytes) {
      charge(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }

  private static synchronized void charge(long bytes) {
    if (allChargedBytes + bytes > BUDGET_BYTES) {
      throw new NoRoom();
    }
    allChargedBytes += bytes;
  }
}
