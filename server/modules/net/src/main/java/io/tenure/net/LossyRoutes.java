package io.tenure.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.tenure.net.detour.LossMeter;
import io.tenure.net.detour.PacketCounts;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a route that loses many packets into one that is cut, which the cluster gets over in
 * seconds by a detour or a failover. Routers call this a hold-down.
 *
 * <p>While a peer is held down, this node has no direct connection with it, whichever end dials.
 * Once a second it opens a test connection that carries only the hellos. Several in a row that lose
 * nothing end the hold-down.
 *
 * <p>A lossy route is better than none. So a peer is held down only while this node reaches a third
 * region, and has no trouble with any store outside the peer's region. For the links' thread only.
 */
final class LossyRoutes {
  private static final Logger log = LoggerFactory.getLogger(LossyRoutes.class);
  private static final int CLEAN_TESTS = 4;

  /** A peer that answers no test for this long is simply cut off, or dead. */
  private static final int MOST_UNANSWERED_SECONDS = 60;

  private static final class HoldDown {
    int cleanTests;
    int unansweredSeconds;
  }

  private final Transport transport;
  private final EventLoop loop;

  /** Only for the peers to which a packet has lately been lost. */
  private final Map<String, LossMeter> meters = new HashMap<>();

  private final Map<String, HoldDown> held = new HashMap<>();
  private boolean isTicking;

  LossyRoutes(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  boolean isHeldDown(String peer) {
    return held.containsKey(peer);
  }

  /** What one direct connection has counted in the last second. */
  void counted(String peer, PacketCounts counts) {
    if (counts.lost() > 0 || meters.containsKey(peer)) {
      meters.computeIfAbsent(peer, _ -> new LossMeter()).add(counts);
      keepTicking();
    }
  }

  /** The peer has answered the hello of a test connection. */
  void tried(String peer, PacketCounts counts) {
    HoldDown holdDown = held.get(peer);
    if (holdDown != null) {
      holdDown.unansweredSeconds = 0;
      holdDown.cleanTests = counts.lost() > 0 ? 0 : holdDown.cleanTests + 1;
    }
  }

  private void keepTicking() {
    if (!isTicking && !(meters.isEmpty() && held.isEmpty())) {
      isTicking = true;
      loop.schedule(this::tick, 1, SECONDS);
    }
  }

  private void tick() {
    isTicking = false;
    meters.values().forEach(LossMeter::endSecond);
    meters.values().removeIf(LossMeter::hasSeenNoLoss);
    List.copyOf(held.keySet()).forEach(this::review);
    for (String peer : List.copyOf(meters.keySet())) {
      if (isLossy(peer) && !isHeldDown(peer) && canDoWithout(peer)) {
        holdDown(peer);
      }
    }
    keepTicking();
  }

  private void holdDown(String peer) {
    log.warn("The route to {} loses too many packets, and counts as cut until it is sound", peer);
    held.put(peer, new HoldDown());
    meters.remove(peer);
    transport.linksTo(peer).forEach(link -> link.connections.abortDirect());
  }

  private void review(String peer) {
    HoldDown holdDown = held.get(peer);
    if (holdDown.cleanTests >= CLEAN_TESTS
        || ++holdDown.unansweredSeconds > MOST_UNANSWERED_SECONDS
        || !canDoWithout(peer)) {
      log.info("The route to {} is in use again", peer);
      held.remove(peer);
    } else {
      var _ =
          transport
              .dialPathTest(peer)
              .exceptionally(
                  _ -> {
                    holdDown.cleanTests = 0;
                    return null;
                  });
    }
  }

  private boolean isLossy(String peer) {
    return meters.containsKey(peer) && meters.get(peer).isLossy();
  }

  private boolean canDoWithout(String peer) {
    String region = transport.nodes().get(peer).getRegion();
    boolean reachesThirdRegion = false;
    for (NodeInfo other : transport.nodes().values()) {
      if (other.getRegion().equals(region)) {
        continue;
      }
      List<Connections> links =
          transport.linksTo(other.getId()).stream().map(link -> link.connections).toList();
      boolean isInTrouble =
          isHeldDown(other.getId())
              || isLossy(other.getId())
              || links.stream().anyMatch(Connections::isInTrouble);
      if (isInTrouble && other.getRolesList().contains(Role.STORE)) {
        return false;
      }
      reachesThirdRegion |=
          !isInTrouble
              && !other.getRegion().equals(transport.self.getRegion())
              && links.stream().anyMatch(Connections::isConnected);
    }
    return reachesThirdRegion && !transport.detours.isForbidden();
  }
}
