package io.tenure.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.loop.Loop;
import io.tenure.wire.KeyClock;
import java.time.Duration;
import java.util.Optional;

/**
 * Moves a shard's key clock along with the wall clock, but never by more than the monotonic time
 * that this replica has seen pass. So a wall clock that jumps ahead expires nothing early.
 */
final class KeyClockKeeper {
  private static final int STEPS_PER_WINDOW = 60;
  private static final long MIN_STEP_MILLIS = 500;

  private final Loop loop;
  private final long windowMillis;
  private final long stepMillis;
  private long observedMillis;
  private long anchorMillis;
  private long anchorNanos;
  private long nextProposalNanos;

  KeyClockKeeper(Loop loop, Duration window) {
    this.loop = loop;
    this.windowMillis = window.toMillis();
    this.stepMillis = Math.max(MIN_STEP_MILLIS, windowMillis / STEPS_PER_WINDOW);
    this.nextProposalNanos = loop.nanoTime();
  }

  /** To be called at the start, and whenever the clock has moved. */
  void observe(KeyClock clock) {
    // A clock that was set back must not leap forward again, over keys recorded meanwhile.
    boolean wentBack = clock.getNowMillis() < observedMillis;
    observedMillis = clock.getNowMillis();
    if (anchorMillis == 0 || wentBack || clock.getNowMillis() > furthestMillis()) {
      anchorMillis = clock.getNowMillis();
      anchorNanos = loop.nanoTime();
    }
  }

  /** The step that the leader should propose now, if one is due. */
  Optional<KeyClock> due(KeyClock clock) {
    long nowMillis =
        anchorMillis == 0 ? loop.wallMillis() : Math.min(loop.wallMillis(), furthestMillis());
    boolean isDue =
        nowMillis >= clock.getNowMillis() + stepMillis
            || (nowMillis <= clock.getNowMillis() - stepMillis && !KeyRecords.hasForgotten(clock));
    if (!isDue || loop.nanoTime() - nextProposalNanos < 0) {
      return Optional.empty();
    }
    nextProposalNanos = loop.nanoTime() + Duration.ofMillis(MIN_STEP_MILLIS).toNanos();
    return Optional.of(
        KeyClock.newBuilder()
            .setNowMillis(nowMillis)
            .setHorizonMillis(Math.max(0, nowMillis - windowMillis))
            .build());
  }

  private long furthestMillis() {
    return anchorMillis + NANOSECONDS.toMillis(loop.nanoTime() - anchorNanos);
  }
}
