package io.tenure.edge.admission;

import io.tenure.edge.Client;
import io.tenure.flow.Pressure;
import java.time.Duration;

/**
 * Lets calls in to something crowded as fast as its answers come back: a little faster while its
 * queue is shorter than it aims for, and slower while it is longer. So it needs no idea of the
 * capacity, the distance or the number of other edges, and what is shed never leaves the edge.
 */
final class Throttle {
  private static final long LINGER_NANOS = Duration.ofSeconds(1).toNanos();

  /** Without it, calls that are never answered would shut the throttle for good. */
  private static final double TRICKLE_PER_TICK = 0.2;

  /** The calls that were let in on credit have been refused or lost, and will repay nothing. */
  private static final long WRITE_OFF_NANOS = Duration.ofMillis(500).toNanos();

  private static final int LEAST_BURST = 16;

  private final FairShares shares;
  private double tokens;
  private long neededNanos;
  private long answeredNanos;
  private boolean mayWriteOff;

  Throttle(long nowNanos) {
    shares = new FairShares(nowNanos);
    neededNanos = nowNanos;
  }

  /** A modest client may borrow against the answers to come, and the greedy then pay that back. */
  boolean hasRoomFor(Client client, long nowNanos) {
    boolean hasRoom = tokens >= (shares.asksModestly(client, nowNanos) ? -burst() : 1);
    neededNanos = hasRoom ? neededNanos : nowNanos;
    return hasRoom;
  }

  void admitted() {
    tokens--;
  }

  void refund(int calls) {
    tokens = Math.min(burst(), tokens + calls);
  }

  void answered(int percent, boolean wasServed, long nowNanos) {
    answeredNanos = nowNanos;
    mayWriteOff = true;
    if (percent > 0) {
      neededNanos = nowNanos;
    }
    if (wasServed) {
      shares.served();
      tokens += Math.clamp(1.5 - 0.5 * percent / Pressure.FULL, 0.1, 1.3);
      // Without pressure they pile up, so that soon nothing is refused.
      tokens = percent > 0 ? Math.min(burst(), tokens) : tokens;
    }
  }

  /** Returns false once it is no longer needed. */
  boolean tick(long nowNanos) {
    if (mayWriteOff && nowNanos - answeredNanos > WRITE_OFF_NANOS) {
      mayWriteOff = false;
      tokens = Math.max(0, tokens);
    }
    tokens += tokens < burst() ? TRICKLE_PER_TICK : 0;
    shares.tick(nowNanos);
    return nowNanos - neededNanos < LINGER_NANOS;
  }

  private double burst() {
    return Math.max(LEAST_BURST, shares.servedPerSecond() / 4.0);
  }
}
