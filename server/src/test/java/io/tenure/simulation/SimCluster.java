package io.tenure.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.edge.HostLane;
import io.tenure.edge.Lane;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.routing.Hints;
import io.tenure.gateway.Courier;
import io.tenure.gateway.Gateway;
import io.tenure.gateway.GatewayIntake;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.group.StampedMachine;
import io.tenure.host.Host;
import io.tenure.host.HostDispatcher;
import io.tenure.host.code.CodeSource;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.state.HostBudgets;
import io.tenure.host.state.MemoryBudget;
import io.tenure.legacy.EarlierFormats;
import io.tenure.node.MappedGroups;
import io.tenure.runtime.Application;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Turns;
import io.tenure.runtime.outgoing.EffectThreads;
import io.tenure.store.directory.Partition;
import io.tenure.store.shard.Shard;
import io.tenure.store.shard.StoredShares;
import io.tenure.wire.Address;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.CallRouter;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.DirectoryEntry;
import io.tenure.wire.Distance;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Methods;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.Role;
import io.tenure.wire.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three regions: a store in each, four hosts and two edges; one partition and two shards. */
final class SimCluster {
  static final long PLENTY_OF_BYTES = 1 << 30;

  /** From this seed on, region a has three shards, and a {@link Mover} moves shares too. */
  static final long FIRST_SEED_WITH_TRANSFERS = 900_000_000_000L;

  /** In the billion seeds from this one, most clients are at two sites, behind gateways. */
  static final long FIRST_SEED_WITH_SITES = 14_000_000_000L;

  /** It has a copy of the partition too, which region c asks first. */
  private static final String LEARNER = "c-host";

  private static final long ROOM_FOR_A_FEW_LEASES = 600;
  private static final ObjectType TAPE = Application.of(Tape.class).type("tape").orElseThrow();
  private static final ObjectType LOBBY = Application.of(Lobby.class).type("lobby").orElseThrow();

  final SimNetwork network;
  final List<SimNode> stores;
  final List<SimNode> hosts;
  final List<SimNode> edges;

  /** Empty without sites. */
  final List<SimNode> gateways;

  final List<SimGroup> groups = new ArrayList<>();
  final MeterRegistry meters = new SimpleMeterRegistry();

  final Layout layout;

  /** By node, for those that have heard of one. */
  final Map<String, Layout> laterLayouts = new HashMap<>();

  /** The types that hosts serve besides the tape and the lobby. */
  Function<String, Optional<ObjectType>> otherTypes = _ -> Optional.empty();

  /** Unless it is null, it gives each host that starts its code, in place of those types. */
  BiFunction<SimNode, CallRouter, CodeSource> deployedCode;

  /** Null unless a test runs the effects itself. */
  EffectThreads effectThreads;

  /** How long each turn takes that starts from now on, or 0 to leave it to chance. */
  long fixedTurnNanos;

  /**
   * How long a host keeps an idle object, from its next start on. Null leaves it to the weather.
   */
  Duration idleRelease;

  /** What each host may hold. */
  long objectBytes = PLENTY_OF_BYTES;

  /** What a host's buffers are shares of, from its next start on. */
  long heapBytes = Runtime.getRuntime().maxMemory();

  /** A test whose nodes lie to each other turns this off. */
  boolean checksLeases = true;

  private record Amendment(Layout base, List<Group> groups, Layout amended) {}

  private final Map<String, Amendment> amendments = new HashMap<>();
  private final World world;
  private final Weather weather;
  private final Map<Integer, LeaseOracle> oracles = new TreeMap<>();
  private final Map<String, Integer> homes = new HashMap<>();
  private final Map<Address, Machine> unwrapped = new HashMap<>();
  private final Map<String, Set<Integer>> shardsThatRefused = new HashMap<>();
  private final int loopsPerHost;
  private int lanesPerEdge = 1;
  private boolean areEffectsBrief;

  SimCluster(World world, Weather weather) {
    this(world, weather, 1);
  }

