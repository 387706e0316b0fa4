package io.tenure.edge.metering;

import java.time.Duration;

/**
 * How long a loop works on one of its queues before it polls its sockets again.
 *
 * <p>A slice takes as long as the loop has just spent on all else, so each side gets half. Beyond
 * 20 ms it takes only a quarter as long, because the tasks that it leaves behind wait for its end.
 * It has no fixed upper limit. With one, the queue's share would shrink toward nothing on a loop
 * that is short of a core, where one pass over the sockets can take seconds.
 */
final class Slices {
  private static final long SHORTEST_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_EQUAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final int LEAST_SHARE_DIVISOR = 4;

  private Slices() {}

  static long nanosAfter(long otherWorkNanos) {
    return Math.max(
        Math.clamp(otherWorkNanos, SHORTEST_NANOS, LONGEST_EQUAL_NANOS),
        otherWorkNanos / LEAST_SHARE_DIVISOR);
  }
}
