package io.tenure.host.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the memory that each edge has this host hold for its subscriptions, and for the sockets
 * that it reports on them. An edge that has been broken into can make up any number of both. Any
 * thread may use it.
 */
public final class EdgeQuotas {
  private final long bytesPerEdge;
  private final Map<String, Long> heldBytes = new ConcurrentHashMap<>();

  EdgeQuotas(long bytesPerEdge) {
    this.bytesPerEdge = bytesPerEdge;
  }

  public boolean hasRoomFor(String edge, long bytes) {
    return heldBytes.getOrDefault(edge, 0L) + bytes <= bytesPerEdge;
  }

  /** A negative number gives bytes back. */
  public void charge(String edge, long changeBytes) {
    heldBytes.compute(
        edge,
        (_, before) -> {
          long after = (before == null ? 0 : before) + changeBytes;
          return after == 0 ? null : after;
        });
  }
}
