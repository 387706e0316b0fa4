package io.tenure.cluster;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.ClusterMapOrBuilder;
import io.tenure.wire.Distance;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.GroupOrBuilder;
import io.tenure.wire.Hashes;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.Site;
import io.tenure.wire.Timeouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One version of the cluster map, indexed for the questions that roles ask of it. */
public final class Layout {
  public static final Layout NONE = new Layout(ClusterMap.getDefaultInstance());
  public static final int MAP_GROUP = 0;
  public static final int UNKNOWN_DISTANCE = Integer.MAX_VALUE;

  private record GroupFromRegion(int group, String region) {}

  private final ClusterMap map;
  private final Timeouts timeouts;
  private final GeneratedNames generatedNames;
  private final Map<String, NodeInfo> nodes = new HashMap<>();
  private final Map<Integer, Group> groups = new HashMap<>();
  private final Map<List<String>, Integer> distances = new HashMap<>();
  private final Map<String, List<Group>> openShards = new TreeMap<>();
  private final Jurisdictions jurisdictions;

  /** By jurisdiction and region, the shards that take its new names. */
  private final Map<String, Map<String, List<Group>>> shardsWithin = new HashMap<>();

  private final Map<Integer, Group> retiredShards = new HashMap<>();
  private final ShareRoutes shareRoutes;

  /** In order. A host asks for every call. */
  private final int[] shardIds;

  private final List<Group> partitions = new ArrayList<>();
  private final Map<Integer, Crew> crews = new ConcurrentHashMap<>();
  private final Map<GroupFromRegion, List<String>> replicaOrders = new ConcurrentHashMap<>();
  private final NavigableMap<String, List<NodeInfo>> nodesByRegion = new TreeMap<>();
  private final NavigableSet<String> regions = new TreeSet<>();
  private final NavigableSet<String> sites = new TreeSet<>();
  private final Set<String> siteNodes = new HashSet<>();
  private final Map<String, List<String>> regionsNearSites = new HashMap<>();
  private final Map<String, String> servingRegions = new HashMap<>();
  private final Map<String, Integer> siteNodeCounts = new HashMap<>();

  public Layout(ClusterMap map) {
    this.map = map;
    this.timeouts = Timeouts.of(map);
    this.generatedNames = new GeneratedNames(map.getCluster());
    this.shareRoutes = new ShareRoutes(map);
    this.jurisdictions = Jurisdictions.in(map);
    for (NodeInfo node : map.getNodesList()) {
      nodes.put(node.getId(), node);
      nodesByRegion.computeIfAbsent(node.getRegion(), _ -> new ArrayList<>()).add(node);
    }
    for (Group group : map.getGroupsList()) {
      groups.put(group.getId(), group);
      if (group.getKind() == Group.Kind.PARTITION) {
        partitions.add(group);
      } else if (group.getFounded() && group.getHostsCount() > 0) {
        openShardsOf(group).computeIfAbsent(group.getHome(), _ -> new ArrayList<>()).add(group);
      }
    }
    this.shardIds =
        groups.values().stream()
            .filter(group -> group.getKind() == Group.Kind.SHARD)
            .mapToInt(Group::getId)
            .sorted()
            .toArray();
    for (Group retired : map.getRetiredShardsList()) {
      retiredShards.put(retired.getId(), retired);
      // A retired shard stays a home if it ever was one, so edges still guess old names right.
      if (retired.getFounded() && openShardsOf(retired).containsKey(retired.getHome())) {
        openShardsOf(retired).get(retired.getHome()).add(retired);
      }
    }
    for (Distance distance : map.getDistancesList()) {
      // Regions on one machine measure 0, and a region must still be nearest to itself.
      int millis = Math.max(1, distance.getRoundTripMillis());
      distances.put(List.of(distance.getFromRegion(), distance.getToRegion()), millis);
      distances.put(List.of(distance.getToRegion(), distance.getFromRegion()), millis);
    }
    nodesByRegion.forEach(
        (place, there) ->
            (areOnlyEdges(there) && !hasOpenShardIn(place) ? sites : regions).add(place));
    sites.forEach(site -> nodesIn(site).forEach(node -> siteNodes.add(node.getId())));
    map.getSitesList().stream().filter(site -> isSite(site.getName())).forEach(this::locate);
  }

