package io.tenure.edge.rooms;

import io.tenure.flow.OverloadDetector;
import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntSupplier;

/**
 * Backpressure on what a big room's sockets send.
 *
 * <p>A loop reads every socket that has something before it does anything else. When thousands send
 * at once that takes seconds, even if all their calls are refused. So if one room has very many
 * reads while its lane is late, all its sockets are left unread, and then resumed a batch at a
 * time. What a socket has sent meanwhile costs one read.
 */
final class CrowdThrottle {
  private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final int SMALLEST_BATCH = 256;

  /** A room with no more seats than this is never throttled. */
  static final int LARGEST_SMALL_ROOM = 2 * SMALLEST_BATCH;

  /** No socket waits for more than so many intervals. */
  private static final int MOST_BATCHES = 64;

  private final Loop loop;
  private final Collection<RoomMember> seats;
  private final IntSupplier laneLateness;

  /** The one that has waited longest comes first. */
  private final SequencedSet<RoomMember> paused = new LinkedHashSet<>();

  private int readsInInterval;
  private boolean hasPausedInInterval;
  private boolean isScheduled;

  /** The seats are a live view. */
  CrowdThrottle(Loop loop, Collection<RoomMember> seats, IntSupplier laneLateness) {
    this.loop = loop;
    this.seats = seats;
    this.laneLateness = laneLateness;
  }

  void countRead() {
    int mostReads = 2 * batchSize();
    if (seats.size() <= mostReads) {
      return;
    }
    schedule();
    if (++readsInInterval > mostReads
        && !hasPausedInInterval
        && laneLateness.getAsInt() > OverloadDetector.ON_TARGET) {
      hasPausedInInterval = true;
      for (RoomMember seat : seats) {
        if (paused.add(seat)) {
          seat.subscriber.pauseInput(true);
        }
      }
    }
  }

  void remove(RoomMember seat) {
    if (paused.remove(seat)) {
      seat.subscriber.pauseInput(false);
    }
  }

  private int batchSize() {
    return Math.max(SMALLEST_BATCH, Math.ceilDiv(seats.size(), MOST_BATCHES));
  }

  private void schedule() {
    if (!isScheduled) {
      isScheduled = true;
      loop.after(INTERVAL_NANOS, this::beginInterval);
    }
  }

  private void beginInterval() {
    isScheduled = false;
    readsInInterval = 0;
    hasPausedInInterval = false;
    for (int left = batchSize(); left > 0 && !paused.isEmpty(); left--) {
      paused.removeFirst().subscriber.pauseInput(false);
    }
    if (!paused.isEmpty()) {
      schedule();
    }
  }
}