  SimCluster(World world, Weather weather, int loopsPerHost) {
    this.loopsPerHost = loopsPerHost;
    this.world = world;
    this.weather = weather;
    this.network = new SimNetwork(world, this::overhear);
    stores =
        nodes(node -> groups.forEach(group -> group.boot(node)), "a-store", "b-store", "c-store");
    hosts = nodes(this::bootHost, "a-host-1", "a-host-2", "b-host", "c-host");
    if (hasSites()) {
      gateways = nodes(this::bootEdge, "a-edge", "a-edge-2", "b-edge", "c-edge");
      List<SimNode> sites = nodes(this::bootEdge, "s-edge", "t-edge");
      edges = List.of(sites.getFirst(), sites.getLast(), gateways.getFirst());
    } else {
      gateways = List.of();
      edges = nodes(this::bootEdge, "a-edge", "c-edge");
    }
    ClusterMap.Builder map = ClusterMap.newBuilder().setVersion(1).setFormat(Formats.NEWEST);
    // So the shards audit their objects after each transfer, which must never harm a sound one.
    map.setUpgradedFrom(EarlierFormats.SECOND);
    network.nodes.values().forEach(node -> map.addNodes(node.info));
    for (String pair : List.of("ab", "ac", "bc")) {
      String from = pair.substring(0, 1);
      String to = pair.substring(1);
      int millis = SimNetwork.roundTripMillis(from, to);
      map.addDistances(
          Distance.newBuilder().setFromRegion(from).setToRegion(to).setRoundTripMillis(millis));
    }
    if (hasSites()) {
      map.addSites(Site.newBuilder().setName("s").addAllNearestRegions(List.of("a", "b", "c")));
      map.addSites(Site.newBuilder().setName("t").addAllNearestRegions(List.of("c", "a", "b")));
    }
    map.addGroups(addGroup(1, Group.Kind.PARTITION, 1, 0, 2).toBuilder().addLearners(LEARNER));
    groups.getFirst().addLearner(network.nodes.get(LEARNER));
    map.addGroups(addGroup(2, Group.Kind.SHARD, 0, 1, 2));
    map.addGroups(addGroup(3, Group.Kind.SHARD, 2, 0, 1));
    if (hasTransfers()) {
      map.addGroups(addGroup(4, Group.Kind.SHARD, 0, 2, 1));
      map.addGroups(addGroup(5, Group.Kind.SHARD, 0, 1, 2));
    }
    layout = new Layout(map.build());
    network.nodes.values().forEach(SimNode::start);
  }

  /** These nodes' maps name the format from now on. Lower it only before the first call. */
  void setFormat(int format, Collection<SimNode> nodes) {
    nodes.forEach(
        node ->
            laterLayouts.put(
                node.id(), new Layout(layoutAt(node).map().toBuilder().setFormat(format).build())));
  }

  /** Every node's map says from now on that the cluster had this format before its upgrade. */
  void setUpgradedFrom(int format) {
    for (SimNode node : network.nodes.values()) {
      ClusterMap.Builder map = laterLayouts.getOrDefault(node.id(), layout).map().toBuilder();
      laterLayouts.put(
          node.id(), new Layout(map.setFormat(Formats.NEWEST).setUpgradedFrom(format).build()));
    }
  }

  /** Changes every host's jar, as a reload does. */
  void deploy(Function<String, Optional<ObjectType>> types) {
    otherTypes = types;
    hosts.stream()
        .filter(SimNode::isAlive)
        .forEach(host -> loopsOf(host).forEach(Host::releaseObjects));
  }

  /** The map as this node knows it. */
  Layout layoutAt(SimNode node) {
    Layout base = laterLayouts.getOrDefault(node.id(), layout);
    Amendment known = amendments.get(node.id());
    if (known != null && !known.base().equals(base)) {
      amendGroups(node, known.groups());
    }
    return known == null ? base : amendments.get(node.id()).amended();
  }

  /** From now on, whatever map the node has is merged with these parts of groups. */
  void amendGroups(SimNode node, List<Group> parts) {
    Layout base = laterLayouts.getOrDefault(node.id(), layout);
    ClusterMap.Builder map = base.map().toBuilder();
    for (Group.Builder group : map.getGroupsBuilderList()) {
      parts.stream().filter(it -> it.getId() == group.getId()).forEach(group::mergeFrom);
    }
    amendments.put(node.id(), new Amendment(base, parts, new Layout(map.build())));
  }

  boolean hasSites() {
    return world.seed / 1_000_000_000 == FIRST_SEED_WITH_SITES / 1_000_000_000;
  }

  boolean hasTransfers() {
    return world.seed >= FIRST_SEED_WITH_TRANSFERS;
  }

