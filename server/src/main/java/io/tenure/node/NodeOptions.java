package io.tenure.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.coordinator.Policy;
import io.tenure.host.IdleRelease;
import io.tenure.net.Sockets;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Option;

/** Everything that an operator can set on a node. */
final class NodeOptions {
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final Set<Role> ROLES =
      EnumSet.of(Role.EDGE, Role.HOST, Role.STORE, Role.COORDINATOR);

  @Option(names = "--id", required = true, description = "This node's name, unique in the cluster.")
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

  @Option(names = "--app", paramLabel = "JAR", description = "Host: a jar of object types.")
  List<Path> apps = List.of();

  @Option(
      names = "--idle-release",
      defaultValue = "1m..5m",
      paramLabel = "TIME[..TIME]",
      description =
          "Host: release an object after so long without a call. Within a range, one that has come"
              + " back after pauses is kept longer. Default: ${DEFAULT-VALUE}.")
  IdleRelease idleRelease;

  @Option(
      names = "--object-bytes",
      paramLabel = "N",
      description =
          "Host: memory for its objects. Default: half the heap, or a quarter beside other roles.")
  Long objectBytes;

  @Option(
      names = "--host-threads",
      paramLabel = "N",
      description =
          "Host: threads for objects. Default: one for every eight cores and GiB of heap.")
  int hostThreads =
      Math.clamp(Math.min(Runtime.getRuntime().availableProcessors() / 8, HEAP_BYTES >> 30), 1, 16);

  @Option(
      names = "--edge-threads",
      paramLabel = "N",
      description = "Edge: threads for clients. Default: one for every six cores.")
  int edgeThreads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 6);

  @Option(
      names = "--key-window",
      defaultValue = "1h",
      description = "Store: keep an idempotency key's result so long. Default: ${DEFAULT-VALUE}.")
  Duration keyWindow;

  @Option(
      names = "--checkpoint-bytes",
      paramLabel = "N",
      description = "Store: checkpoint a replica after so much log. Default: ${DEFAULT-VALUE}.")
  long checkpointBytes = 128 << 20;

  @Option(
      names = "--cache-bytes",
      paramLabel = "N",
      description = "Store: memory for RocksDB, outside the heap. Default: ${DEFAULT-VALUE}.")
  long cacheBytes = Math.clamp(HEAP_BYTES / 8, 512L << 20, 4L << 30);

  @Option(
      names = "--initial-stores",
      paramLabel = "N",
      description = "Coordinator: wait for so many stores to begin. Default: ${DEFAULT-VALUE}.")
  int initialStores = 3;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Coordinator: of a new cluster's directory. Default: ${DEFAULT-VALUE}.")
  int partitions = 6;

  @Option(
      names = "--shards-per-store",
      paramLabel = "N",
      description = "Coordinator: how many shards each store leads. Default: ${DEFAULT-VALUE}.")
  int shardsPerStore = 1;

  @Option(
      names = "--repair-after",
      defaultValue = "5m",
      description =
          "Coordinator: replace a node that is silent so long. Default: ${DEFAULT-VALUE}.")
  Duration repairAfter;

  @Option(
      names = "--rtt",
      split = ",",
      paramLabel = "A-B=MS",
      description = "For trials on one machine: pretend that regions are so far apart.")
  Map<String, Integer> pretendRoundTrips = Map.of();

  boolean has(Role role) {
    return roles.contains(role);
  }

  long objectBytes() {
    return objectBytes == null ? HEAP_BYTES / (roles.size() == 1 ? 2 : 4) : objectBytes;
  }

  NodeInfo self() {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion(region)
        .setAddress(advertise == null ? listen : advertise)
        .addAllRoles(EnumSet.copyOf(roles))
        .build();
  }

  Policy policy() {
    return new Policy(initialStores, partitions, shardsPerStore, repairAfter);
  }

  long pretendDelayNanosTo(String other) {
    int millis =
        pretendRoundTrips.getOrDefault(
            region + "-" + other, pretendRoundTrips.getOrDefault(other + "-" + region, 0));
    return MILLISECONDS.toNanos(millis) / 2;
  }

  /** Throws an IllegalArgumentException that says what is wrong. */
  void check() {
    require(id.matches(NAME), "--id takes up to 63 letters, digits, '.', '_' and '-'");
    require(region.matches(NAME), "--region takes up to 63 letters, digits, '.', '_' and '-'");
    require(!roles.isEmpty() && ROLES.containsAll(roles), "--roles takes some of " + ROLES);
    seeds.forEach(Sockets::parse);
    List.of(listen, http).forEach(Sockets::parse);
    require(
        !Set.of("0.0.0.0", "::", "[::]")
            .contains(Sockets.parse(self().getAddress()).getHostString()),
        "other nodes cannot dial " + self().getAddress() + "; give --advertise");
    require(Set.copyOf(seeds).size() == seeds.size(), "--seeds names an address twice");
    require(
        !has(Role.COORDINATOR) || seeds.size() >= 3,
        "a cluster needs three regions: --seeds must name a coordinator in each");
    require(
        edgeThreads > 0
            && edgeThreads <= 256
            && partitions > 0
            && hostThreads > 0
            && shardsPerStore > 0
            && checkpointBytes > 0
            && objectBytes() > 0
            && cacheBytes > 0,
        "counts and sizes must be positive, and --edge-threads at most 256");
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
