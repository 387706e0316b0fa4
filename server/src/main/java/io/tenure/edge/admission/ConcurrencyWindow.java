package io.tenure.edge.admission;

import io.tenure.edge.Client;
import java.time.Duration;

/**
 * How many calls a lane keeps open while a flood lasts. What it has not yet read it cannot refuse,
 * so it takes on less while it is behind with its reading, and more while it is not.
 *
 * <p>When calls take longer, fewer get in by that alone. So the size can move slowly, and a lag
 * that jumps about from one pass to the next does not shake it: in a second it at most doubles, or
 * halves.
 */
final class ConcurrencyWindow {
  /** So few calls are not the cause of any delay, and refusing more would be no cure. */
  static final int LEAST_SIZE = 100;

  private static final double ROOM_FOR_THE_MODEST = 1.5;
  private static final long LINGER_NANOS = Duration.ofSeconds(1).toNanos();

  private final FairShares shares;
  private double size;
  private long tickedNanos;
  private long neededNanos;

  ConcurrencyWindow(int size, long nowNanos) {
    this.shares = new FairShares(nowNanos);
    this.size = size;
    this.tickedNanos = nowNanos;
    this.neededNanos = nowNanos;
  }

  boolean hasRoomFor(Client client, int callsOpen, long nowNanos) {
    double room = shares.asksModestly(client, nowNanos) ? ROOM_FOR_THE_MODEST * size : size;
    neededNanos = callsOpen < room ? neededNanos : nowNanos;
    return callsOpen < room;
  }

  void served() {
    shares.served();
  }

  /** Returns false once it is no longer needed. */
  boolean tick(double lagOverAim, long nowNanos) {
    double doublingsPerSecond = Math.max(-1, 1 - lagOverAim);
    double seconds = (nowNanos - tickedNanos) / 1e9;
    size = Math.max(LEAST_SIZE, size * Math.pow(2, doublingsPerSecond * seconds));
    tickedNanos = nowNanos;
    shares.tick(nowNanos);
    return nowNanos - neededNanos < LINGER_NANOS;
  }
}
