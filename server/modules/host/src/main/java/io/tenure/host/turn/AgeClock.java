package io.tenure.host.turn;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.loop.Loop;

/**
 * Dates turns, so that the older of two gets a lock.
 *
 * <p>By wall clocks alone, a slow host's new turns would always count as older than those of
 * others, which would starve. So this clock never runs back, and catches up with any that it hears
 * of. Calls and their replies carry its time.
 */
public final class AgeClock {
  /** A later time is a mistake, and might overflow. */
  private static final long LATEST_MILLIS = Long.MAX_VALUE / 2;

  private final Loop loop;
  private final long startNanos;
  private long startMillis;

  AgeClock(Loop loop) {
    this.loop = loop;
    this.startNanos = loop.nanoTime();
  }

  public long nowMillis() {
    catchUpWith(loop.wallMillis());
    return startMillis + elapsedMillis();
  }

  public void catchUpWith(long millis) {
    if (millis > 0 && millis < LATEST_MILLIS) {
      startMillis = Math.max(startMillis, millis - elapsedMillis());
    }
  }

  private long elapsedMillis() {
    return NANOSECONDS.toMillis(loop.nanoTime() - startNanos);
  }
}
