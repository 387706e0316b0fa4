package io.tenure.edge.routing;

import io.tenure.cluster.Context;
import io.tenure.cluster.RecentRoundTrips;
import io.tenure.wire.Address;
import io.tenure.wire.Echo;
import io.tenure.wire.Outbox;
import io.tenure.wire.Ping;
import io.tenure.wire.Timeouts;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How a lane reaches hosts: through one gateway, or directly.
 *
 * <p>A silent gateway must be noticed before the hosts behind it are taken for dead, so it gets
 * half of their time. New attempts then take another way. What is out with it is given up only
 * later, since its rooms have to subscribe again, and it may merely have stalled.
 */
final class Way {
  private static final long ECHO_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long EAGER_ECHO_NANOS = Duration.ofMillis(500).toNanos();
  private static final long PING_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final HostFailureDetector.Pauses PAUSES =
      new HostFailureDetector.Pauses(PING_PAUSE_NANOS, PING_PAUSE_NANOS);

  /** The mean round trip is of about so many echoes. */
  private static final int ECHOES_REMEMBERED = 32;

  /** No echo counts for more than this above the mean, so that one pause changes little. */
  private static final long LATEST_ECHO_NANOS = Duration.ofMillis(20).toNanos();

  /** Empty for the direct way. */
  final String gateway;

  final Outbox outbox;
  final Map<String, Peer> peers = new LinkedHashMap<>();
  final RecentRoundTrips roundTrips = new RecentRoundTrips();
  final HostFailureDetector pulse;
  private final Context context;
  private long echoDueNanos;
  private boolean awaitsDistance;

  /** It is 0 until the distance has been measured. */
  private long meanRoundTripNanos;

  Way(String gateway, Outbox outbox, Context context) {
    this.gateway = gateway;
    this.outbox = outbox;
    this.context = context;
    this.echoDueNanos = context.nanoTime();
    this.pulse =
        new HostFailureDetector(
            () -> new Timeouts(context.layout().timeouts().tenancyNanos() / 2), context.nanoTime());
  }

  boolean isDirect() {
    return gateway.isEmpty();
  }

  /** One that keeps falling silent is no good, even while it answers. */
  boolean isUsable() {
    return !pulse.isDown() && !pulse.isFlapping(context.nanoTime());
  }

  boolean isInUse() {
    return peers.values().stream().anyMatch(Peer::isInUse);
  }

  /** By how much its echoes have lately been slower than the other's, or 0 if that is unknown. */
  long nanosBehind(Way other) {
    return meanRoundTripNanos == 0 || other.meanRoundTripNanos == 0
        ? 0
        : meanRoundTripNanos - other.meanRoundTripNanos;
  }

  boolean isLost() {
    return pulse.downForNanos(context.nanoTime()) > context.layout().timeouts().quietNanos();
  }

  /** For a gateway. Returns whether it has just fallen silent. */
  boolean tick() {
    boolean hasCalls = false;
    boolean hasRooms = false;
    for (Peer peer : peers.values()) {
      // A ping to a host has to be answered too, or that host would be blamed.
      hasCalls |= peer.attempts > 0 || (peer.pulse.isPinged() && !peer.pulse.isDown());
      hasRooms |= !peer.subscriptions.isEmpty();
    }
    boolean wasDown = pulse.isDown();
    if (pulse.tick(context.nanoTime(), hasCalls, hasRooms, PAUSES)) {
      context.outbox().send(Address.gateway(gateway), Ping.getDefaultInstance());
    }
    return pulse.isDown() && !wasDown;
  }

  /** Measures the distance now and then, which also keeps the link open. */
  void keepWarm() {
    long nowNanos = context.nanoTime();
    if (nowNanos - echoDueNanos >= 0 && !pulse.isDown()) {
      echoDueNanos = nowNanos + (roundTrips.isMeasured() ? ECHO_NANOS : EAGER_ECHO_NANOS);
      awaitsDistance = true;
      echo();
    }
  }

  void echo() {
    Echo echo = Echo.newBuilder().setSentNanos(context.nanoTime()).build();
    context.outbox().send(Address.gateway(gateway), echo);
  }

  void returned(Echo echo) {
    long roundTripNanos = context.nanoTime() - echo.getSentNanos();
    if (roundTripNanos < 0) {
      return;
    }
    if (awaitsDistance || !roundTrips.isMeasured()) {
      awaitsDistance = false;
      roundTrips.add(roundTripNanos);
    }
    if (meanRoundTripNanos != 0) {
      long excessNanos = roundTripNanos - meanRoundTripNanos;
      meanRoundTripNanos += Math.min(excessNanos, LATEST_ECHO_NANOS) / ECHOES_REMEMBERED;
    } else if (roundTrips.isMeasured()) {
      meanRoundTripNanos = roundTrips.least().toNanos();
    }
  }
}
