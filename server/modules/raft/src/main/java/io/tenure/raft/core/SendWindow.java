package io.tenure.raft.core;

import io.tenure.flow.Window;
import io.tenure.raft.ReplicaId;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * The appends that are on their way to one peer. A leader sends no more than fit into a {@link
 * Window}, since on a slow link every other group's commits would wait behind them.
 *
 * <p>The window is steered by the time that an append spends queued on the link: its round trip,
 * less that of a heartbeat, which travels on a connection of its own, and less the time that the
 * follower says it took. So neither distance nor a slow disk is mistaken for congestion.
 */
final class SendWindow {
  private static final long LEAST_BYTES = 128 << 10;

  /** A replica mostly begins to lead in a failover, and this holds the claims of 10,000 objects. */
  private static final long FIRST_BYTES = 512 << 10;

  private static final long MOST_BYTES = 16 << 20;
  private static final double TARGET_QUEUEING_NANOS = Duration.ofMillis(100).toNanos();

  /** What a message costs on a link beyond its entries, roughly. */
  private static final int OVERHEAD_BYTES = 128;

  /** A round trip is believed at once if it is shorter, and slowly if it is longer. */
  private static final long MOST_RISE_NANOS = Duration.ofMillis(5).toNanos();

  private record Append(long firstIndex, long lastIndex, long dataBytes) {}

  private final ReplicaId peer;
  private final Peers peers;
  private final Window window = new Window(LEAST_BYTES, MOST_BYTES);
  private final ArrayDeque<Append> unanswered = new ArrayDeque<>();
  private long roundTripNanos = Long.MAX_VALUE / 2;

  SendWindow(ReplicaId peer, Peers peers) {
    this.peer = peer;
    this.peers = peers;
    window.openTo(FIRST_BYTES);
  }

  boolean hasRoom() {
    return window.hasRoom();
  }

  /**
   * @param dataBytes room that has been taken from {@link Peers}, and that this gives back
   */
  void sent(long firstIndex, long lastIndex, long dataBytes) {
    unanswered.add(new Append(firstIndex, lastIndex, dataBytes));
    window.sent(dataBytes + OVERHEAD_BYTES);
  }

  void heartbeatAnswered(long nanos) {
    roundTripNanos = Math.min(roundTripNanos + MOST_RISE_NANOS, nanos);
  }

  /**
   * @param travelNanos from sending until the reply, without the time at the follower
   */
  void acknowledged(long index, long travelNanos) {
    roundTripNanos = Math.min(roundTripNanos, travelNanos);
    while (!unanswered.isEmpty() && unanswered.getFirst().lastIndex <= index) {
      long bytes = unanswered.removeFirst().dataBytes;
      window.answered(
          bytes + OVERHEAD_BYTES, (travelNanos - roundTripNanos) / TARGET_QUEUEING_NANOS);
      peers.releaseRoom(peer, bytes);
    }
  }

  /** Gives up all that are unanswered. Returns the first entry of those, or else this index. */
  long giveUp(long nextIndex) {
    long firstIndex = unanswered.isEmpty() ? nextIndex : unanswered.getFirst().firstIndex;
    while (!unanswered.isEmpty()) {
      long bytes = unanswered.removeFirst().dataBytes;
      window.lost(bytes + OVERHEAD_BYTES);
      peers.releaseRoom(peer, bytes);
    }
    return firstIndex;
  }
}
