package io.tenure.edge.routing;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.gateway.Courier;
import io.tenure.gateway.GatewayChoice;
import io.tenure.wire.Echo;
import io.tenure.wire.Outbox;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses a lane's way to each region's hosts. In a region it is always the direct one.
 *
 * <p>A site sends everything through one gateway in its nearest region, so that all its calls share
 * packets. Where that would be a detour, it takes a gateway in the hosts' own region. With neither,
 * it goes directly, so a site needs no gateway to work.
 */
final class Ways {
  private static final Duration LONGEST_DETOUR = Duration.ofMillis(8);

  final Way direct;
  private final Context context;
  private final Outbox courier;
  private final GatewayRace race;
  private final Map<String, Way> byGateway = new LinkedHashMap<>();

  /** By region, the best first. It is empty unless this lane is at a site. */
  private final Map<String, List<Way>> candidates = new LinkedHashMap<>();

  private Layout layout = Layout.NONE;
  private String nearest = "";

  Ways(Context context) {
    this.context = context;
    this.direct = new Way("", context.outbox(), context);
    this.courier = Courier.ofSite(context.loop(), context.outbox());
    this.race = new GatewayRace(context);
  }

  Collection<Way> throughGateways() {
    return byGateway.values();
  }

  Way toward(String region) {
    followMap();
    Way near = firstUsableIn(nearest);
    Way there = firstUsableIn(region);
    return near.isDirect() || isDetour(near, region, there) ? there : near;
  }

  /** Whether the lane has left that gateway because it is late. */
  boolean isAvoided(Way way) {
    return race.avoids(way);
  }

  boolean wasLate(Way way) {
    return race.wasLate(way);
  }

  private Way firstUsableIn(String region) {
    Way last = direct;
    for (Way way : candidates.getOrDefault(region, List.of())) {
      if (way.isUsable() && !race.avoids(way)) {
        return way;
      }
      last = way.isUsable() ? way : last;
    }
    return last;
  }

  /** Until both have been measured it is taken for none. */
  private boolean isDetour(Way near, String region, Way there) {
    return near.roundTrips.isMeasured()
        && there.roundTrips.isMeasured()
        && near.roundTrips
                .least()
                .plusMillis(layout.roundTripMillis(nearest, region))
                .compareTo(there.roundTrips.least().plus(LONGEST_DETOUR))
            > 0;
  }

  /** Returns null for a node that is no gateway of this lane's. */
  Way through(String gateway) {
    return byGateway.get(gateway);
  }

  /** Returns false if the sender may not be a gateway. */
  boolean heard(String gateway, Message message) {
    followMap();
    if (!layout.isAtSite(context.self().getId()) || !layout.isEdgeInRegion(gateway)) {
      return false;
    }
    Way way = wayThrough(gateway);
    way.pulse.heard(context.loop().passNanos());
    if (message instanceof Echo echo) {
      way.returned(echo);
    }
    return true;
  }

  void tick() {
    followMap();
    for (Way way : byGateway.values()) {
      if (way.tick()) {
        // Its whole region may be lost, and finding that out for each in turn would take seconds.
        byGateway.values().forEach(other -> other.pulse.doubt());
      }
    }
    candidates.forEach(
        (region, ways) ->
            ways.stream()
                .filter(Way::isUsable)
                .limit(region.equals(nearest) ? 2 : 1)
                .forEach(Way::keepWarm));
    if (!candidates.isEmpty()) {
      race.tick(
          candidates.getOrDefault(nearest, List.of()).stream().filter(Way::isUsable).toList());
    }
  }

  /** Forgets the gateways that are neither candidates nor in use. */
  void trim() {
    byGateway
        .values()
        .removeIf(
            way ->
                way.peers.isEmpty()
                    && !candidates.getOrDefault(regionOf(way), List.of()).contains(way));
  }

  private String regionOf(Way way) {
    return layout.regionOf(way.gateway);
  }

  @SuppressWarnings("ReferenceEquality")
  private void followMap() {
    if (layout == context.layout()) {
      return;
    }
    layout = context.layout();
    String place = context.self().getRegion();
    nearest = layout.regionServing(place);
    candidates.clear();
    if (!nearest.equals(place)) {
      for (String region : layout.regions()) {
        List<String> gateways = GatewayChoice.in(region, context.self().getId(), layout);
        candidates.put(region, gateways.stream().map(this::wayThrough).toList());
      }
    }
  }

  private Way wayThrough(String gateway) {
    return byGateway.computeIfAbsent(gateway, _ -> new Way(gateway, courier, context));
  }
}
