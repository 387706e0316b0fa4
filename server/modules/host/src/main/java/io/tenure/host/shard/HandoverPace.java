package io.tenure.host.shard;

import io.tenure.flow.Window;
import java.time.Duration;

/**
 * Limits how fast a tenancy moves load to one other host. Load is counted in calls a second.
 *
 * <p>A host that has just started serves a small part of what it will once its code is compiled,
 * and only real calls compile it. So the pace starts low, rises while the receiver keeps up, and
 * falls while it does not. An object that has more calls than a second's allowance stays until the
 * pace has risen that far.
 *
 * <p>It falls only soon after a move. A receiver that is often behind for reasons of its own would
 * otherwise keep it low, and a busy object would never go.
 */
final class HandoverPace {
  private static final long LEAST_LOAD_PER_SECOND = 50;

  /** More than any one object is called, so that every object goes in the end. */
  private static final long MOST_LOAD_PER_SECOND = 1_000_000;

  // What a receiver's word counts as. The pace doubles in two seconds, and halves in one.
  private static final double KEEPS_UP = Math.sqrt(0.5);
  private static final double IS_BEHIND = 2;

  /** By then a receiver has said whether a move was too much for it. */
  private static final long BLAME_NANOS = Duration.ofSeconds(5).toNanos();

  /** A pause of this host says nothing about the receiver. */
  private static final long LONGEST_STEP_NANOS = Duration.ofMillis(500).toNanos();

  private final Window pace = new Window(LEAST_LOAD_PER_SECOND, MOST_LOAD_PER_SECOND);
  private double allowance = LEAST_LOAD_PER_SECOND;
  private long tickedNanos;
  private long movedNanos;

  HandoverPace(long nowNanos) {
    tickedNanos = nowNanos;
    movedNanos = nowNanos - BLAME_NANOS;
  }

  void tick(boolean receiverKeepsUp, long nowNanos) {
    double seconds = Math.min(nowNanos - tickedNanos, LONGEST_STEP_NANOS) / 1e9;
    tickedNanos = nowNanos;
    if (receiverKeepsUp || nowNanos - movedNanos < BLAME_NANOS) {
      pace.steer(receiverKeepsUp ? KEEPS_UP : IS_BEHIND, seconds);
    }
    allowance = receiverKeepsUp ? Math.min(allowance + pace.size() * seconds, pace.size()) : 0;
  }

  /** Whether an object with so many calls may go now. If so, it is counted as gone. */
  boolean tryMove(double callsPerSecond) {
    boolean fits = callsPerSecond <= allowance;
    allowance -= fits ? callsPerSecond : 0;
    movedNanos = fits ? tickedNanos : movedNanos;
    return fits;
  }
}
