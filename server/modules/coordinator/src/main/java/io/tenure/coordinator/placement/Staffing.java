package io.tenure.coordinator.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import io.tenure.cluster.Layout;
import io.tenure.cluster.Pool;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which hosts serve each shard. A region's shards are shared among all of its hosts, and
 * again among the hosts of their {@link Refuges}. So losing a region needs no coordinator, and its
 * load lands evenly.
 */
public final class Staffing {
  /**
   * How many hosts a shard has at least, spares included: at home, in its refuge, beyond. With six,
   * a host's death adds a fifth of its load to each of the others.
   */
  private static final List<Integer> LEAST_HOSTS = List.of(6, 2, 2);

  private static final int REGIONS_WITH_SHARES = 2;

  /** In an outage each is a stream of batches to the shard's leader, however little it carries. */
  private static final int ENOUGH_STANDBYS = 16;

  /** A new coordinator has heard from every host that runs by then. */
  private static final Duration RECALL_AFTER = Duration.ofSeconds(3);

  /** The shards of one pool, as served from one region that has one place in their lines. */
  private record Duty(Pool pool, String region, int place) {}

  private record Post(Group.Builder shard, String region, int leastHosts) {}

  private final Workforce workforce;
  private final Relief relief;
  private final Layout layout;

  /** By jurisdiction, whether all the hosts that it allows are silent or draining. */
  private final Map<String, Boolean> needsDrainedHosts = new HashMap<>();

  private final Map<Integer, NavigableMap<String, Integer>> weights = new HashMap<>();
  private final Map<String, Integer> spareCounts = new HashMap<>();

  public Staffing(Workforce workforce, Relief relief) {
    this.relief = relief;
    this.workforce = workforce;
    this.layout = workforce.layout;
  }

  public void assignHosts(ClusterMap.Builder map) {
    List<Group.Builder> shards =
        map.getGroupsBuilderList().stream().filter(it -> it.getKind() == Group.Kind.SHARD).toList();
    Map<Duty, List<Group.Builder>> duties = new LinkedHashMap<>();
    List<Post> posts = new ArrayList<>();
    for (Group.Builder shard : shards) {
      weights.put(shard.getId(), new TreeMap<>());
      List<String> regions = regionsOf(shard);
      for (int i = 0; i < regions.size(); i++) {
        posts.add(new Post(shard, regions.get(i), LEAST_HOSTS.get(i)));
        if (i < REGIONS_WITH_SHARES) {
          var duty = new Duty(Pool.of(shard), regions.get(i), i);
          duties.computeIfAbsent(duty, _ -> new ArrayList<>()).add(shard);
        }
      }
    }
    duties.forEach((duty, served) -> share(hostsFor(duty, served), served));
    posts.forEach(post -> addSpares(post, staying(post.shard(), post.region()).toList()));
    posts.forEach(
        post -> addSpares(post, candidatesIn(post.region(), post.shard().getJurisdiction())));
    shards.forEach(this::list);
  }

  /**
   * Up to three regions that have hosts, in their line of succession. The first in line is among
   * them, and so is the first whose hosts are not all silent. Its members' regions come before the
   * rest, since a host commits quickest beside a replica.
   */
  private List<String> regionsOf(Group.Builder shard) {
    List<String> ofMembers = shard.getMembersList().stream().map(layout::regionOf).toList();
    List<String> staffed =
        Stream.concat(ofMembers.stream(), layout.regions().stream())
            .distinct()
            .filter(it -> layout.jurisdictions().allows(shard.getJurisdiction(), it))
            .filter(it -> hasHosts(shard, it))
            .sorted(layout.lineOfSuccession(shard))
            .toList();
    List<String> wanted =
        Stream.of(
                staffed.stream().limit(1),
                staffed.stream().filter(ofMembers::contains),
                staffed.stream())
            .flatMap(regions -> regions)
            .distinct()
            .toList();
    List<String> chosen =
        new ArrayList<>(wanted.subList(0, Math.min(wanted.size(), LEAST_HOSTS.size())));
    if (chosen.stream().allMatch(it -> isDeserted(shard, it))) {
      wanted.stream()
          .filter(it -> !isDeserted(shard, it))
          .findFirst()
          .ifPresent(living -> chosen.set(chosen.size() - 1, living));
    }
    return staffed.stream().filter(chosen::contains).toList();
  }

  private boolean isDeserted(Group.Builder shard, String region) {
    return candidatesIn(region, shard.getJurisdiction()).isEmpty()
        && workforce.areHostsSilentFor(region, RECALL_AFTER);
  }

  private boolean needsDrainedHosts(String jurisdiction) {
    return needsDrainedHosts.computeIfAbsent(
        jurisdiction,
        _ ->
            layout.regions().stream()
                .filter(it -> layout.jurisdictions().allows(jurisdiction, it))
                .allMatch(it -> workforce.areHostsSilentFor(it, RECALL_AFTER)));
  }

