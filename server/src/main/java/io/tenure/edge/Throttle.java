package io.tenure.edge;

import io.tenure.load.Pressure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets calls in to something crowded as fast as its answers come back: a little faster while its
 * queue is shorter than it aims for, and slower while it is longer. So it needs no idea of the
 * capacity, the distance or the number of other edges, and what is shed never leaves the edge.
 */
final class Throttle {
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  /** Without it, calls that are never answered would shut the throttle for good. */
  private static final double TRICKLE_PER_TICK = 0.2;

  private static final int LEAST_BURST = 16;

  private final Map<Client, Integer> callsByClient = new HashMap<>();
  private double tokens;
  private long pressedNanos;
  private long windowStartNanos;
  private int answers;
  private double burst = LEAST_BURST;
  private int modestCalls = 2;

  Throttle(long nowNanos) {
    pressedNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  /** A modest client may borrow against the answers to come, and the greedy then pay that back. */
  boolean hasRoomFor(Client client, long nowNanos) {
    boolean isModest =
        callsByClient.merge(client, 1, Integer::sum) <= modestCalls && !client.isPushy(nowNanos);
    return tokens >= (isModest ? -burst : 1);
  }

  void admitted() {
    tokens--;
  }

  void refund(int calls) {
    tokens = Math.min(burst, tokens + calls);
  }

  void answered(int percent, boolean wasServed, long nowNanos) {
    if (percent > 0) {
      pressedNanos = nowNanos;
    }
    if (wasServed) {
      answers++;
      double earned = Math.clamp(1.5 - 0.5 * percent / Pressure.FULL, 0.1, 1.3);
      tokens = Math.min(burst, tokens + earned);
    }
  }

  /** Returns false once it is no longer needed. */
  boolean tick(long nowNanos) {
    tokens = Math.min(burst, tokens + TRICKLE_PER_TICK);
    burst = Math.max(burst, answers / 4.0);
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      burst = Math.max(LEAST_BURST, answers / 4.0);
      modestCalls = Math.max(2, answers / Math.max(1, callsByClient.size()));
      callsByClient.clear();
      answers = 0;
      windowStartNanos = nowNanos;
    }
    return nowNanos - pressedNanos < WINDOW_NANOS;
  }
}
