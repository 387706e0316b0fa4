package io.tenure.raft.jraft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;

/**
 * Finds out when a group's appends have reached one peer, so that their time-outs start only then.
 *
 * <p>An append that is still queued on a full link is not lost. Sending it again would lengthen the
 * queue, and so make the next one late too, until the link carries nothing but duplicates. So once
 * an append is overdue, a small message follows it on the same connection. The peer answers that at
 * once, and the answer shows that every call with a lower id has left the link.
 *
 * <p>It does no I/O and reads no clock.
 */
final class DeliveryChecks {
  /** An append is overdue after this long, and checks are this far apart. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A peer that has no such replica answers none of them. */
  private static final int MOST_UNANSWERED = 256;

  private final ArrayDeque<Long> unansweredIds = new ArrayDeque<>();
  private OptionalLong lastSentNanos = OptionalLong.empty();

  /** Whether to send a check for an append that went out at this time, and may not have arrived. */
  boolean isDue(long appendSentNanos, long nowNanos) {
    return nowNanos - appendSentNanos >= INTERVAL_NANOS
        && nowNanos - lastSentNanos.orElse(appendSentNanos) >= INTERVAL_NANOS;
  }

  void sent(long id, long nowNanos) {
    if (unansweredIds.size() == MOST_UNANSWERED) {
      unansweredIds.remove();
    }
    unansweredIds.add(id);
    lastSentNanos = OptionalLong.of(nowNanos);
  }

  /** Returns whether the reply with this id answers a check. */
  boolean answered(long id) {
    return unansweredIds.remove(id);
  }
}
