package io.tenure.raft.jraft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the unanswered bytes to each peer, over all groups. JRaft bounds only the number of
 * messages, so a few groups catching up at once would overrun the link. Any thread may use it.
 */
public final class SendWindow {
  private static final long MOST_BYTES = 16 << 20;

  /** Below this a group may always send, so that another's catching up does not stall it. */
  private static final long RESERVED_PER_GROUP_BYTES = 1 << 20;

  private record Lane(String peer, int group) {}

  private final Map<String, Long> byPeer = new ConcurrentHashMap<>();
  private final Map<Lane, Long> byLane = new ConcurrentHashMap<>();

  boolean hasRoom(String peer, int group) {
    return byPeer.getOrDefault(peer, 0L) < MOST_BYTES
        || byLane.getOrDefault(new Lane(peer, group), 0L) < RESERVED_PER_GROUP_BYTES;
  }

  /** Negative when a call has ended. */
  void add(String peer, int group, long bytes) {
    byPeer.merge(peer, bytes, Long::sum);
    byLane.merge(new Lane(peer, group), bytes, Long::sum);
  }
}
