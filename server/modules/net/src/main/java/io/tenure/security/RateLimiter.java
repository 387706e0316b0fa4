package io.tenure.security;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * A token bucket for each caller, which holds one second's worth of calls. A bucket is kept as one
 * number, the time at which it will be full again, so the edge's threads share it without a lock.
 */
public final class RateLimiter {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MOST_CALLERS = 200_000;

  private final long nanosPerCall;
  private final LongSupplier nanoTime;
  private final LoadingCache<Object, AtomicLong> fullAtNanos;

  public RateLimiter(int callsPerSecond, LongSupplier nanoTime) {
    this.nanosPerCall = SECOND_NANOS / callsPerSecond;
    this.nanoTime = nanoTime;
    this.fullAtNanos =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MOST_CALLERS)
            .build(_ -> new AtomicLong(nanoTime.getAsLong()));
  }

  /** A call that is refused takes nothing from the bucket. */
  public boolean tryAcquire(Object caller) {
    AtomicLong bucket = fullAtNanos.get(caller);
    long nowNanos = nanoTime.getAsLong();
    while (true) {
      long beforeNanos = bucket.get();
      long refillNanos = Math.max(0, beforeNanos - nowNanos) + nanosPerCall;
      if (refillNanos > SECOND_NANOS) {
        return false;
      }
      if (bucket.compareAndSet(beforeNanos, nowNanos + refillNanos)) {
        return true;
      }
    }
  }
}
