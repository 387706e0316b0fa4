package io.tenure.store.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.loop.Loop;
import io.tenure.wire.KeyClock;
import java.time.Duration;
import java.util.Optional;

/**
 * Moves a shard's key clock along with the wall clock, in small steps, each no longer than the
 * monotonic time since the last. Time that it has missed is never made up, so whatever wall clocks
 * do, no result is dropped before its window has passed.
 */
final class KeyClockKeeper {
  private static final int STEPS_PER_WINDOW = 120;
  private static final long MIN_STEP_MILLIS = 250;
  private static final long PROPOSE_AGAIN_NANOS = MILLISECONDS.toNanos(MIN_STEP_MILLIS);

  private final Loop loop;
  private final long windowMillis;
  private long observedMillis;
  private long observedNanos;
  private long proposedMillis;
  private long proposedNanos;

  KeyClockKeeper(Loop loop, Duration window) {
    this.loop = loop;
    this.windowMillis = window.toMillis();
    this.proposedNanos = loop.nanoTime() - PROPOSE_AGAIN_NANOS;
  }

  /** The most that the clock moves at once, and so the most that its next reading can be ahead. */
  static long longestStepMillis(long windowMillis) {
    return 4 * stepMillis(windowMillis);
  }

  private static long stepMillis(long windowMillis) {
    return Math.max(MIN_STEP_MILLIS, windowMillis / STEPS_PER_WINDOW);
  }

  /** To be called at the start, and after every entry. */
  void observe(KeyClock clock) {
    if (clock.getNowMillis() != observedMillis) {
      observedMillis = clock.getNowMillis();
      // Counting from our own proposal, the clock does not lose a round trip at every step.
      observedNanos = observedMillis == proposedMillis ? proposedNanos : loop.nanoTime();
    }
  }

  /** The step that the leader should propose now, if one is due. */
  Optional<KeyClock> due(KeyClock clock) {
    long elapsedMillis = NANOSECONDS.toMillis(loop.nanoTime() - observedNanos);
    long furthestMillis = observedMillis + Math.min(elapsedMillis, longestStepMillis(windowMillis));
    long nowMillis =
        observedMillis == 0 ? loop.wallMillis() : Math.min(loop.wallMillis(), furthestMillis);
    boolean isDue =
        nowMillis >= observedMillis + stepMillis(windowMillis)
            || (nowMillis < observedMillis - windowMillis / 2 && !KeyRecords.hasForgotten(clock));
    if (!isDue || loop.nanoTime() - proposedNanos < PROPOSE_AGAIN_NANOS) {
      return Optional.empty();
    }
    proposedMillis = nowMillis;
    proposedNanos = loop.nanoTime();
    return Optional.of(
        KeyClock.newBuilder()
            .setNowMillis(nowMillis)
            .setHorizonMillis(Math.max(0, nowMillis - windowMillis))
            .build());
  }
}
