package io.tenure.coordinator.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.function.Predicate.not;

import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.Group;
import io.tenure.wire.GroupOrBuilder;
import io.tenure.wire.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Counts the replicas that each node has in groups of one kind and one jurisdiction, and finds the
 * node for another. Every new replica is chosen here, so none lies outside its jurisdiction.
 *
 * <p>A group's members are in three regions, so that every quorum spans two. The first leads, at
 * home. The second is in the nearest other region, since every write waits for it. No write waits
 * for the third, so it goes wherever there is most room. Other things being equal, the groups of
 * one home go to different regions and nodes, which can then share its load if it is lost.
 */
public final class Seats {
  static final int MEMBERS = 3;

  /** Distances are measured, so a region must be nearer by this much to count as nearer. */
  public static final int TOLERANCE_MILLIS = 5;

  /** How many replicas of each home's groups are in each place. */
  private static final class Tally {
    private final Map<List<String>, Integer> counts = new HashMap<>();

    int count(String home, String place) {
      return counts.getOrDefault(List.of(home, place), 0);
    }

    void add(String home, String place, int change) {
      counts.merge(List.of(home, place), change, Integer::sum);
    }
  }

  /** All that the choice of a group's next member depends on, besides the counts. */
  private record Vacancy(String home, List<String> takenRegions) {}

  final Role role;

  private final Workforce workforce;
  private final Map<String, Integer> held = new HashMap<>();
  private final Map<String, Integer> led = new HashMap<>();
  private final Tally inRegion = new Tally();
  private final Tally onNode = new Tally();

  // Every plan asks about every group, and each answer looks at every store. So the answers are
  // kept until a count changes.
  private final Map<Vacancy, Optional<String>> bestMembers = new HashMap<>();
  private final Map<String, String> bestLeaders = new HashMap<>();

  Seats(
      Group.Kind kind,
      String jurisdiction,
      List<? extends GroupOrBuilder> groups,
      Workforce workforce) {
    this.role = kind == Group.Kind.MAP ? Role.COORDINATOR : Role.STORE;
    this.workforce = workforce.within(jurisdiction);
    groups.stream()
        .filter(group -> group.getKind() == kind && group.getJurisdiction().equals(jurisdiction))
        .forEach(group -> count(group, 1));
  }

  /** Gives the group these members, in this order. */
  void seat(Group.Builder group, List<String> members) {
    count(group, -1);
    group.clearMembers().addAllMembers(members);
    count(group, 1);
  }

  /** The best node to join these members, in a region that has none of them. */
  Optional<String> next(String home, List<String> members) {
    List<String> taken = members.stream().map(workforce.layout::regionOf).sorted().toList();
    return bestMembers.computeIfAbsent(
        new Vacancy(home, taken),
        _ -> best(home, taken, not(workforce::isShunned)).or(() -> best(home, taken, _ -> true)));
  }

  private Optional<String> best(String home, List<String> taken, Predicate<String> isEligible) {
    List<String> free =
        workforce.fit(role).keySet().stream()
            .filter(region -> !taken.contains(region))
            .filter(region -> workforce.fit(role, region).stream().anyMatch(isEligible))
            .sorted(comparingInt(region -> millis(home, region)))
            .toList();
    if (free.contains(home)) {
      return Optional.of(leaderIn(home));
    }
    if (free.isEmpty()) {
      return Optional.empty();
    }
    long nearestMillis = (long) millis(home, free.getFirst()) + TOLERANCE_MILLIS;
    long nearEnough = taken.stream().filter(it -> millis(home, it) <= nearestMillis).count();
    return roomiest(
        home,
        free.stream()
            .filter(region -> nearEnough == MEMBERS - 1 || millis(home, region) <= nearestMillis)
            .flatMap(region -> workforce.fit(role, region).stream())
            .filter(isEligible));
  }

  /** The region must have a fit node. */
  String leaderIn(String region) {
    return bestLeaders.computeIfAbsent(region, this::bestLeaderIn);
  }

  private String bestLeaderIn(String region) {
    Comparator<String> order = comparing(workforce::isShunned).thenComparingInt(this::led);
    return workforce.fit(role, region).stream()
        .min(order.thenComparingDouble(this::loadWithOneMore))
        .orElseThrow();
  }

  /** How many replicas of this home's groups the node has. */
  int replicasOf(String home, String node) {
    return onNode.count(home, node);
  }

  boolean wouldLevelLeaders(String from, String to) {
    return led(to) + 1 < led(from);
  }

  /** Never true of the way back, so no replica goes to and fro. */
  boolean wouldLevelReplicas(String from, String to) {
    return loadWithOneMore(to) < (double) held.get(from) / workforce.cores(from);
  }

  private Optional<String> roomiest(String home, Stream<String> nodes) {
    return nodes.min(
        comparingDouble(this::loadWithOneMore)
            .thenComparingInt(node -> inRegion.count(home, workforce.layout.regionOf(node)))
            .thenComparingInt(node -> onNode.count(home, node)));
  }

  private double loadWithOneMore(String node) {
    return (held.getOrDefault(node, 0) + 1.0) / workforce.cores(node);
  }

  private int led(String node) {
    return led.getOrDefault(node, 0);
  }

  private int millis(String from, String to) {
    return workforce.layout.roundTripMillis(from, to);
  }

  private void count(GroupOrBuilder group, int change) {
    bestMembers.clear();
    bestLeaders.clear();
    for (String member : group.getMembersList()) {
      held.merge(member, change, Integer::sum);
      inRegion.add(group.getHome(), workforce.layout.regionOf(member), change);
      onNode.add(group.getHome(), member, change);
    }
    if (group.getMembersCount() > 0) {
      led.merge(group.getMembers(0), change, Integer::sum);
    }
  }
}
