package io.tenure.host.commit;

import java.time.Duration;

/**
 * Says when a strained shard had better get a slower beat: its replicas' work goes mostly by the
 * number of entries. That is when queues keep costing batches more than the slower beat would. One
 * stall is not enough, since it makes every batch in flight late.
 */
final class BatchBackoff {
  /** About 8 ms. */
  static final long BEAT_NANOS = 1 << 23;

  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int ONE_LATE_IN = 10;
  private static final int BAD_WINDOWS_TO_BEGIN = 3;
  private static final int GOOD_WINDOWS_TO_END = 10;

  private long windowBegunNanos;
  private int batches;
  private int lateBatches;
  private int contraryWindows;
  private boolean isNeeded;

  BatchBackoff(long nowNanos) {
    this.windowBegunNanos = nowNanos;
  }

  boolean isNeeded() {
    return isNeeded;
  }

  void observe(long queuedNanos, long nowNanos) {
    batches++;
    lateBatches += queuedNanos > BEAT_NANOS ? 1 : 0;
    if (nowNanos - windowBegunNanos >= WINDOW_NANOS) {
      endWindow(lateBatches * ONE_LATE_IN > batches);
      windowBegunNanos = nowNanos;
      batches = 0;
      lateBatches = 0;
    }
  }

  private void endWindow(boolean wasBad) {
    contraryWindows = wasBad == isNeeded ? 0 : contraryWindows + 1;
    if (contraryWindows == (isNeeded ? GOOD_WINDOWS_TO_END : BAD_WINDOWS_TO_BEGIN)) {
      isNeeded = wasBad;
      contraryWindows = 0;
    }
  }
}