  /** By what has been committed. */
  StoredShares sharesOf(int shard) {
    return oracles.get(shard).shares;
  }

  boolean hasAlarm(String object) {
    return oracles.get(homeOf(object)).hasAlarm(object);
  }

  /** The store's present replicas of shards. */
  List<Shard> shardsAt(SimNode store) {
    return oracles.keySet().stream()
        .map(id -> (Shard) unwrapped.get(Address.replica(store.id(), id)))
        .toList();
  }

  List<Shard> leadingShards() {
    return oracles.keySet().stream()
        .filter(id -> groups.get(id - 1).leader() != null)
        .map(id -> (Shard) unwrapped.get(Address.replica(groups.get(id - 1).leader().id(), id)))
        .toList();
  }

  Lane laneOf(SimNode edge) {
    int lane = lanesPerEdge == 1 ? 0 : world.random.nextInt(lanesPerEdge);
    return (Lane) edge.mailboxes.get(Address.edgeLane(edge.id(), lane).mailbox());
  }

  static List<Host> loopsOf(SimNode host) {
    var dispatcher = (HostDispatcher) host.mailboxes.get(Address.host(host.id()).mailbox());
    return dispatcher.hosts().stream().map(Host.class::cast).toList();
  }

  /** Each call then goes to one of so many lanes, which share no hints. */
  void splitEdgesInto(int lanes) {
    lanesPerEdge = lanes;
    edges.forEach(this::bootEdge);
  }

  private List<SimNode> nodes(Consumer<SimNode> boot, String... ids) {
    List<SimNode> nodes = new ArrayList<>();
    for (String id : ids) {
      NodeInfo.Builder info = NodeInfo.newBuilder().setId(id).setRegion(id.substring(0, 1));
      if (hasSites()) {
        info.addRoles(Role.valueOf(id.split("-", -1)[1].toUpperCase(Locale.ROOT)));
      }
      nodes.add(new SimNode(world, info.build(), weather.drawClockRate(world), boot));
      network.nodes.put(id, nodes.getLast());
    }
    return nodes;
  }

  private Group addGroup(int id, Group.Kind kind, Integer... storeIndexes) {
    List<SimNode> members = Stream.of(storeIndexes).map(stores::get).toList();
    Group.Builder group =
        Group.newBuilder()
            .setId(id)
            .setKind(kind)
            .setFounded(true)
            .setHome(members.getFirst().info.getRegion())
            .addAllMembers(members.stream().map(SimNode::id).toList());
    if (kind == Group.Kind.PARTITION) {
      Machine.Factory partitions = parts -> new Partition(parts, oracles::containsKey);
      groups.add(
          new SimGroup(
              world, network, id, members, stamped(partitions), (entry, _) -> note(entry)));
      return group.build();
    }
    var oracle = new LeaseOracle(id, weather.eventsKept());
    oracles.put(id, oracle);
    groups.add(
        new SimGroup(
            world,
            network,
            id,
            members,
            stamped(
                parts ->
                    new Shard(
                        parts,
                        weather.keyWindow(),
                        weather.eventsKept(),
                        () -> ROOM_FOR_A_FEW_LEASES,
                        (object, isUsable) ->
                            layoutAt(network.nodes.get(parts.node()))
                                .crew(id)
                                .choose(object, isUsable),
                        new MappedGroups(() -> layoutAt(network.nodes.get(parts.node()))))),
            (entry, index) -> {
              if (checksLeases) {
                oracle.committed(entry, index);
              }
            }));
    return group.addAllHosts(hosts.stream().map(SimNode::id).toList()).build();
  }

  private Machine.Factory stamped(Machine.Factory machines) {
    return parts -> {
      Machine.Factory noting =
          inner -> {
            Machine machine = machines.create(inner);
            unwrapped.put(Address.replica(parts.node(), parts.group()), machine);
            return machine;
          };
      return StampedMachine.around(
              noting, () -> layoutAt(network.nodes.get(parts.node())).map().getFormat())
          .create(parts);
    };
  }

  private void bootEdge(SimNode node) {
    for (int lane = 0; lane < lanesPerEdge; lane++) {
      Address address = Address.edgeLane(node.id(), lane);
      node.mailboxes.put(
          address.mailbox(), new Lane(context(node, address), new Hints(1000), Budgets.ofHeap()));
    }
    if (hasSites()) {
      Address address = Address.gateway(node.id());
      node.mailboxes.put(address.mailbox(), new Gateway(context(node, address)));
    }
  }

