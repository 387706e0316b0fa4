package io.tenure.loop;

import java.util.ArrayDeque;

/**
 * Loops that run the same code, and so take their turns in a row on one thread, as long as that
 * keeps up with them. They then cost little more than a single loop would. Only speed depends on
 * this. Any thread may use it. See journal/loops-in-a-row.md.
 *
 * <p>One member <em>leads</em>: it has its turn, or waits for one in the pool. Those that become
 * ready meanwhile wait here, until the lead is passed to them or they are late.
 */
final class Team {
  static final long LATE_NANOS = 1_000_000;

  private final ArrayDeque<CarriedLoop> waiting = new ArrayDeque<>();

  /** The head of that queue, for those who only look. */
  private volatile CarriedLoop first;

  /** Null only if none waits. */
  private CarriedLoop leader;

  private long ledSinceNanos;

  /** Returns false if the ready loop has to ask the pool for its turn. */
  synchronized boolean tryToEnlist(CarriedLoop loop, long nowNanos) {
    if (leader == null) {
      leader = loop;
      ledSinceNanos = nowNanos;
      return false;
    } else if (nowNanos - ledSinceNanos > LATE_NANOS) {
      return false;
    }
    waiting.add(loop);
    first = waiting.peek();
    return true;
  }

  /** For after a member's turn. Returns the new leader, who needs a turn, or null. */
  synchronized CarriedLoop passOn(CarriedLoop loop, long nowNanos) {
    if (!loop.equals(leader)) {
      return null;
    }
    leader = takeFirst();
    ledSinceNanos = nowNanos;
    return leader;
  }

  /** Returns one that has waited too long, and now needs a turn by itself, or null. */
  CarriedLoop takeLate(long nowNanos) {
    if (!isLate(first, nowNanos)) {
      return null;
    }
    synchronized (this) {
      return isLate(first, nowNanos) ? takeFirst() : null;
    }
  }

  private CarriedLoop takeFirst() {
    CarriedLoop taken = waiting.poll();
    first = waiting.peek();
    return taken;
  }

  private static boolean isLate(CarriedLoop loop, long nowNanos) {
    return loop != null && nowNanos - loop.readySinceNanos > LATE_NANOS;
  }
}
