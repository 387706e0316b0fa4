package io.tenure.cluster;

import static java.util.Comparator.comparingLong;

import io.tenure.wire.Hashes;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.List;
import java.util.stream.Stream;

/**
 * The tree up which reports go, and down which the map comes: a node, a relay in its region, the
 * nearest coordinator, the leading one. Every node works it out from the map, and a node that joins
 * or leaves changes little of it. A site reports through its nearest region.
 *
 * <p>Relays are stores. A relay could forge the map and the reports that it passes on, and edges
 * and hosts are not trusted so far.
 */
final class Relays {
  /** A region of so few nodes does without relays. */
  private static final int SMALL_REGION = 8;

  private static final int NODES_PER_RELAY = 25;
  private static final int RELAYS_TO_TRY = 3;

  private Relays() {}

  /** Those that the node may report to, the best first. None if it is a coordinator itself. */
  static List<String> above(NodeInfo node, Layout layout) {
    List<String> coordinators = layout.group(Layout.MAP_GROUP).getMembersList();
    if (coordinators.contains(node.getId())) {
      return List.of();
    }
    List<String> nearest = layout.nearestFirst(node.getRegion(), coordinators);
    List<String> relays = in(layout.regionServing(node.getRegion()), layout);
    if (relays.contains(node.getId())) {
      return nearest;
    }
    long own = Hashes.of(node.getId());
    Stream<String> chosen =
        relays.stream()
            .sorted(comparingLong(relay -> Hashes.mix(own ^ Hashes.of(relay))))
            .limit(RELAYS_TO_TRY);
    return Stream.concat(chosen, nearest.stream()).toList();
  }

  private static List<String> in(String region, Layout layout) {
    record Ranked(String node, long rank) {}
    int served = layout.nodesServedBy(region);
    if (served <= SMALL_REGION) {
      return List.of();
    }
    List<String> coordinators = layout.group(Layout.MAP_GROUP).getMembersList();
    return layout.nodesIn(region).stream()
        .filter(node -> node.getRolesList().contains(Role.STORE))
        .map(NodeInfo::getId)
        .filter(id -> layout.isServing(id) && !coordinators.contains(id))
        .map(id -> new Ranked(id, Hashes.of(id)))
        .sorted(comparingLong(Ranked::rank))
        .limit(Math.max(2, Math.ceilDiv(served, NODES_PER_RELAY)))
        .map(Ranked::node)
        .toList();
  }
}
