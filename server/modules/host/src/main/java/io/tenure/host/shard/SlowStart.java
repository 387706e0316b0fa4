package io.tenure.host.shard;

import io.tenure.runtime.Turns;
import java.time.Duration;

/**
 * Limits how many of a shard's objects may wait for a host whose code is still cold.
 *
 * <p>A loop's first turns take ten times as long as later ones, and no rehearsal can spare that,
 * since it is mostly the application's code. So the limit grows with the turns that the loop has
 * run. Beyond it the host declines, and a warmer one takes the object. If none is left, this one
 * has to take it after all. See journal/cold-hosts.md.
 */
final class SlowStart {
  static final int FIRST_OBJECTS = 8;
  static final int TURNS_PER_FURTHER_OBJECT = 10;

  /** A host that declines gives up its shares, and should not ask for them again at once. */
  private static final long REST_NANOS = Duration.ofSeconds(2).toNanos();

  private final Turns turns;
  private long exceededNanos;

  SlowStart(Turns turns, long nowNanos) {
    this.turns = turns;
    this.exceededNanos = nowNanos - REST_NANOS;
  }

  /** Takes the number of objects that have calls waiting just now. */
  boolean isExceeded(int waitingObjects, long nowNanos) {
    if (waitingObjects >= FIRST_OBJECTS + turns.finishedTurns() / TURNS_PER_FURTHER_OBJECT) {
      exceededNanos = nowNanos;
    }
    return nowNanos - exceededNanos < REST_NANOS;
  }
}
