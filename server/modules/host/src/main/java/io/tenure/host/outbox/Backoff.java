package io.tenure.host.outbox;

import io.tenure.cluster.Context;
import java.time.Duration;

/**
 * Pauses that double up to a limit. Jitter keeps objects that failed together from retrying in
 * step.
 */
public final class Backoff {
  private final Context context;
  private final Duration first;
  private final Duration longest;
  private int failures;

  public Backoff(Context context, Duration first, Duration longest) {
    this.context = context;
    this.first = first;
    this.longest = longest;
  }

  void reset() {
    failures = 0;
  }

  public void pauseBefore(Runnable retry) {
    double nanos =
        Math.min(Math.scalb((double) first.toNanos(), failures++), (double) longest.toNanos());
    context.loop().after((long) (nanos * (1 + context.random().nextDouble() / 4)), retry);
  }
}