  private Map<String, List<Group>> openShardsOf(Group shard) {
    return shard.getJurisdiction().isEmpty()
        ? openShards
        : shardsWithin.computeIfAbsent(shard.getJurisdiction(), _ -> new TreeMap<>());
  }

  public static boolean areOnlyEdges(List<NodeInfo> nodes) {
    return nodes.stream().allMatch(node -> node.getRolesList().equals(List.of(Role.EDGE)));
  }

  private void locate(Site site) {
    regionsNearSites.put(site.getName(), site.getNearestRegionsList());
    site.getNearestRegionsList().stream()
        .filter(this::hasOpenShardIn)
        .findFirst()
        .ifPresent(
            region -> {
              servingRegions.put(site.getName(), region);
              siteNodeCounts.merge(region, nodesIn(site.getName()).size(), Integer::sum);
            });
  }

  /** Whether every node supports this one of the {@link Formats}, so that it may be used. */
  public boolean hasFormat(int format) {
    return Formats.of(map.getFormat()) >= format;
  }

  public ClusterMap map() {
    return map;
  }

  public Jurisdictions jurisdictions() {
    return jurisdictions;
  }

  /** Whether the node lies where it may store or run this group's objects. */
  public boolean mayHold(String node, GroupOrBuilder group) {
    return jurisdictions.allows(group.getJurisdiction(), regionOf(node));
  }

  /** That of a shard, retired or not. */
  public Pool poolOf(int shard) {
    return Pool.of(retiredShards.getOrDefault(shard, group(shard)));
  }

  public Timeouts timeouts() {
    return timeouts;
  }

  public Optional<NodeInfo> node(String id) {
    return Optional.ofNullable(nodes.get(id));
  }

  /** Empty if the node is not in this version of the map. */
  public String regionOf(String node) {
    return nodes.getOrDefault(node, NodeInfo.getDefaultInstance()).getRegion();
  }

  /** Why a node may not join under its id, if there is a reason. */
  public Optional<String> objectionTo(NodeInfo node) {
    String region = regionOf(node.getId());
    return region.isEmpty() || region.equals(node.getRegion())
        ? Optional.empty()
        : Optional.of("the id %s belongs to a node in region %s".formatted(node.getId(), region));
  }

  /** Whether the node may be given duties: it is in the map, and neither draining nor removed. */
  public boolean isServing(String node) {
    NodeInfo info = nodes.get(node);
    return info != null && info.getState() == NodeInfo.State.SERVING;
  }

  /** The places that have more than edges. */
  public NavigableSet<String> regions() {
    return Collections.unmodifiableNavigableSet(regions);
  }

  public NavigableSet<String> sites() {
    return Collections.unmodifiableNavigableSet(sites);
  }

  /**
   * A node's {@code --region} names its place. A place whose nodes are all edges and nothing else
   * is a <em>site</em>, unless it is still the home of a shard. It holds no data, so only its own
   * edges care where it is.
   */
  public boolean isSite(String place) {
    return sites.contains(place);
  }

  public boolean isAtSite(String node) {
    return siteNodes.contains(node);
  }

  /** Only such a node may be a gateway. */
  public boolean isEdgeInRegion(String node) {
    return has(node, Role.EDGE) && !isAtSite(node);
  }

  public boolean isHost(String node) {
    return has(node, Role.HOST);
  }

  private boolean has(String node, Role role) {
    return nodes.getOrDefault(node, NodeInfo.getDefaultInstance()).getRolesList().contains(role);
  }

  public boolean isRegionOrSite(String place) {
    return nodesByRegion.containsKey(place);
  }

  /** A site's regions, the nearest first. It is empty until the site has measured them. */
  public List<String> regionsNear(String site) {
    return regionsNearSites.getOrDefault(site, List.of());
  }

  /** The region whose callers this place's are: itself, or a site's nearest that has a shard. */
  public String regionServing(String place) {
    return servingRegions.getOrDefault(place, place);
  }

  /** How many nodes the region has, with those of the sites that it serves. */
  public int nodesServedBy(String region) {
    return nodesIn(region).size() + siteNodeCounts.getOrDefault(region, 0);
  }