  private void bootHost(SimNode node) {
    Address address = Address.host(node.id());
    List<Host> loops =
        IntStream.range(0, loopsPerHost).mapToObj(i -> newHost(node, address, i)).toList();
    IntStream.range(0, loopsPerHost).forEach(i -> loops.get(i).serveLoop(i, loopsPerHost));
    var dispatcher = new HostDispatcher(loops);
    node.mailboxes.put(address.mailbox(), dispatcher);
    node.mailboxes.put(
        Address.gatewayIntake(node.id()).mailbox(),
        new GatewayIntake(() -> layoutAt(node), dispatcher, network.outbox(address)));
    if (node.id().equals(LEARNER)) {
      groups.getFirst().boot(node);
    }
  }

  private Host newHost(SimNode node, Address address, int number) {
    Context context = context(node, address);
    ObjectType watched = watch(TAPE, node);
    // A turn takes time, and the host may be frozen before it starts or before it has finished.
    Turns turns =
        new SimTurns(
            context.loop(),
            () -> world.nanosBetween(0, 2),
            () ->
                fixedTurnNanos > 0
                    ? fixedTurnNanos
                    : weather.hasFlood()
                        ? world.nanosBetween(5, 15)
                        : world.nanosBetween(0, world.chance(0.02) ? 300 : 2));
    // An effect takes up to a few seconds, and cannot be interrupted.
    EffectThreads threads =
        task -> {
          if (effectThreads != null) {
            return effectThreads.start(task);
          }
          context
              .loop()
              .after(
                  world.nanosBetween(0, world.chance(0.2) && !areEffectsBrief ? 5000 : 50), task);
          return () -> {};
        };
    HostLane lane = newHostLane(node, number, context);
    return new Host(
        context,
        deployedCode != null
            ? deployedCode.apply(node, lane)
            : CodeSource.fixed(
                type ->
                    switch (type) {
                      case "lobby" -> Optional.of(LOBBY);
                      case "tape" -> Optional.of(watched);
                      default -> otherTypes.apply(type).map(it -> watch(it, node));
                    }),
        turns,
        IdleRelease.after(idleRelease == null ? weather.idleRelease() : idleRelease),
        new MemoryBudget(() -> objectBytes, () -> false, () -> false, HostBudgets.of(heapBytes)),
        lane,
        threads);
  }

  /** For a test whose fault has to come after an effect has ended. */
  void makeEffectsBrief() {
    areEffectsBrief = true;
  }

  private ObjectType watch(ObjectType type, SimNode host) {
    return new WatchedType(type, it -> turnStarts(host, it), it -> emptyReadStarts(host, it));
  }

  /** Whatever an object sends is held against the leases, as its turns are. */
  private HostLane newHostLane(SimNode node, int number, Context host) {
    Address address = Address.hostLane(node.id(), number);
    Outbox watched =
        (to, message) -> {
          if (message instanceof Call call
              && !call.getMethod().equals(Methods.RELEASE_ANSWERS)
              && !call.getObject().equals(RegistryCalls.OBJECT)) {

            turnStarts(node, call.getOrigin().getObject());
          }
          network.outbox(address).send(to, message);
        };
    var context =
        new Context(
            node.info, address, host.loop(), watched, host.random(), host.layouts(), meters);
    var lane = new HostLane(context, new Hints(1000), Budgets.ofHeap());
    node.mailboxes.put(address.mailbox(), lane);
    return lane;
  }

  private void note(ByteString directoryEntry) {
    Records.parse(DirectoryEntry.parser(), directoryEntry)
        .getHomesList()
        .forEach(home -> homes.putIfAbsent(home.getObject(), home.getShard()));
  }

  String generateName() {
    return layout.generateName(world.pick(List.copyOf(layout.regions())), world.random);
  }

