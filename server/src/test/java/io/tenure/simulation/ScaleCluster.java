package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Layout;
import io.tenure.coordinator.Policy;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Any number of nodes, which form a cluster by themselves: three coordinators, and then, unless
 * they are listed, a store, six hosts and three edges in every ten.
 */
final class ScaleCluster {
  private static final List<Role> TEN =
      List.of(
          Role.STORE,
          Role.HOST,
          Role.EDGE,
          Role.HOST,
          Role.HOST,
          Role.EDGE,
          Role.HOST,
          Role.HOST,
          Role.EDGE,
          Role.HOST);
  private static final int JOIN_MILLIS_PER_NODE = 60;
  private static final int SETTLE_MILLIS = 15_000;
  private static final int WELCOME_LIMIT_MILLIS = 60_000;
  private static final int QUIET_MILLIS = 15_000;

  final World world;
  final ScaleNetwork network;
  Policy policy;
  final List<String> regions;
  final List<ScaleProcess> processes = new ArrayList<>();
  final List<String> refusals = new ArrayList<>();
  final MeterRegistry meters = new SimpleMeterRegistry();

  private final Map<Integer, ScaleGroup> groups = new HashMap<>();
  private final TreeMap<Long, Layout> layouts = new TreeMap<>();
  private final TreeMap<Long, Layout> edgesLayouts = new TreeMap<>();

  ScaleCluster(long seed, int nodes, Duration repairAfter) {
    world = new World(seed);
    network = new ScaleNetwork(world);
    regions = List.of("a", "b", "c", "d", "e").subList(0, nodes < 20 ? 3 : 5);
    regions.subList(0, 3).forEach(region -> add(region, Role.COORDINATOR));
    for (int i = 0; processes.size() < nodes; i++) {
      add(regions.get(i % regions.size()), TEN.get(i / regions.size() % TEN.size()));
    }
    policy = new Policy(regions.size(), 6, 1, repairAfter);
  }

  /** Five regions that each have these nodes. The first map waits for all the stores. */
  ScaleCluster(long seed, List<List<Role>> inEachRegion) {
    world = new World(seed);
    network = new ScaleNetwork(world);
    regions = List.of("a", "b", "c", "d", "e");
    regions.subList(0, 3).forEach(region -> add(region, Role.COORDINATOR));
    inEachRegion.forEach(roles -> regions.forEach(region -> add(region, roles)));
    int stores = (int) processes.stream().filter(it -> it.has(Role.STORE)).count();
    policy = new Policy(stores, 6, 1, Duration.ofMinutes(5));
  }

  private void add(String region, Role role) {
    add(region, List.of(role));
  }

  ScaleProcess add(String region, List<Role> roles) {
    int number = processes.size();
    String role = roles.getFirst().name().toLowerCase(Locale.ROOT);
    String id = "%s-%s-%d".formatted(region, role, number);
    return add(
        NodeInfo.newBuilder()
            .setId(id)
            .setRegion(region)
            .setAddress("machine-%d.example:7500".formatted(number))
            .addAllRoles(roles)
            .build());
  }

  ScaleProcess add(NodeInfo info) {
    processes.add(new ScaleProcess(this, info));
    network.add(processes.getLast().node);
    return processes.getLast();
  }

  /** The nodes start in any order, a thousand of them in a minute. */
  void form() {
    int joinMillis = processes.size() * JOIN_MILLIS_PER_NODE;
    for (ScaleProcess process : processes) {
      world.after(
          world.nanosBetween(0, process.has(Role.COORDINATOR) ? 500 : joinMillis),
          process.node::start);
    }
    initUntilFounded();
    world.runFor(joinMillis + SETTLE_MILLIS);
  }

  void initUntilFounded() {
    ScaleProcess seed =
        processes.stream().filter(it -> it.has(Role.COORDINATOR)).findFirst().orElseThrow();
    if (seed.layout.map().getVersion() == 0) {
      seed.init();
      world.after(Duration.ofMillis(100).toNanos(), this::initUntilFounded);
    }
  }

  /** All start within a second, and the coordinators have been told how many stores to expect. */
  void startAllAtOnce() {
    int stores = (int) processes.stream().filter(it -> it.has(Role.STORE)).count();
    policy = new Policy(stores, policy.partitions(), 1, policy.repairAfter());
    processes.forEach(process -> world.after(world.nanosBetween(0, 1000), process.node::start));
    initUntilFounded();
  }

  /** Runs until the map has stopped changing. */
  void settle() {
    for (Layout before = null; before != newest(); world.runFor(QUIET_MILLIS)) {
      before = newest();
    }
  }

  /** Starts one more edge, and returns how long it took to be in every living node's map. */
  long welcomeMillis() {
    add("c", Role.EDGE);
    SimNode newcomer = processes.getLast().node;
    newcomer.start();
    long millis = 0;
    for (; millis < WELCOME_LIMIT_MILLIS && !isKnownEverywhere(newcomer); millis += 100) {
      world.runFor(100);
    }
    return millis;
  }

  private boolean isKnownEverywhere(SimNode node) {
    return processes.stream()
        .allMatch(it -> !it.node.isAlive() || it.layout.node(node.id()).isPresent());
  }

  boolean isFounded() {
    return !layouts.isEmpty();
  }

  List<NodeInfo> seeds() {
    return processes.subList(0, 3).stream().map(process -> process.node.info).toList();
  }

  List<ScaleProcess> alive(Role role) {
    return processes.stream().filter(it -> it.has(role) && it.node.isAlive()).toList();
  }

  Layout newest() {
    return layouts.lastEntry().getValue();
  }

  ScaleGroup coordinators() {
    return groups.get(Layout.MAP_GROUP);
  }

  ScaleGroup group(Group group) {
    return groups.computeIfAbsent(group.getId(), _ -> new ScaleGroup(world, network, group));
  }

  /** An edge must have the others' map without its secret. */
  Layout edgesLayoutOf(ClusterMap map) {
    Layout layout =
        edgesLayouts.computeIfAbsent(
            map.getVersion(),
            version ->
                new Layout(
                    layouts.get(version).map().toBuilder()
                        .clearIdSecret()
                        .setHidesIdSecret(true)
                        .build()));
    assertThat(map.equals(layout.map()))
        .as("version %d is one map for edges", map.getVersion())
        .isTrue();
    return layout;
  }

  /** All other nodes must have the same map under one version, and so can share its layout. */
  Layout layoutOf(ClusterMap map) {
    Layout layout = layouts.computeIfAbsent(map.getVersion(), _ -> new Layout(map));
    assertThat(map.equals(layout.map())).as("version %d is one map", map.getVersion()).isTrue();
    return layout;
  }
}