  private Comparator<String> nearestTo(String place) {
    List<String> near = regionsNear(place);
    return near.isEmpty()
        ? comparingInt(region -> roundTripMillis(place, region))
        : comparingInt(region -> near.contains(region) ? near.indexOf(region) : near.size());
  }

  public List<NodeInfo> nodesIn(String region) {
    return Collections.unmodifiableList(nodesByRegion.getOrDefault(region, List.of()));
  }

  /** Whether the node is a store or a coordinator, whose word the cluster takes for anything. */
  public static boolean isTrusted(NodeInfo node) {
    return node.getRolesList().contains(Role.STORE)
        || node.getRolesList().contains(Role.COORDINATOR);
  }

  /** A group with no members and no hosts if it is not in this version of the map. */
  public Group group(int id) {
    return groups.getOrDefault(id, Group.getDefaultInstance());
  }

  public boolean isShard(int id) {
    return Arrays.binarySearch(shardIds, id) >= 0;
  }

  public boolean hasRetired(int shard) {
    return retiredShards.containsKey(shard);
  }

  /** Whether this version of the map can follow a route that begins at this shard. */
  public boolean isOrWasShard(int id) {
    return isShard(id) || hasRetired(id);
  }

  /** The region of a shard, retired or not. Empty if this version of the map does not have it. */
  public String homeRegionOf(int shard) {
    return retiredShards.getOrDefault(shard, group(shard)).getHome();
  }

  /** The shards, retired ones too, that names may have been given as their first home. */
  public List<Group> homes() {
    return Stream.concat(groups(Group.Kind.SHARD).stream(), map.getRetiredShardsList().stream())
        .filter(Group::getFounded)
        .toList();
  }

  /**
   * The shard that has an object by this map, given one that had it or was named as its home. Use
   * this for what the directory or a name says. A shard's own forward may be newer than the map.
   */
  public int shardOf(int start, String object) {
    return shardOfShare(start, Shares.of(object));
  }

  public int shardOfShare(int start, int share) {
    return shareRoutes.follow(start, share);
  }

  /** Whether the shard has given this share away, or has been ordered to. */
  public boolean isLeavingOrGone(int shard, int share) {
    Group group = group(shard);
    return shardOfShare(shard, share) != shard
        || (group.hasTransfer() && ShareTables.bits(group.getTransfer().getShares()).get(share));
  }

  public Crew crew(int shard) {
    return crews.computeIfAbsent(shard, id -> new Crew(this, group(id)));
  }

  public List<Group> groups(Group.Kind kind) {
    return map.getGroupsList().stream().filter(group -> group.getKind() == kind).toList();
  }

  /** Whether there is a directory, and a shard with hosts. Only then can a name be placed. */
  public boolean canServe() {
    return !partitions.isEmpty() && !openShards.isEmpty();
  }

  /** Whether the group has never been given a name, and so holds nothing. */
  public boolean isUnused(GroupOrBuilder group) {
    return !group.getFounded()
        && (group.getKind() == Group.Kind.SHARD
            || (group.getKind() == Group.Kind.PARTITION && awaitsDirectory(map)));
  }

  /**
   * No shard gets hosts before every partition has had a leader, so until then no name is placed.
   * Earlier versions did not wait, and their partitions may hold names before they are founded.
   */
  public static boolean awaitsDirectory(ClusterMapOrBuilder map) {
    List<Group> all = map.getGroupsList();
    return all.stream().anyMatch(it -> it.getKind() == Group.Kind.PARTITION && !it.getFounded())
        && all.stream().allMatch(it -> it.getHostsCount() == 0);
  }

  public boolean hasOpenShardIn(String region) {
    return openShards.containsKey(region);
  }

  /** Whether the region has a shard that could take this object. */
  public boolean hasOpenShardFor(String object, String region) {
    return shardsFor(jurisdictions.of(object)).containsKey(region);
  }

  private Map<String, List<Group>> shardsFor(String jurisdiction) {
    if (jurisdiction.isEmpty()) {
      return openShards;
    }
    Map<String, List<Group>> open = shardsWithin.get(jurisdiction);
    // After a restore, its shards may be the last to get hosts. Its names wait for them.
    return open != null
        ? open
        : groups(Group.Kind.SHARD).stream()
            .filter(shard -> shard.getJurisdiction().equals(jurisdiction))
            .collect(groupingBy(Group::getHome, TreeMap::new, toList()));
  }

