package io.tenure.net;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds each peer's connections, and the buffers in which they keep frames that have not fully
 * arrived. Beyond a bound a connection is closed, which its users see as a lost link. For the
 * links' thread only.
 */
final class PeerQuotas {
  /** A peer needs two for each class of traffic, and a few more while its route changes. */
  static final int MOST_CONNECTIONS = 128;

  static final long MOST_BYTES_EACH = 3L * Frame.MAX_BODY_BYTES;

  /** A connection that holds no more is never closed for what others hold. */
  private static final int SMALL_BYTES = 512 << 10;

  /** The buffers are outside the heap, where the JVM allows as much as the heap may have. */
  private final long mostBytes = Math.max(MOST_BYTES_EACH, Runtime.getRuntime().maxMemory() / 2);

  /** By peer, what each connection holds, the oldest first. */
  private final Map<String, SequencedMap<Channel, Integer>> peers = new HashMap<>();

  private long allBytes;

  void add(String peer, Channel channel) {
    SequencedMap<Channel, Integer> own = peers.computeIfAbsent(peer, _ -> new LinkedHashMap<>());
    own.put(channel, 0);
    channel.closeFuture().addListener(_ -> remove(peer, channel));
    if (own.size() > MOST_CONNECTIONS) {
      close(peer, own.firstEntry().getKey());
    }
  }

  /** Notes the size of the connection's buffer, and closes it if that has grown too much. */
  void hold(String peer, Channel channel, int bytes) {
    SequencedMap<Channel, Integer> own = peers.get(peer);
    Integer before = own == null ? null : own.replace(channel, bytes);
    if (before == null) {
      return;
    }
    allBytes += bytes - before;
    if (bytes > Math.max(before, SMALL_BYTES)
        && (allBytes > mostBytes
            || own.values().stream().mapToLong(Integer::longValue).sum() > MOST_BYTES_EACH)) {
      close(peer, channel);
    }
  }

  private void close(String peer, Channel channel) {
    remove(peer, channel);
    abort(channel);
  }

  /** Closes past TLS, which would go on reading while it waits to say goodbye. */
  static void abort(Channel channel) {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  private void remove(String peer, Channel channel) {
    SequencedMap<Channel, Integer> own = peers.get(peer);
    if (own != null && own.containsKey(channel)) {
      allBytes -= own.remove(channel);
      if (own.isEmpty()) {
        peers.remove(peer);
      }
    }
  }
}
