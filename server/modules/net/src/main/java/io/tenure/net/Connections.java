package io.tenure.net;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one {@link Link}. It sends on the newest, and reports a loss whenever a change
 * of connection may have cost a message. For the links' thread only.
 *
 * <p>A connection may be a tunnel (see {@link Detours}). A direct one that comes meanwhile waits
 * until the tunnel has ended with farewells, so that nothing on the shorter way overtakes what is
 * still on the longer.
 */
final class Connections {
  private static final Logger log = LoggerFactory.getLogger(Connections.class);

  final Dialler dialler;

  private final Transport transport;
  private final Link link;

  /** The peer may send on any of these. */
  private final List<Connection> open = new ArrayList<>(1);

  /** Those that are direct, and wait for a tunnel to end. */
  private final List<Connection> successors = new ArrayList<>(0);

  /** The one that this node sends on. */
  private Connection connection;

  private boolean wasLost;

  /** The last connection ended amid farewells, so the peer may believe that all is well. */
  private boolean wasParting;

  private String route = "";
  private long directDelayNanos;
  private long delayNanos;

  Connections(Transport transport, Link link, EventLoop loop) {
    this.transport = transport;
    this.link = link;
    this.dialler = new Dialler(transport, link, loop);
  }

  /** Null if there is none. */
  Connection current() {
    return connection;
  }

  /** The pretended distance to the peer, one way. */
  long delayNanos() {
    return delayNanos;
  }

  boolean isConnected() {
    return connection != null && !connection.isParting();
  }

  boolean isHostInUse() {
    return connection != null && connection.isHostInUse();
  }

  /** Dials, unless there is a connection or one is being made. */
  void keepWarm() {
    if (connection == null) {
      dialler.want();
      dialler.dial();
    }
  }

  boolean isOnDetour() {
    return connection != null && connection.isTunnel();
  }

  /** Of the two ends, one that opened a tunnel is the one to look for the way back. */
  boolean hasOwnTunnel() {
    return isOnDetour()
        && isConnected()
        && open.stream().anyMatch(it -> it.isTunnel() && it.wasDialled());
  }

  /** Whether the peer may be tried as a relay. */
  boolean mayCarryOthers() {
    return connection == null ? !dialler.isFailing() : !isOnDetour() && !connection.isOverdue();
  }

  /** Whether the direct route is failing, though this node wants it. */
  boolean isInTrouble() {
    return connection == null ? dialler.needsDetour() : !mayCarryOthers();
  }

  void abortDirect() {
    open.stream()
        .filter(it -> !it.isTunnel())
        .map(Connection::channel)
        .toList()
        .forEach(PeerQuotas::abort);
  }

  boolean needsDetour() {
    return !dialler.isOpeningTunnel() && (connection == null ? dialler.needsDetour() : isSilent());
  }

  /**
   * On a full connection a question waits behind the data. So the route is blamed only if the
   * peer's other links are not heard on it either.
   */
  private boolean isSilent() {
    return connection.isOverdue() && stillHeardOn(connection.route()).isEmpty();
  }

  private List<Connection> stillHeardOn(String route) {
    return transport.linksTo(link.peer).stream()
        .flatMap(sibling -> sibling.connections.open.stream())
        .filter(other -> other.route().equals(route) && !other.isQuiet())
        .toList();
  }

  /** A connection on this route has not been answered in time. See {@link Padding}. */
  void noteSilence(String route) {
    stillHeardOn(route).forEach(Connection::testRoute);
    if (needsDetour()) {
      transport.detours.seek(link.peer);
    }
  }

  void connected(Connection newest, String region) {
    directDelayNanos = transport.delayNanosTo(region);
    open.add(newest);
    if (newest.isTunnel() || !isOnDetour() || connection.isOverdue()) {
      takeOver(newest);
      return;
    }
    successors.add(newest);
    // Only the end that dialled knows by now that the direct way works in both directions.
    if (newest.wasDialled()) {
      transport.detours.returned();
      open.stream().filter(Connection::isTunnel).toList().forEach(Connection::sayFarewell);
    }
  }

  /** If the peer moves to a successor without farewells, it has lost its end of the tunnel. */
  void peerSentOn(Connection used) {
    if (used != connection && successors.contains(used) && !connection.isParting()) {
      takeOver(used);
    }
  }

  /**
   * Two nodes that dial each other at once get two connections, and may each send on another. So an
   * older one on the same kind of route stays, and notices its own silence if it is really dead.
   * But when the route changes the old ones are closed, so that nothing which the network has held
   * up arrives later.
   */
  private void takeOver(Connection newest) {
    List<Connection> stale =
        open.stream()
            .filter(it -> it != newest)
            .filter(it -> it.isTunnel() != newest.isTunnel() || (it.isTunnel() && it.isQuiet()))
            .toList();
    open.removeAll(stale);
    // Before a tunnel, the peer may have sent on a connection whose hello never got here.
    boolean mayHaveMissed = connection != null || !stale.isEmpty() || newest.isTunnel();
    stale.forEach(it -> it.channel().close());
    use(newest, mayHaveMissed);
  }

  private void use(Connection next, boolean mayHaveMissed) {
    connection = next;
    successors.clear();
    dialler.connected();
    logRoute(next.route());
    // The two legs of a tunnel have their own delays.
    delayNanos = next.isTunnel() ? 0 : directDelayNanos;
    if (next.isTunnel()) {
      link.dropRelayed();
    }
    if (wasLost && wasParting) {
      next.tellOfLoss();
    }
    boolean isLossToReport = wasLost || mayHaveMissed;
    wasLost = false;
    wasParting = false;
    if (isLossToReport) {
      reportLoss();
    }
    link.drain();
  }

  private void logRoute(String next) {
    if (link.trafficClass == TrafficClass.GENERAL && next.isEmpty() && !route.isEmpty()) {
      log.info("{} can be reached directly again", link.peer);
    } else if (link.trafficClass == TrafficClass.GENERAL && !next.isEmpty() && route.isEmpty()) {
      log.warn("{} cannot be reached directly; taking a detour through {}", link.peer, next);
    }
    route = next;
  }

  void closed(Connection closed, boolean afterFarewells) {
    boolean wasUnused = successors.remove(closed) && !connection.isParting();
    if (!open.remove(closed) || wasUnused) {
      return;
    }
    if (closed != connection) {
      if (!afterFarewells) {
        reportLoss();
      }
      return;
    }
    wasParting |= closed.isParting();
    connection = null;
    if (!afterFarewells) {
      link.lose();
    }
    // What was sent since the farewell has waited, so that it could not overtake.
    if (successors.isEmpty()) {
      link.drain();
    } else {
      use(successors.getLast(), /* mayHaveMissed= */ false);
    }
  }

  /** The link has dropped what was waiting. */
  void noteLoss() {
    wasLost = true;
    reportLoss();
  }

  private void reportLoss() {
    transport.reportLoss(link.peer, link.trafficClass);
  }
}
