package io.tenure.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.edge.http.OriginPolicy;
import io.tenure.net.Sockets;
import io.tenure.raft.FormerStore;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What an operator can set on any node, and on each of its roles. */
final class NodeOptions {
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";
  private static final String UUID = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";
  private static final Set<String> WILDCARDS = Set.of("0.0.0.0", "::", "[::]");
  private static final Set<Role> ROLES =
      EnumSet.of(Role.EDGE, Role.HOST, Role.STORE, Role.COORDINATOR);

  @Option(
      names = "--id",
      description = "Its name, unique in the cluster. Default: made up, and kept in --data.")
  String id;

  @Option(names = "--region", required = true, description = "The region that it runs in.")
  String region;

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      defaultValue = "edge,host,store,coordinator",
      description = "Any of edge, host, store and coordinator. Default: all.")
  List<Role> roles;

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its own folder.")
  Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7500",
      description = "Where other nodes reach it. Default: ${DEFAULT-VALUE}.")
  String listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "What other nodes should dial, if not --listen.")
  String advertise;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7400",
      description = "For health, metrics and an edge's calls. Default: ${DEFAULT-VALUE}.")
  String http;

  @Option(
      names = "--seeds",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Nodes to join by. A new cluster's are its three coordinators, one per region.")
  List<String> seeds;

  // Lets a node whose disk is empty join its cluster, and no other. It has no default because the
  // id is drawn when the cluster is founded. Give it to every node from then on. See
  // journal/founding.md.
  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description =
          "The cluster to join. A node with an empty data folder needs it, unless it waits for its"
              + " cluster to be founded. ./tenure init and ./tenure cluster-id print the id.")
  private String clusterId = "";

  // Keeps a firewall between two nodes from being bypassed through a third. Set it only for that.
  // It gains no speed: failovers took 2.2 to 4.0 s with it, and 2.0 to 3.4 s without. Off because
  // objects stay available in a partial partition, or beside a lossy region, only with detours. See
  // journal/detours.md and journal/bugs/lossy-region-keeps-its-objects.md.
  @Option(
      names = "--no-detours",
      description = "Never reach a node through a third one, nor relay for others.")
  boolean noDetours;

  // Shows distant regions' waits on one machine. Off because it delays every message between
  // regions. Set it only for trials. Its own cost is estimated, not measured, at 1 to 2 µs of CPU a
  // request. See journal/cpu-per-request.md.
  @Option(
      names = "--rtt",
      split = ",",
      paramLabel = "A-B=MS",
      description = "For trials on one machine: pretend that regions are so far apart.")
  Map<String, Integer> pretendRoundTrips = Map.of();

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "How many cores to start threads for, on a shared machine. Default: all.")
  int cores = Runtime.getRuntime().availableProcessors();

  // Turn it off where many nodes start on one machine and get little load, as in tests: it costs
  // each 10 to 25 s of CPU. See journal/warming-up.md.
  @Option(
      names = "--warm-up",
      arity = "1",
      paramLabel = "true|false",
      defaultValue = "${env:TENURE_WARM_UP:-true}",
      description =
          "Edge, host: rehearse calls and failovers in memory at the start, so that the first real"
              + " ones are quick. Default: TENURE_WARM_UP, or else true.")
  boolean warmsUp;

  @Mixin SecurityOptions security;
  @Mixin LimitOptions limits;
  @Mixin BrowserOptions browsers;
  @Mixin TelemetryOptions telemetry;
  @Mixin EdgeOptions edge;
  @Mixin HostOptions host;
  @Mixin StoreOptions store;
  @Mixin ArchiveOptions archive;
  @Mixin CoordinatorOptions coordinator;

  boolean has(Role role) {
    return roles.contains(role);
  }

  int hostThreads() {
    return host.threads(cores, /* isOnlyRole= */ roles.size() == 1);
  }

  /** Empty if none was given. */
  String clusterId() {
    return clusterId.strip().toLowerCase(Locale.ROOT);
  }

  NodeInfo self() {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion(region)
        .setCores(cores)
        .setNewestFormat(Formats.NEWEST)
        .setAddress(address())
        .addAllRoles(EnumSet.copyOf(roles))
        .setWasStore(!has(Role.STORE) && FormerStore.isIn(DataFolder.groupsIn(data)))
        .build();
  }

  OriginPolicy originPolicy() {
    return browsers.policy(http, address());
  }

  /** Where an operator can reach the HTTP port. */
  String httpUrl() {
    InetSocketAddress bound = Sockets.parse(http);
    String scheme = security.httpsFolder == null ? "http://" : "https://";
    return WILDCARDS.contains(bound.getHostString())
        ? scheme + Sockets.parse(address()).getHostString() + ":" + bound.getPort()
        : scheme + http;
  }

  private String address() {
    return advertise == null ? listen : advertise;
  }

  long pretendDelayNanosTo(String other) {
    int millis =
        pretendRoundTrips.getOrDefault(
            region + "-" + other, pretendRoundTrips.getOrDefault(other + "-" + region, 0));
    return MILLISECONDS.toNanos(millis) / 2;
  }

  /** Throws an IllegalArgumentException that says what is wrong. */
  void check() {
    require(
        id == null || id.matches(NAME), "--id takes up to 63 letters, digits, '.', '_' and '-'");
    require(region.matches(NAME), "--region takes up to 63 letters, digits, '.', '_' and '-'");
    require(!roles.isEmpty() && ROLES.containsAll(roles), "--roles takes some of " + ROLES);
    require(
        clusterId().isEmpty() || clusterId().matches(UUID),
        "--cluster-id takes the id that ./tenure cluster-id prints, and not " + clusterId);
    seeds.forEach(Sockets::parse);
    List.of(listen, http).forEach(Sockets::parse);
    require(
        !WILDCARDS.contains(Sockets.parse(address()).getHostString()),
        "other nodes cannot dial " + address() + "; give --advertise");
    require(Set.copyOf(seeds).size() == seeds.size(), "--seeds names an address twice");
    require(
        !has(Role.COORDINATOR) || seeds.size() >= 3,
        "a cluster needs three regions: --seeds must name a coordinator in each");
    require(
        !has(Role.HOST) || !host.app.jars.isEmpty() || host.app.acceptsDeploys(),
        "a host needs object types: give --app JAR, or --accept-deploys FILE");
    require(
        !host.app.acceptsUnsignedDeploys || security.tlsFolder == null,
        "with --accept-unsigned-deploys, any node's certificate could run code here; give --accept-deploys FILE instead");
    require(cores > 0, "--cores must be positive");
    originPolicy();
    telemetry.check();
    edge.check();
    host.check();
    store.check();
    archive.check();
    coordinator.check();
    security.check(this);
    limits.check();
  }

  static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
