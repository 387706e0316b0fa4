package io.tenure.coordinator.placement;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;

import io.tenure.cluster.Layout;
import io.tenure.cluster.Pool;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Names each shard's refuge: the region whose hosts take its objects if its home is lost. That is
 * the region of its second member or of its third, so that the survivors share a lost region's load
 * in step with their cores. A new refuge moves no object while home is well.
 */
public final class Refuges {
  /** Only an outage that lasts is worth a new order of members. */
  private static final Duration LEAD_FOLLOWS_AFTER = Duration.ofSeconds(15);

  /** The nearest region leads all the shards at first, so it gets the smaller of uneven parts. */
  private static final int LEADING_PERCENT = 5;

  private final Workforce workforce;
  private final Layout layout;
  private final Map<String, Integer> cores = new HashMap<>();

  public Refuges(Workforce workforce) {
    this.workforce = workforce;
    this.layout = workforce.layout;
    // A silent host counts for as long as it is in a crew, so an outage changes no refuge.
    Stream.concat(
            workforce.fit(Role.HOST).values().stream().flatMap(List::stream),
            layout.map().getGroupsList().stream().flatMap(it -> it.getHostsList().stream()))
        .distinct()
        .filter(host -> !workforce.mustGiveUp(Role.HOST, host))
        .forEach(host -> cores.merge(layout.regionOf(host), workforce.cores(host), Integer::sum));
  }

  /**
   * Elections favour the nearest member, which is best if only the leader has died, since the
   * objects then stay at home. If they go to the refuge, the shard itself hands the lead on at
   * once. In a long outage the map says the same, so that later elections need no such hand-over.
   */
  static List<String> leadersInOrder(Group.Builder group, Workforce workforce) {
    Layout layout = workforce.layout;
    List<String> members = List.copyOf(group.getMembersList());
    if (group.getRefuge().isEmpty() || !workforce.fit(Role.HOST, group.getHome()).isEmpty()) {
      return layout.nearestFirst(group.getHome(), members);
    }
    if (!workforce.areHostsSilentFor(group.getHome(), LEAD_FOLLOWS_AFTER)) {
      return members;
    }
    return members.stream()
        .sorted(comparing(layout::regionOf, layout.lineOfSuccession(group)))
        .toList();
  }

  public void name(ClusterMap.Builder map) {
    map.getGroupsBuilderList().stream()
        .filter(group -> group.getKind() == Group.Kind.SHARD)
        .collect(groupingBy(Pool::of))
        .forEach(
            (pool, shards) -> {
              String home = pool.home();
              if (shards.size() == 1 || isOnlyForStorage(home)) {
                shards.forEach(Group.Builder::clearRefuge);
              } else if (cores.containsKey(home) || !hasStores(home)) {
                share(shards);
              }
            });
  }

  /** Its objects are abroad for good, and so should be as near as they can. */
  private boolean isOnlyForStorage(String home) {
    return !cores.containsKey(home) && !workforce.fit(Role.STORE, home).isEmpty();
  }

  /** Silent ones too. While those are all that a region has, its objects stay where they are. */
  private boolean hasStores(String region) {
    return layout.nodesIn(region).stream()
        .anyMatch(node -> !workforce.mustGiveUp(Role.STORE, node.getId()));
  }

  /** Each change lowers the higher of two regions' loads, so they come to an end. */
  private void share(List<Group.Builder> shards) {
    Map<String, Long> loads = new HashMap<>();
    for (Group.Builder shard : shards) {
      List<String> choices = choicesOf(shard);
      if (choices.isEmpty()) {
        shard.clearRefuge();
        continue;
      }
      if (!choices.contains(shard.getRefuge())) {
        shard.setRefuge(choices.getFirst());
      }
      loads.merge(shard.getRefuge(), ShardTraffic.loadOf(shard), Long::sum);
      // Among equals the first is the refuge, once the lead has followed. That must not feed back.
      if (isNearestAlone(shard.getHome(), choices)) {
        loads.merge(
            choices.getFirst(), ShardTraffic.loadOf(shard) * LEADING_PERCENT / 100, Long::sum);
      }
    }
    for (boolean hasChanged = true; hasChanged; ) {
      hasChanged = false;
      for (Group.Builder shard : shards) {
        for (String region : choicesOf(shard)) {
          hasChanged |= moveIfFairer(shard, region, loads);
        }
      }
    }
  }

  private boolean isNearestAlone(String home, List<String> nearestFirst) {
    return nearestFirst.size() == 1
        || layout.roundTripMillis(home, nearestFirst.get(0))
            < layout.roundTripMillis(home, nearestFirst.get(1));
  }

  private boolean moveIfFairer(Group.Builder shard, String to, Map<String, Long> loads) {
    String from = shard.getRefuge();
    long load = ShardTraffic.loadOf(shard);
    if ((loads.getOrDefault(to, 0L) + load) * cores.get(from) >= loads.get(from) * cores.get(to)) {
      return false;
    }
    loads.merge(from, -load, Long::sum);
    loads.merge(to, load, Long::sum);
    shard.setRefuge(to);
    return true;
  }

  /** The other members' regions that have hosts, nearest first. */
  private List<String> choicesOf(Group.Builder shard) {
    return layout.nearestFirst(shard.getHome(), shard.getMembersList()).stream()
        .map(layout::regionOf)
        .filter(region -> !region.equals(shard.getHome()) && cores.containsKey(region))
        .toList();
  }
}
