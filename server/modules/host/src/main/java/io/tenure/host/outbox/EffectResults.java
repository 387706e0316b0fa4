package io.tenure.host.outbox;

import io.tenure.flow.Limiter;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.runtime.Outcome;

/**
 * Counts the results of one object's effects, from when an effect ends until its hook has run.
 *
 * <p>An object starts no effect while it holds many of them. Results of an earlier stage do not
 * count, because their hooks may be waiting for the room that the later stage will make in the
 * outbox.
 *
 * <p>Nobody knows a result's size beforehand, so the host's budget can still run out. A result that
 * does not fit is then dropped, and its effect runs again later, as it would after a failover.
 */
final class EffectResults {
  private static final long MOST_BYTES_TO_START = 8 << 20;

  private final Limiter host;
  private final long[] bytesByStage = new long[OutboxAllowance.LAST_STAGE + 1];
  private long bytes;

  EffectResults(Limiter host) {
    this.host = host;
  }

  /** While the host is short of room, an object runs its effects one by one. */
  boolean allowsStart(int stage, boolean othersAreRunning) {
    long fromStageOn = 0;
    for (int later = stage; later < bytesByStage.length; later++) {
      fromStageOn += bytesByStage[later];
    }
    return hostHasRoomFor(Integer.MAX_VALUE)
        ? fromStageOn < MOST_BYTES_TO_START
        : fromStageOn == 0 && !othersAreRunning;
  }

  boolean hostHasRoomFor(int resultBytes) {
    return host.hasRoomFor(resultBytes);
  }

  /** A hook that keeps failing must not keep the room from other objects. */
  boolean isWorthDropping(int resultBytes) {
    return resultBytes > Limiter.SMALL_BYTES && !hostHasRoomFor(resultBytes);
  }

  /** Takes room until the result has reached the loop. It runs on the effect's thread. */
  boolean tryReserve(int resultBytes) {
    return host.tryAcquire(resultBytes);
  }

  void endReservation(int resultBytes) {
    host.release(resultBytes);
  }

  void add(int stage, int changeBytes) {
    bytesByStage[stage] += changeBytes;
    bytes += changeBytes;
    host.addBytes(changeBytes);
  }

  /** The activation has ended. */
  void close() {
    host.addBytes(-bytes);
  }

  static int bytesOf(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Returned(var json) -> json.size();
      case Outcome.Rejected rejected -> rejected.data().length();
      case null, default -> 0;
    };
  }
}
