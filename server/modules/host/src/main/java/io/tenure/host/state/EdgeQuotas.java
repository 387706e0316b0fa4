package io.tenure.host.state;

import io.tenure.wire.Address;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the memory that each edge has this host hold for its subscriptions, and for the sockets
 * that it reports on them. An edge that has been broken into can make up any number of both. A
 * gateway can do so in any site's name, so what it carries counts for it too. It may hold twice as
 * much, so that no one site can use up its share. Any thread may use this.
 */
public final class EdgeQuotas {
  private final long bytesPerEdge;
  private final Map<String, Long> heldBytes = new ConcurrentHashMap<>();

  EdgeQuotas(long bytesPerEdge) {
    this.bytesPerEdge = bytesPerEdge;
  }

  public boolean hasRoomFor(Address edge, long bytes) {
    return heldBytes.getOrDefault(edge.node(), 0L) + bytes <= bytesPerEdge
        && heldBytes.getOrDefault(edge.gateway(), 0L) + bytes <= 2 * bytesPerEdge;
  }

  /** A negative number gives bytes back. */
  public void charge(Address edge, long changeBytes) {
    charge(edge.node(), changeBytes);
    if (!edge.isDirect()) {
      charge(edge.gateway(), changeBytes);
    }
  }

  private void charge(String edge, long changeBytes) {
    heldBytes.compute(
        edge,
        (_, before) -> {
          long after = (before == null ? 0 : before) + changeBytes;
          return after == 0 ? null : after;
        });
  }
}
