package io.tenure.runtime.scheduling;

import java.util.HashSet;
import java.util.Set;

/**
 * Tells a method that is slow from a turn that was unlucky. On a busy machine any turn may wait
 * some milliseconds for a core, but the next of its method is then quick again. Only the loop
 * touches it.
 */
final class SlowTurns {
  static final long SLOW_NANOS = 1_000_000;

  /** The kinds whose latest turn was slow. There are no more than the code has methods. */
  private final Set<String> suspects = new HashSet<>();

  /** Notes a turn. Returns whether it was slow, and the one before it of its kind too. */
  boolean isSlowAgain(String kind, long ranNanos) {
    if (ranNanos >= SLOW_NANOS) {
      return !suspects.add(kind);
    }
    if (!suspects.isEmpty()) {
      suspects.remove(kind);
    }
    return false;
  }
}