  /** Null if the name has none yet. */
  Integer homeOf(String object) {
    int generated = layout.generatedHome(object);
    Integer home = generated != 0 ? Integer.valueOf(generated) : homes.get(object);
    List<Integer> having =
        oracles.keySet().stream().filter(it -> oracles.get(it).has(object)).toList();
    if (having.size() > 1) {
      throw new AssertionError("P0: %s is in the shards %s".formatted(object, having));
    }
    // If the forwards lead in a circle, the object is between two shards.
    for (int hops = 1; home != null && hops < oracles.size(); hops++) {
      int next = oracles.get(home).movedTo(object);
      home = next == 0 ? home : Integer.valueOf(next);
    }
    if (having.isEmpty() || having.contains(home)) {
      return home;
    } else if (oracles.values().stream().anyMatch(it -> it.isHandingOverShareOf(object))) {
      return having.getFirst();
    }
    throw new AssertionError(
        "P0: %s is in shard %s, but its forwards lead to %s".formatted(object, having, home));
  }

  /** The region in which the object lives, by what has been committed. */
  String regionOf(String object) {
    Integer home = homeOf(object);
    return home == null ? "" : layout.group(home).getHome();
  }

  boolean hasMoveUnderWay(String object) {
    return oracles.values().stream().anyMatch(oracle -> oracle.isInMidMove(object));
  }

  /**
   * Whether a shard that did not become the name's home has turned a claim of it away, while
   * another has granted one.
   */
  boolean wasClaimedInVain(String object) {
    return oracles.values().stream().anyMatch(oracle -> oracle.hasGranted(object))
        && shardsThatRefused.getOrDefault(object, Set.of()).stream()
            .anyMatch(shard -> !oracles.get(shard).hasGranted(object));
  }

  /** The fence must not hide a host's mistake: no honest batch of a living tenancy meets it. */
  private void overhear(Message message) {
    if (message instanceof BatchResult result) {
      if (checksLeases && result.getVerdict() == BatchResult.Verdict.FENCED) {
        throw new AssertionError(
            "fence: shard %d has refused batch %d of tenancy %d"
                .formatted(result.getShard(), result.getNumber(), result.getTenancy()));
      }
      for (ClaimResult claim : result.getClaimsList()) {
        if (claim.getHasNoHome() || claim.getLease().getMovedTo() != 0) {
          shardsThatRefused
              .computeIfAbsent(claim.getObject(), _ -> new HashSet<>())
              .add(result.getShard());
        }
      }
    }
  }

  /** The edge tells the host to claim an object, if the object has a home by now. */
  void claimAhead(String object, SimNode edge, SimNode host) {
    Integer home = homeOf(object);
    if (home != null) {
      ClaimAhead claim = ClaimAhead.newBuilder().setShard(home).setObject(object).build();
      network.outbox(Address.edgeLane(edge.id(), 0)).send(Address.host(host.id()), claim);
    }
  }

  /** As an edge would that has chosen this host. Nobody waits for the answer. */
  void readAt(String object, SimNode edge, SimNode host) {
    Integer home = homeOf(object);
    if (home != null) {
      Call.Builder call = Call.newBuilder().setObject(object).setMethod("read").setChosen(true);
      network
          .outbox(Address.edgeLane(edge.id(), 0))
          .send(Address.host(host.id()), call.setShard(home).build());
    }
  }

  /** Only a lease in the name's home counts, and so none before it has one. */
  private void turnStarts(SimNode host, String object) {
    if (!checksLeases) {
      return;
    }
    Integer home = homeOf(object);
    if (home == null
        || (weather.clocksAreSound() && !oracles.get(home).holderOf(object).equals(host.id()))) {
      throw new AssertionError(
          "P0: %s acted for %s without its lease. Its home is %s, and the shards say %s"
              .formatted(
                  host.id(),
                  object,
                  home,
                  oracles.values().stream()
                      .map(it -> it.describe(object).toString().replaceAll("\\s+", " "))
                      .toList()));
    }
  }

  /** It needs no ordinary lease only while nobody else can have one. */
  private void emptyReadStarts(SimNode host, String object) {
    if (isInUse(object) && weather.clocksAreSound()) {
      turnStarts(host, object);
    }
  }

  /** Whether the name has a home or, if it is a generated one, has ever had a lease. */
  boolean isInUse(String object) {
    int generated = layout.generatedHome(object);
    return generated == 0
        ? homes.containsKey(object)
        : oracles.get(homeOf(object)).hasGranted(object);
  }

  Context context(SimNode node, Address address) {
    Outbox outbox = network.outbox(address);
    return new Context(
        node.info,
        address,
        node.loop(),
        address.isHost() ? Courier.ofHost(node.loop(), outbox) : outbox,
        world.random.split(),
        () -> layoutAt(node),
        meters);
  }
}
