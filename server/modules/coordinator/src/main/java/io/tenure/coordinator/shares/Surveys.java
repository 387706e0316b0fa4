package io.tenure.coordinator.shares;

import java.time.Duration;

/**
 * When one region's shards measure their bytes, and how fast.
 *
 * <p>A survey reads every row. At full speed that takes half of a core from each leader at once,
 * which callers notice, and which a failover cannot spare. So it goes at leisure, unless something
 * waits for it. See journal/level-shares.md.
 */
final class Surveys {
  /** The pause after a survey is so many times its length, which bounds the cost of surveys. */
  private static final int REST_FOR_HURRY = 30;

  private static final int REST_FOR_LEISURE = 2;

  private static final long SHORTEST_REST_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long LONGEST_REST_NANOS = Duration.ofHours(6).toNanos();
  private static final long REST_IN_DOUBT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Requests and answers travel with reports, so equal shards may answer this far apart. */
  private static final long SLACK_NANOS = Duration.ofSeconds(2).toNanos();

  private long number;
  private long beganNanos;
  private long dueNanos;
  private boolean isUrgent;
  private long hurriedNanos;

  /** How long the quickest shard took, or 0 while none has answered. */
  private long quickestNanos;

  /** Of the survey that is under way, or 0. */
  long number() {
    return number;
  }

  boolean isUnderWay() {
    return number != 0;
  }

  boolean isUrgent() {
    return isUnderWay() && isUrgent;
  }

  boolean isDue(long nowNanos) {
    return nowNanos - dueNanos >= 0;
  }

  void begin(long nowNanos) {
    number = nowNanos | 1;
    beganNanos = nowNanos;
    isUrgent = false;
    quickestNanos = 0;
  }

  /** A shard that takes half as long again as another has more to read, and so more to give. */
  void goOn(boolean hasAnyAnswered, long nowNanos) {
    long tookNanos = nowNanos - beganNanos;
    if (hasAnyAnswered && quickestNanos == 0) {
      quickestNanos = tookNanos;
    } else if (hasAnyAnswered && tookNanos > quickestNanos * 3 / 2 + SLACK_NANOS) {
      hurry(nowNanos);
    }
  }

  void hurry(long nowNanos) {
    if (!isUrgent) {
      isUrgent = true;
      hurriedNanos = nowNanos;
    }
  }

  /** Transfers do not wait for a survey at leisure, whose shards would then disagree. */
  void sharesMoved(long nowNanos) {
    if (isUnderWay() && !isUrgent) {
      callOff();
      dueNanos = nowNanos + SHORTEST_REST_NANOS;
    }
  }

  void callOff() {
    number = 0;
  }

  void end(long nowNanos) {
    long hurryNanos = isUrgent ? nowNanos - hurriedNanos : 0;
    long leisureNanos = nowNanos - beganNanos - hurryNanos;
    long restNanos = REST_FOR_HURRY * hurryNanos + REST_FOR_LEISURE * leisureNanos;
    number = 0;
    dueNanos = nowNanos + Math.clamp(restNanos, SHORTEST_REST_NANOS, LONGEST_REST_NANOS);
  }

  /**
   * Its result needs a second survey. Surveys that keep surprising get no more time than others.
   */
  void endInDoubt(long nowNanos) {
    boolean wasUrgent = isUrgent;
    end(nowNanos);
    dueNanos = wasUrgent ? dueNanos : nowNanos + REST_IN_DOUBT_NANOS;
  }
}