  /** The fit hosts, or if the jurisdiction allows none, those that are draining or drained. */
  private List<String> candidatesIn(String region, String jurisdiction) {
    return needsDrainedHosts(jurisdiction)
        ? layout.nodesIn(region).stream()
            .filter(node -> node.getRolesList().contains(Role.HOST))
            .map(NodeInfo::getId)
            .filter(workforce::isAlive)
            .toList()
        : workforce.fit(Role.HOST, region);
  }

  private boolean hasHosts(Group.Builder shard, String region) {
    return !candidatesIn(region, shard.getJurisdiction()).isEmpty()
        || staying(shard, region).findAny().isPresent();
  }

  private Stream<String> staying(Group.Builder shard, String region) {
    return shard.getHostsList().stream()
        .filter(it -> layout.regionOf(it).equals(region) && !workforce.mustGiveUp(Role.HOST, it));
  }

  /** If there are more than it needs, it keeps those that have a share already. */
  private List<String> hostsFor(Duty duty, List<Group.Builder> served) {
    Set<String> sharing = new HashSet<>();
    for (Group.Builder shard : served) {
      IntStream.range(0, shard.getWeightsCount())
          .filter(i -> shard.getWeights(i) > 0)
          .forEach(i -> sharing.add(shard.getHosts(i)));
    }
    return Stream.concat(
            candidatesIn(duty.region(), duty.pool().jurisdiction()).stream(),
            served.stream().flatMap(shard -> staying(shard, duty.region())))
        .distinct()
        .sorted(comparing(host -> !sharing.contains(host)))
        .limit(
            duty.place() == 0 ? Long.MAX_VALUE : served.stream().mapToInt(this::standbysOf).sum())
        .toList();
  }

  /** Its hosts at home have been chosen by now. */
  private int standbysOf(Group.Builder shard) {
    return Math.max(ENOUGH_STANDBYS, 2 * weights.get(shard.getId()).size());
  }

  private void share(List<String> among, List<Group.Builder> served) {
    Map<String, Slots.Host> hosts = new TreeMap<>();
    among.forEach(id -> hosts.put(id, new Slots.Host(id, workforce.cores(id), relief.partOf(id))));
    List<Slots.Shard> shards = new ArrayList<>();
    for (Group.Builder group : served) {
      var shard =
          new Slots.Shard(group.getId(), ShardTraffic.loadOf(group), group.getMembersList());
      for (int i = 0; i < group.getWeightsCount(); i++) {
        if (group.getWeights(i) > 0 && hosts.containsKey(group.getHosts(i))) {
          hosts.get(group.getHosts(i)).give(shard, group.getWeights(i));
        }
      }
      shards.add(shard);
    }
    Slots.share(List.copyOf(hosts.values()), shards);
    for (Slots.Shard shard : shards) {
      shard.hosts.forEach((host, slots) -> weights.get(shard.id).put(host.id, slots));
    }
  }

  private void addSpares(Post post, List<String> candidates) {
    Map<String, Integer> listed = weights.get(post.shard().getId());
    long there =
        listed.keySet().stream().filter(it -> layout.regionOf(it).equals(post.region())).count();
    if (there < post.leastHosts()) {
      candidates.stream()
          .filter(host -> !listed.containsKey(host))
          .sorted(comparingInt(host -> spareCounts.getOrDefault(host, 0)))
          .limit(post.leastHosts() - there)
          .forEachOrdered(
              host -> {
                listed.put(host, 0);
                spareCounts.merge(host, 1, Integer::sum);
              });
    }
  }

  /** A silent host keeps its place for a while, but is no successor to one that drains. */
  private boolean dropsTheLastThatCanServe(Group.Builder shard, Set<String> listed) {
    return listed.stream().noneMatch(workforce::isAlive)
        && shard.getHostsList().stream()
            .anyMatch(host -> !workforce.isGone(host) && !layout.isServing(host));
  }

  private void list(Group.Builder shard) {
    NavigableMap<String, Integer> listed = weights.get(shard.getId());
    boolean isReplaced = !listed.isEmpty() && !dropsTheLastThatCanServe(shard, listed.keySet());
    if (isReplaced) {
      List<String> hosts =
          listed.keySet().stream()
              .sorted(comparing(layout::regionOf, layout.lineOfSuccession(shard)))
              .toList();
      shard.clearHosts().addAllHosts(hosts);
      shard.clearWeights().addAllWeights(hosts.stream().map(listed::get).toList());
    }
    if (isReplaced
        ? !listed.keySet().stream().allMatch(layout::isServing)
        : shard.getHostsCount() > 0) {
      shard.setHindrance("there is no other host to take its objects");
    }
  }
}
