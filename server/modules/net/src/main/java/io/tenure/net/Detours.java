package io.tenure.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.tenure.net.detour.RelayChoice;
import io.tenure.net.detour.RetrySchedule;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Relayed;
import io.tenure.wire.RouteProbe;
import java.util.ArrayList;
import java.util.List;

/**
 * Routes round partial partitions: carries a link through a third node, the relay, while its two
 * ends cannot reach each other. No role knows of this. A detour looks like a link that was lost and
 * has come back.
 *
 * <ol>
 *   <li>A link whose peer does not answer asks for a detour. Small probes then go to the peer
 *       through a few relays. If the peer is dead nothing more happens, so no failover waits.
 *   <li>If a probe is answered while the link is still silent, a {@link Tunnel} is opened through
 *       that relay, and becomes the link's connection.
 *   <li>The end that opened it keeps dialling the peer directly. When that works, the link moves
 *       back without losing or reordering a message.
 * </ol>
 *
 * <p>A detour has one relay. What a node passes on for others never takes a detour itself, nor
 * makes the node look for one, so there are no loops, and a search cannot spread through the
 * cluster. For the links' thread only.
 */
final class Detours {
  private static final long TICK_MILLIS = 100;

  /**
   * A peer that wakes from a pause answers the probes and the direct question together. This lets
   * the direct answer win.
   */
  private static final long GRACE_MILLIS = 100;

  final Tunnels tunnels;

  private final Transport transport;
  private final EventLoop loop;
  private final RetrySchedule<String> searches = new RetrySchedule<>(System.nanoTime());
  private final RetrySchedule<Link> returns = new RetrySchedule<>(System.nanoTime());
  private volatile boolean isForbidden;
  private boolean isTicking;

  Detours(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
    this.tunnels = new Tunnels(transport, loop);
  }

  void forbid() {
    isForbidden = true;
  }

  boolean isForbidden() {
    return isForbidden;
  }

  /** Searches for a relay for as long as any link to the peer needs one. */
  void seek(String peer) {
    if (!isForbidden) {
      searches.add(peer, System.nanoTime());
      keepTicking();
    }
  }

  /** The message came on a direct connection of this link. */
  void receive(Link link, Relayed message) {
    if (isForbidden) {
      return;
    }
    if (message.hasTo()) {
      passOn(link, message);
    } else if (message.hasSegment()) {
      tunnels.receive(link, message.getFrom(), message.getSegment());
    } else if (message.getProbe().getAnswer()) {
      loop.schedule(() -> openTunnels(message.getFrom(), link.peer), GRACE_MILLIS, MILLISECONDS);
    } else {
      // An answer that was larger than its question would let a peer fill other nodes' links.
      boolean isPadded = message.getProbe().getPadding().size() >= Padding.BYTES.size();
      link.relay(probe(message.getFrom(), /* isAnswer= */ true, isPadded));
    }
  }

  private void passOn(Link from, Relayed message) {
    if (transport.nodes().containsKey(message.getTo())
        && !message.getTo().equals(transport.self.getId())
        && transport
            .linkTo(message.getTo(), from.trafficClass)
            .relay(message.toBuilder().setFrom(from.peer).build())) {
      transport.tally.relayedBytes.addAndGet(message.getSerializedSize());
    }
  }

  private void openTunnels(String peer, String relay) {
    for (Link link : transport.linksTo(peer)) {
      if (link.connections.needsDetour()) {
        searches.succeeded();
        link.connections.dialler.openTunnel(relay).thenRun(() -> seekReturn(link));
      }
    }
  }

  private void seekReturn(Link link) {
    returns.add(link, System.nanoTime());
    keepTicking();
  }

  /** A link has dialled its way back from a detour, so others may be able to as well. */
  void returned() {
    returns.succeeded();
  }

  private void keepTicking() {
    if (!isTicking && !(searches.isEmpty() && returns.isEmpty())) {
      isTicking = true;
      loop.schedule(this::tick, TICK_MILLIS, MILLISECONDS);
    }
  }

  private void tick() {
    long nowNanos = System.nanoTime();
    isTicking = false;
    searches.takeDue(this::needsDetour, nowNanos).forEach(this::probeFor);
    returns
        .takeDue(link -> link.connections.hasOwnTunnel(), nowNanos)
        .forEach(due -> due.key().connections.dialler.dial());
    keepTicking();
  }

  private boolean needsDetour(String peer) {
    return transport.linksTo(peer).stream().anyMatch(link -> link.connections.needsDetour());
  }

  private void probeFor(RetrySchedule.Attempt<String> attempt) {
    String id = attempt.key();
    NodeInfo peer = transport.nodes().getOrDefault(id, NodeInfo.newBuilder().setId(id).build());
    for (String relay : RelayChoice.of(transport.self, peer, candidates(), attempt.number())) {
      transport.tally.routeProbes.incrementAndGet();
      Relayed question = probe(id, /* isAnswer= */ false, /* isPadded= */ true);
      transport.linkTo(relay, TrafficClass.GENERAL).relay(question);
    }
  }

  private List<RelayChoice.Candidate> candidates() {
    List<RelayChoice.Candidate> candidates = new ArrayList<>();
    for (NodeInfo node : transport.nodes().values()) {
      Link link = transport.existingLinkTo(node.getId(), TrafficClass.GENERAL);
      boolean isConnected = link != null && link.connections.isConnected();
      boolean isOutOfReach = link != null && !link.connections.mayCarryOthers();
      candidates.add(new RelayChoice.Candidate(node, isConnected, isOutOfReach));
    }
    return candidates;
  }

  private static Relayed probe(String to, boolean isAnswer, boolean isPadded) {
    var probe = RouteProbe.newBuilder().setAnswer(isAnswer);
    if (isPadded) {
      probe.setPadding(Padding.BYTES);
    }
    return Relayed.newBuilder().setTo(to).setProbe(probe).build();
  }
}
