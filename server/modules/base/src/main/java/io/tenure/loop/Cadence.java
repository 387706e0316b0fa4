package io.tenure.loop;

/**
 * The rule by which work waits for company: requests for a poll, commits for a batch, and batches
 * for a log entry. Each of those costs as much as many of the items in it.
 *
 * <p>Work waits for a {@link Beat} that is just slow enough to gather its company, but no slower
 * than its callers' patience. A lone item never waits: the beat holds back only those that follow
 * it. There is none for a light load on idle cores, whose cost is bounded because the load is. Only
 * speed depends on this, never safety. It reads no clock. See journal/one-serving-loop.md.
 */
public final class Cadence {
  /** So many items make the cost of their poll, batch or entry a small part of their own. */
  public static final int COMPANY = 48;

  /** About 1 ms. A quicker beat is kept only for want of patience. */
  public static final long SHORT_PERIOD_NANOS = 1 << 20;

  /** About 4 ms. */
  public static final long LONGEST_PERIOD_NANOS = 1 << 22;

  private static final long WINDOW_NANOS = 1 << 25;

  /** While cores are idle, items that are further apart than this wait for nothing. */
  private static final long LIGHT_LOAD_GAP_NANOS = 400_000;

  private long windowBegunNanos;
  private long itemsInWindow;
  private long gapNanos = WINDOW_NANOS;

  public Cadence(long nowNanos) {
    windowBegunNanos = nowNanos;
  }

  /** Counts items. Returns true if their rate has been measured anew. */
  public boolean arrived(int items, long nowNanos) {
    boolean isOver = nowNanos - windowBegunNanos >= WINDOW_NANOS;
    if (isOver) {
      gapNanos = Math.min((nowNanos - windowBegunNanos) / Math.max(1, itemsInWindow), WINDOW_NANOS);
      windowBegunNanos = nowNanos;
      itemsInWindow = 0;
    }
    itemsInWindow += items;
    return isOver;
  }

  /** On full cores whatever saves CPU also saves time, so there it gathers twice the company. */
  public Beat beatFor(int company, long patienceNanos, CpuLoad cpu) {
    if (cpu == CpuLoad.LIGHT && gapNanos > LIGHT_LOAD_GAP_NANOS) {
      return Beat.NONE;
    }
    long gatheringNanos = gapNanos * company * (cpu == CpuLoad.FULL ? 2 : 1);
    long wantedNanos = Math.clamp(gatheringNanos, SHORT_PERIOD_NANOS, LONGEST_PERIOD_NANOS);
    return Beat.atMost(Math.min(patienceNanos, wantedNanos));
  }

  /** Whether that beat would mostly find more than so many items. */
  public boolean gathers(Beat beat, int items) {
    return beat.periodNanos() > gapNanos * items;
  }
}
