package io.tenure.schedules.check;

import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.net.Route;
import java.time.Duration;

/** A checkpoint on its way to a replica, and how long its link needs to carry it. */
final class CheckpointTransfer {
  private final Replica replica;
  private final long appliedBeforeNanos;
  private final Route route;
  private final long bytes;
  private long slowestBytesPerSecond;
  private long lastSeenNanos;

  CheckpointTransfer(Replica replica, Route route, long bytes) {
    this.replica = replica;
    this.appliedBeforeNanos = replica.appliedSentNanos;
    this.route = route;
    this.bytes = bytes;
    this.slowestBytesPerSecond = route.bytesPerSecond();
    this.lastSeenNanos = Clock.nowNanos();
  }

  /** Call this several times a second. The transfer is over once the replica applies an entry. */
  void watch() {
    if (replica.appliedSentNanos == appliedBeforeNanos) {
      slowestBytesPerSecond = Math.min(slowestBytesPerSecond, route.bytesPerSecond());
      lastSeenNanos = Clock.nowNanos();
    }
  }

  /** Zero if it had arrived by this moment, since it then explains no later wait. */
  Duration timeNeededAfter(long nanos) {
    return lastSeenNanos < nanos
        ? Duration.ZERO
        : Duration.ofSeconds(bytes).dividedBy(slowestBytesPerSecond);
  }
}
