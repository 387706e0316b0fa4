package io.tenure.host.hold;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * When code last ran here without ending its host. Its size is fixed, so a run is forgotten when
 * other code takes its slot. Any thread may use it.
 */
final class HarmlessRuns {
  private static final int SLOTS = 1 << 16;

  /** Time is kept in ticks of about 17 ms, so that 32 bits of it last for two years. */
  private static final int TICK_SHIFT = 24;

  /** Each has the upper half of a suspect, and then a tick. */
  private final AtomicLongArray slots = new AtomicLongArray(SLOTS);

  void note(long suspect, long nowNanos) {
    long run = (suspect >>> Integer.SIZE << Integer.SIZE) | Integer.toUnsignedLong(tick(nowNanos));
    slots.setOpaque(slotOf(suspect), run);
  }

  boolean hasRun(long suspect) {
    return isOf(slots.getOpaque(slotOf(suspect)), suspect);
  }

  private static boolean isOf(long run, long suspect) {
    return run != 0 && (run ^ suspect) >>> Integer.SIZE == 0;
  }

  boolean hasRunSince(long suspect, long sinceNanos) {
    long run = slots.getOpaque(slotOf(suspect));
    return isOf(run, suspect) && (int) run - tick(sinceNanos) > 0;
  }

  private static int slotOf(long suspect) {
    return Long.hashCode(suspect) & (SLOTS - 1);
  }

  private static int tick(long nanos) {
    return (int) (nanos >> TICK_SHIFT);
  }
}
