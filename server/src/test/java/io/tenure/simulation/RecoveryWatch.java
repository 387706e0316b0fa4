package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.wire.Group;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Judges P5 while faults last. Whenever its conditions hold for an edge, objects are written
 * through that edge every second, and none may go 10 s without taking a write. A new fault starts
 * the 10 s afresh. The end of a fault does not.
 */
final class RecoveryWatch {
  /** Counts the objects that were watched through an edge for the whole 10 s after a fault. */
  static final String JUDGED = "recoveries judged during a fault";

  private static final long LIMIT_NANOS = SECONDS.toNanos(10);
  private static final long PROBE_NANOS = SECONDS.toNanos(1);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final int MOST_OBJECTS = 2;

  private final World world;
  private final SimCluster cluster;
  private final Clients clients;
  private final BooleanSupplier hasFaults;

  RecoveryWatch(World world, SimCluster cluster, Clients clients, BooleanSupplier hasFaults) {
    this.world = world;
    this.cluster = cluster;
    this.clients = clients;
    this.hasFaults = hasFaults;
  }

  void start() {
    List<Path> paths =
        clients.objects.stream()
            .limit(MOST_OBJECTS)
            .flatMap(object -> cluster.edges.stream().map(edge -> new Path(object, edge)))
            .toList();
    tick(paths);
  }

  private void tick(List<Path> paths) {
    world.after(TICK_NANOS, () -> tick(paths));
    for (SimNode edge : cluster.edges) {
      boolean isPromised = hasFaults.getAsBoolean() && isPromisedAt(edge);
      paths.stream().filter(path -> path.edge.equals(edge)).forEach(path -> path.tick(isPromised));
    }
  }

  /** One object, as it is seen through one edge. */
  private final class Path {
    private final String object;
    private final SimNode edge;

    /** Since when service has been promised, with no new fault. */
    private long promisedNanos;

    private long servedNanos;
    private long probedNanos = -PROBE_NANOS;
    private boolean wasJudged;

    Path(String object, SimNode edge) {
      this.object = object;
      this.edge = edge;
    }

    void tick(boolean isPromised) {
      long nowNanos = world.nowNanos();
      if (!isPromised || world.faultNanos > promisedNanos) {
        promisedNanos = nowNanos;
        wasJudged = false;
      }
      if (nowNanos - Math.max(promisedNanos, servedNanos) > LIMIT_NANOS) {
        throw new AssertionError(
            "P5: during a fault, %s took no write through %s in the 10 s up to %d ms"
                .formatted(object, edge.id(), nowNanos / 1_000_000));
      }
      if (!wasJudged && nowNanos - promisedNanos > LIMIT_NANOS) {
        wasJudged = true;
        cluster.meters.counter(JUDGED).increment();
      }
      if (isPromised && nowNanos - probedNanos >= PROBE_NANOS) {
        probedNanos = nowNanos;
        probe();
      }
    }

    private void probe() {
      Attempt write = clients.write(object, "", 0, false);
      write.onAnswer =
          () -> {
            if (write.succeeded() && write.startNanos >= promisedNanos) {
              servedNanos = world.nowNanos();
            }
          };
      clients.call(write, edge);
    }
  }

  /**
   * P5's conditions, as docs/guarantees.md has them. Two stores and a host reach each other and the
   * edge. No partition is one-way, and none is partial: any other store is cut off from those two,
   * and any other host that can keep a lease is in reach of this edge, or else of none.
   */
  private boolean isPromisedAt(SimNode edge) {
    List<SimNode> stores = running(cluster.stores);
    List<SimNode> quorum = stores.stream().filter(store -> connects(store, edge)).toList();
    List<SimNode> others = stores.stream().filter(store -> !quorum.contains(store)).toList();
    List<SimNode> leaseholders =
        running(cluster.hosts).stream().filter(host -> reachesAny(host, quorum)).toList();
    return edge.isRunning()
        && !hasOneWayCut()
        && quorum.size() >= 2
        && quorum.stream().allMatch(store -> reachesAll(store, quorum))
        && others.stream().noneMatch(store -> reachesAny(store, quorum))
        && leaseholders.stream().allMatch(host -> reachesAll(host, quorum))
        && leaseholders.stream()
            .allMatch(host -> connects(host, edge) || !reachesAny(host, running(cluster.edges)))
        && leaseholders.stream().anyMatch(host -> connects(host, edge) && servesAll(host, edge));
  }

  /** Hosts gain and lose shards in some seeds, and each node hears of that in its own time. */
  private boolean servesAll(SimNode host, SimNode edge) {
    return List.of(host, edge).stream()
        .flatMap(node -> cluster.layoutAt(node).groups(Group.Kind.SHARD).stream())
        .allMatch(shard -> shard.getHostsList().contains(host.id()));
  }

  private boolean hasOneWayCut() {
    List<SimNode> nodes = running(List.copyOf(cluster.network.nodes.values()));
    return nodes.stream()
        .anyMatch(one -> nodes.stream().anyMatch(other -> cluster.network.isCutOneWay(one, other)));
  }

  private boolean reachesAny(SimNode node, List<SimNode> others) {
    return others.stream().anyMatch(other -> connects(node, other));
  }

  private boolean reachesAll(SimNode node, List<SimNode> others) {
    return others.stream().allMatch(other -> connects(node, other));
  }

  private boolean connects(SimNode one, SimNode other) {
    return cluster.network.connects(one, other);
  }

  private static List<SimNode> running(List<SimNode> nodes) {
    return nodes.stream().filter(SimNode::isRunning).toList();
  }
}
