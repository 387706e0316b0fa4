package io.tenure.edge.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.cluster.Context;
import io.tenure.loop.PassWallClock;
import java.util.UUID;

/** Makes UUIDv7 keys for calls that came without one, so that the edge may safely resend them. */
final class KeyMaker {
  /** Half of what a UUIDv7 can carry. Past its end, all our keys would look ancient for good. */
  private static final long LATEST_CREDIBLE_MILLIS = 1L << 47;

  private final Context context;
  private final PassWallClock wallClock;
  private final long startNanos;

  /** Read once, so that a wall clock which jumps back later cannot make keys look old. */
  private long startMillis;

  KeyMaker(Context context) {
    this.context = context;
    this.wallClock = new PassWallClock(context.loop());
    this.startNanos = context.nanoTime();
    this.startMillis = context.loop().wallMillis();
  }

  String next() {
    // The wall clock may have been behind at the start. An early key costs lookups; an old one
    // fails.
    long millis = Math.max(nowMillis(), wallClock.millis());
    long high = millis << 16 | 0x7000 | context.random().nextInt(0x1000);
    long low = Long.MIN_VALUE | context.random().nextLong() >>> 2;
    return new UUID(high, low).toString();
  }

  /** A shard has refused one of our keys as too old, and has said what time it has. */
  void catchUpWith(long shardMillis) {
    if (shardMillis > nowMillis() && shardMillis <= LATEST_CREDIBLE_MILLIS) {
      startMillis += shardMillis - nowMillis();
    }
  }

  private long nowMillis() {
    return startMillis + NANOSECONDS.toMillis(context.loop().passNanos() - startNanos);
  }
}
