package io.tenure.net;

import io.netty.channel.EventLoop;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Relayed;
import io.tenure.wire.TunnelSegment;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The {@link Tunnel}s that end at this node. For the links' thread only. */
final class Tunnels {
  /** Far more than a node has peers. It only keeps a faulty relay from filling the heap. */
  private static final int MOST_OPEN = 16_384;

  private final Transport transport;
  private final EventLoop loop;
  private final Map<Tunnel.Key, Tunnel> open = new HashMap<>();
  private final SecureRandom random = new SecureRandom();

  Tunnels(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  /**
   * The result comes once the peer has said hello through the tunnel, or the attempt has failed.
   */
  CompletableFuture<NodeInfo> open(Link link, String relay) {
    var met = new CompletableFuture<NodeInfo>();
    Link leg = transport.linkTo(relay, link.trafficClass);
    var key = new Tunnel.Key(leg, link.peer, random.nextLong());
    var tunnel = new Tunnel(key, /* isOpenedByPeer= */ false);
    tunnel.attr(TrafficClass.DIALLED_FOR).set(link.trafficClass);
    start(tunnel, met);
    return met;
  }

  void receive(Link leg, String peer, TunnelSegment segment) {
    var key = new Tunnel.Key(leg, peer, segment.getTunnel());
    Tunnel tunnel = open.get(key);
    if (tunnel == null && segment.getOpens() && open.size() < MOST_OPEN) {
      tunnel = new Tunnel(key, /* isOpenedByPeer= */ true);
      start(tunnel, null);
    }
    if (tunnel != null) {
      tunnel.receive(segment);
    } else if (!segment.getCloses()) {
      var refusal = TunnelSegment.newBuilder().setTunnel(key.number()).setCloses(true);
      leg.relay(Relayed.newBuilder().setTo(peer).setSegment(refusal).build());
    }
  }

  /** The link to a relay has dropped segments, so the tunnels on it need not wait to find a gap. */
  void closeAllOn(Link leg) {
    open.values().stream().filter(it -> it.key.leg().equals(leg)).toList().forEach(Tunnel::close);
  }

  private void start(Tunnel tunnel, CompletableFuture<NodeInfo> met) {
    open.put(tunnel.key, tunnel);
    transport.tally.tunnels.incrementAndGet();
    tunnel
        .closeFuture()
        .addListener(
            _ -> {
              open.remove(tunnel.key);
              transport.tally.tunnels.decrementAndGet();
            });
    tunnel.config().setWriteBufferWaterMark(Transport.BUFFER);
    tunnel.pipeline().addLast(transport.pipeline(met));
    tunnel.start(loop);
  }
}
