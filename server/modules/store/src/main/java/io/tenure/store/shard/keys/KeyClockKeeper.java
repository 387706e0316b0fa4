package io.tenure.store.shard.keys;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.loop.Loop;
import io.tenure.wire.KeyClock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides when a shard's leader moves the key clock, by which idempotency keys expire and
 * quarantines end. The clock follows the wall clock in small steps, each no longer than the
 * monotonic time since the last. Time that it has missed is never made up, so whatever wall clocks
 * do, no result is dropped before its window has passed.
 *
 * <p>"The wall clock" is what most of the group's replicas agree on, so that one wrong clock
 * neither starts a shard in the future nor sets it back.
 *
 * <p>The window is a setting of each store, and the leader's is the one in force. A leader whose
 * window differs from the one in the log says so at once, with a step of its own.
 */
public final class KeyClockKeeper {
  private static final int STEPS_PER_WINDOW = 120;
  private static final long MIN_STEP_MILLIS = 250;

  /** Quarantines are timed by this clock too, so a long window must not make it coarse. */
  private static final long MAX_STEP_MILLIS = 30_000;

  private static final long PROPOSE_AGAIN_NANOS = MILLISECONDS.toNanos(MIN_STEP_MILLIS);

  private final Loop loop;
  private final long windowMillis;
  private long observedMillis;
  private long observedNanos;
  private long proposedMillis;
  private long proposedNanos;

  public KeyClockKeeper(Loop loop, Duration window) {
    this.loop = loop;
    this.windowMillis = window.toMillis();
    this.proposedNanos = loop.nanoTime() - PROPOSE_AGAIN_NANOS;
  }

  /** The window that is in force in the log. */
  static long windowMillis(KeyClock clock) {
    return clock.getWindowMillis() != 0
        ? clock.getWindowMillis()
        : clock.getNowMillis() - clock.getHorizonMillis();
  }

  /** The most that the clock's next reading can be, whichever leader takes that step. */
  public static long latestNextMillis(KeyClock clock) {
    return clock.getNowMillis() + 4 * stepMillis(windowMillis(clock));
  }

  private static long stepMillis(long windowMillis) {
    return Math.clamp(windowMillis / STEPS_PER_WINDOW, MIN_STEP_MILLIS, MAX_STEP_MILLIS);
  }

  /** To be called at the start, and after every entry. */
  public void observe(KeyClock clock) {
    if (clock.getNowMillis() != observedMillis) {
      observedMillis = clock.getNowMillis();
      // Counting from our own proposal, the clock does not lose a round trip at every step.
      observedNanos = observedMillis == proposedMillis ? proposedNanos : loop.nanoTime();
    }
  }

  /**
   * The step that the leader should propose now, if one is due.
   *
   * @param peersWallMillis the wall clocks of the other replicas, as far as they are known
   */
  public Optional<KeyClock> due(KeyRecords keys, List<Long> peersWallMillis) {
    KeyClock clock = keys.clock();
    List<Long> wallMillis =
        Stream.concat(Stream.of(loop.wallMillis()), peersWallMillis.stream()).sorted().toList();
    long atLeastMillis = wallMillis.get((wallMillis.size() - 1) / 2);
    long atMostMillis = wallMillis.get(wallMillis.size() / 2);
    long elapsedMillis = NANOSECONDS.toMillis(loop.nanoTime() - observedNanos);
    long furthestMillis = Math.min(observedMillis + elapsedMillis, latestNextMillis(clock));
    boolean isConfirmed = wallMillis.size() > 1 && keys.tracksDroppedKeys();
    boolean goesBack =
        wallMillis.getLast() < observedMillis - windowMillis / 2
            && (isConfirmed || !KeyRecords.hasForgotten(clock));
    long nowMillis = observedMillis == 0 ? atLeastMillis : Math.min(atMostMillis, furthestMillis);
    if (!goesBack) {
      nowMillis = Math.max(nowMillis, observedMillis);
    }
    boolean isDue =
        goesBack
            || nowMillis >= observedMillis + stepMillis(windowMillis)
            || clock.getWindowMillis() != windowMillis;
    if (!isDue || loop.nanoTime() - proposedNanos < PROPOSE_AGAIN_NANOS) {
      return Optional.empty();
    }
    proposedMillis = nowMillis;
    proposedNanos = loop.nanoTime();
    return Optional.of(
        KeyClock.newBuilder()
            .setNowMillis(nowMillis)
            .setHorizonMillis(Math.max(0, nowMillis - windowMillis))
            .setWindowMillis(windowMillis)
            .setStaleBeforeMillis(isConfirmed ? Math.max(0, atLeastMillis - windowMillis) : 0)
            .build());
  }
}
