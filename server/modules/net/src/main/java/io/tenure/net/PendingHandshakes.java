package io.tenure.net;

import static java.util.Comparator.comparingInt;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the connections whose peers have not shown a certificate yet. Anybody can open those, and
 * each holds a TLS engine and its buffers. Beyond the bound, the oldest of the address that has the
 * most is closed, so that a flood from one place keeps no other out. For the links' thread only.
 */
final class PendingHandshakes {
  private static final int BYTES_EACH = 128 << 10;

  /** As many as fit into an eighth of the heap. A large cluster's nodes may all dial at once. */
  static final int MOST = (int) Math.max(1024, Runtime.getRuntime().maxMemory() / 8 / BYTES_EACH);

  private final int most;
  private final Map<Channel, Object> origins = new HashMap<>();
  private final Map<Object, SequencedSet<Channel>> byOrigin = new LinkedHashMap<>();

  PendingHandshakes(int most) {
    this.most = most;
  }

  void add(Channel channel) {
    if (origins.size() == most) {
      Channel oldest =
          Collections.max(byOrigin.values(), comparingInt(SequencedSet::size)).getFirst();
      remove(oldest);
      oldest.close();
    }
    Object origin =
        channel.remoteAddress() instanceof InetSocketAddress inet
            ? inet.getAddress()
            : String.valueOf(channel.remoteAddress());
    origins.put(channel, origin);
    byOrigin.computeIfAbsent(origin, _ -> new LinkedHashSet<>()).add(channel);
    channel.closeFuture().addListener(_ -> remove(channel));
  }

  void remove(Channel channel) {
    Object origin = origins.remove(channel);
    if (origin != null) {
      byOrigin.get(origin).remove(channel);
      byOrigin.computeIfPresent(origin, (_, left) -> left.isEmpty() ? null : left);
    }
  }
}