  /** The number of partitions never changes, so neither does this. */
  public int partitionOf(String object) {
    return partitions.get(Math.floorMod(Hashes.of(object), partitions.size())).getId();
  }

  /**
   * A home for a new name: in this region, or else in the nearest that has one, and always in the
   * name's jurisdiction. It is the one that the name hashes highest with. It may have given the
   * name's share away: see {@link #shardOf}.
   */
  public int shardForNew(String object, String region) {
    return shardForNew(object, jurisdictions.of(object), region);
  }

  private int shardForNew(String object, String jurisdiction, String region) {
    Map<String, List<Group>> open = shardsFor(jurisdiction);
    List<Group> shards = open.get(region);
    if (shards == null) {
      shards = open.get(Collections.min(open.keySet(), nearestTo(region)));
    }
    long hash = Hashes.of(object);
    return Collections.max(shards, comparingLong(shard -> rank(hash, shard.getId()))).getId();
  }

  /** The one of a region's shards that {@link #shardForNew} would choose. */
  public static int shardAmong(List<Integer> shards, String object) {
    long hash = Hashes.of(object);
    return Collections.max(shards, comparingLong(shard -> rank(hash, shard)));
  }

  private static long rank(long hashOfName, int shard) {
    return Hashes.mix(hashOfName + shard);
  }

  /** A name that nobody has used, and whose home is in this region or the nearest with a shard. */
  public String generateName(String region, RandomGenerator random) {
    return generateName(Jurisdictions.NONE, region, /* mayFollow= */ false, random);
  }

  /** The same within a jurisdiction, whose prefix the name then has. */
  public String generateName(
      String jurisdiction, String region, boolean mayFollow, RandomGenerator random) {
    int follows = mayFollow ? GeneratedNames.MAY_FOLLOW : 0;
    return jurisdictions.named(jurisdiction).map(Jurisdiction::getPrefix).orElse("")
        + generatedNames.generate(
            unique -> shardForNew(unique, jurisdiction, region) | follows, random);
  }

  public boolean generatedHomeMayFollow(String object) {
    return generatedNames.mayFollow(object);
  }

  /** The shard that a {@link GeneratedNames generated name} lives in, or 0 for any other name. */
  public int generatedHome(String object) {
    return generatedNames.shardOf(object);
  }

  /** The shard that the name would live in if this region were the first to write to it. */
  public int homeForNew(String object, String region) {
    int generated = generatedHome(object);
    return generated != 0 ? generated : shardForNew(object, region);
  }

  /** Whether the first groups have been placed, by the distances as they were known then. */
  public boolean isLaidOut() {
    return isLaidOut(map);
  }

  public static boolean isLaidOut(ClusterMapOrBuilder map) {
    return map.getGroupsList().stream().anyMatch(group -> group.getKind() == Group.Kind.PARTITION);
  }

  public int roundTripMillis(String from, String to) {
    return from.equals(to) ? 0 : distances.getOrDefault(List.of(from, to), UNKNOWN_DISTANCE);
  }

  /** The order in which regions serve a shard: its home, its refuge, and then the nearest. */
  public Comparator<String> lineOfSuccession(GroupOrBuilder shard) {
    return comparing((String region) -> !region.equals(shard.getHome()))
        .thenComparing(region -> !region.equals(shard.getRefuge()))
        .thenComparingInt(region -> roundTripMillis(shard.getHome(), region));
  }

  /** Learners win a tie, since one stands beside a member only if that is silent or still empty. */
  public List<String> replicasNearest(String region, int group) {
    return replicaOrders.computeIfAbsent(
        new GroupFromRegion(group, region),
        _ -> {
          List<String> replicas = new ArrayList<>(group(group).getLearnersList());
          replicas.addAll(group(group).getMembersList());
          return nearestFirst(region, replicas);
        });
  }

  public List<String> nearestFirst(String region, List<String> candidates) {
    return candidates.stream().sorted(comparing(this::regionOf, nearestTo(region))).toList();
  }
}
