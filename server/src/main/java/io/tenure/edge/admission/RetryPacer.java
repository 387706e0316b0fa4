package io.tenure.edge.admission;

import io.tenure.edge.Client;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * A refusal is cheap but not free, and clients that retry at once could spend a whole lane on them.
 * So they take turns to be heard again: a few hardly wait, and thousands wait as long as may be.
 */
final class RetryPacer {
  private static final long NANOS_PER_TURN = Duration.ofMillis(1).toNanos();

  /** Drawn, or those that were refused together would come back together for ever. */
  private static final long LEAST_LIMIT_NANOS = Duration.ofMillis(350).toNanos();

  private static final long MOST_LIMIT_NANOS = Duration.ofMillis(500).toNanos();

  private final RandomGenerator random;
  private long lastTurnNanos;

  RetryPacer(RandomGenerator random, long nowNanos) {
    this.random = random;
    this.lastTurnNanos = nowNanos;
  }

  /** How long a client that was just refused is to rest. 0 if it already does. */
  long begin(Client client, long nowNanos) {
    if (client.restLeftNanos(nowNanos) > 0) {
      return 0;
    }
    long lineNanos = Math.clamp(lastTurnNanos - nowNanos, 0, MOST_LIMIT_NANOS) + NANOS_PER_TURN;
    lastTurnNanos = nowNanos + lineNanos;
    long restNanos = Math.min(lineNanos, random.nextLong(LEAST_LIMIT_NANOS, MOST_LIMIT_NANOS));
    client.restUntil(nowNanos + restNanos);
    return restNanos;
  }
}
