package io.tenure.edge.routing;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A lane's {@link Peer}s. A site may reach one host by several ways, and each is judged by itself.
 * One of them is <em>preferred</em>, and takes the new attempts. Whatever is out stays on its way
 * until that fails, so a change of mind costs nothing.
 */
final class Peers {
  /** Each costs a round trip to its owner, and perhaps a read of events from storage. */
  private static final int MOVES_PER_TICK = 10;

  /** Rooms move only when the preferred ways have not changed for so long. */
  private static final int CALM_TICKS = 100;

  /** A late gateway has been watched for seconds already, and the rooms' calls wait at it. */
  private static final int CALM_TICKS_AT_LATE_GATEWAY = 10;

  final Ways ways;
  private final Context context;
  private final Set<Peer> all = new LinkedHashSet<>();
  private final Map<String, Peer> preferred = new LinkedHashMap<>();
  private final Counter gatewaysLost;
  private final Counter moved;
  private int version;
  private int calmTicks;

  Peers(Context context) {
    this.context = context;
    this.ways = new Ways(context);
    this.gatewaysLost = context.meters().counter("tenure.edge.gateways.lost");
    this.moved = context.meters().counter("tenure.edge.subscriptions.moved");
  }

  Collection<Peer> all() {
    return all;
  }

  Set<String> hosts() {
    return preferred.keySet();
  }

  /** It changes whenever a host has got another preferred peer. */
  int version() {
    return version;
  }

  Peer of(String host) {
    Peer peer = preferred.get(host);
    if (peer == null) {
      peer = choose(host);
      preferred.put(host, peer);
    }
    return peer;
  }

  /** For a sender, whose gateway has just been heard. */
  Peer at(Address host) {
    return on(host.isDirect() ? ways.direct : ways.through(host.gateway()), host.node());
  }

  Peer on(Way way, String host) {
    Peer peer = way.peers.get(host);
    if (peer == null) {
      peer = new Peer(host, way, context);
      way.peers.put(host, peer);
      all.add(peer);
    }
    return peer;
  }

  Optional<Peer> direct(String host) {
    return Optional.ofNullable(ways.direct.peers.get(host));
  }

  void remove(Peer peer) {
    all.remove(peer);
    peer.way.peers.remove(peer.host);
    if (preferred.remove(peer.host, peer)) {
      version++;
    }
  }

  private Peer usual(String host) {
    return on(ways.toward(context.layout().regionOf(host)), host);
  }

  /** A host that is silent behind a sound gateway may be out of that gateway's reach alone. */
  private Peer choose(String host) {
    Peer usual = usual(host);
    if (usual.way.isDirect() || !usual.pulse.isGivenUp(context.nanoTime())) {
      return usual;
    }
    Peer direct = on(ways.direct, host);
    if (direct.pulse.hasOutlasted(usual.pulse)) {
      return direct;
    } else if (!direct.pulse.isDown()) {
      direct.pulse.doubt();
    }
    return usual;
  }

  private void chooseAgain() {
    for (Map.Entry<String, Peer> entry : preferred.entrySet()) {
      Peer next = choose(entry.getKey());
      Peer before = entry.setValue(next);
      if (!before.equals(next)) {
        next.pulse.doubt();
        version++;
        calmTicks = 0;
      }
    }
  }

  /** Returns the peers behind this node, which no longer carries anything new. */
  List<Peer> gatewayLost(String node) {
    Way way = ways.through(node);
    if (way == null) {
      return List.of();
    }
    way.pulse.markDown(context.nanoTime());
    chooseAgain();
    return giveUp(way);
  }

  private List<Peer> giveUp(Way way) {
    List<Peer> inUse = way.peers.values().stream().filter(Peer::isInUse).toList();
    if (!inUse.isEmpty()) {
      gatewaysLost.increment();
    }
    return inUse;
  }

  /** Returns the peers whose attempts and subscriptions have to take another way now. */
  List<Peer> tick() {
    ways.tick();
    if (ways.throughGateways().isEmpty()) {
      return List.of();
    }
    chooseAgain();
    List<Peer> bypassed = new ArrayList<>();
    ways.throughGateways().stream().filter(Way::isLost).map(this::giveUp).forEach(bypassed::addAll);
    calmTicks++;
    int movesLeft = MOVES_PER_TICK;
    for (Peer peer : List.copyOf(all)) {
      Peer best = of(peer.host);
      if (peer.equals(best) || peer.way.isLost()) {
        dropIfIdle(peer, best);
      } else if (peer.isInUse() && best.pulse.hasOutlasted(peer.pulse)) {
        bypassed.add(peer);
      } else if (!best.pulse.isDown()) {
        int ticksNeeded = ways.isAvoided(peer.way) ? CALM_TICKS_AT_LATE_GATEWAY : CALM_TICKS;
        movesLeft -= moveRooms(peer, calmTicks > ticksNeeded ? movesLeft : 0);
        dropIfIdle(peer, best);
      }
    }
    ways.trim();
    return bypassed;
  }

  /** The usual one stays, to notice when its host can be reached again. */
  private void dropIfIdle(Peer peer, Peer best) {
    if (!peer.equals(best) && !peer.isInUse() && !peer.equals(usual(peer.host))) {
      remove(peer);
    }
  }

  /** Otherwise each fault would leave more rooms on ways where they share few packets. */
  private int moveRooms(Peer from, int most) {
    List<Subscription> moving =
        from.subscriptions.values().stream()
            .filter(subscription -> subscription.listener.mayMove(ways.wasLate(from.way)))
            .limit(most)
            .toList();
    moved.increment(moving.size());
    moving.forEach(Subscription::lose);
    return moving.size();
  }
}
