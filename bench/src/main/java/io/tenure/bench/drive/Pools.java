package io.tenure.bench.drive;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A lane's HTTP connections, by the region of their clients. Each call goes to any of the region's
 * edges.
 *
 * <p>Calls to objects that are down wait on connections of their own. Real clients do not share
 * theirs, and so do not stand in line behind such calls.
 */
final class Pools {
  // With many edges, each has few connections, and by chance one of them runs out.
  private static final int FURTHER_DRAWS = 3;

  final Balancer balancer = new Balancer();

  private final Lane lane;
  private final Plan plan;
  private final List<List<HttpPool>> usual;
  private final List<List<HttpPool>> forTheDown;

  Pools(Lane lane) {
    this.lane = lane;
    this.plan = lane.plan();
    int usualPerEdge = Math.ceilDiv(plan.workload().connections(), plan.edgesInUse());
    usual = open(plan.edges()::get, _ -> usualPerEdge);
    forTheDown =
        open(
            this::refuges,
            region -> Math.ceilDiv(plan.spareConnections().get(region), refuges(region).size()));
  }

  /** Both functions take the clients' region. All lanes share the connections to an edge. */
  private List<List<HttpPool>> open(
      IntFunction<List<URI>> edges, IntUnaryOperator connectionsPerEdge) {
    List<List<HttpPool>> byRegion =
        new ArrayList<>(Collections.nCopies(plan.edges().size(), List.of()));
    for (int region : plan.clientRegions()) {
      int size = Math.ceilDiv(connectionsPerEdge.applyAsInt(region), lane.share().count());
      byRegion.set(
          region, edges.apply(region).stream().map(it -> new HttpPool(lane, it, size)).toList());
    }
    return byRegion;
  }

  HttpPool pick(Call call) {
    int region = call.request.region();
    HttpPool pool = anyInService(region);
    if (plan.outages().isEmpty()) {
      return pool;
    }
    // Set-up opens both kinds.
    if (call.owner instanceof Sweep && pool.isAllOpen()) {
      HttpPool spare = anyOf(forTheDown.get(region));
      return spare.isAllOpen() ? pool : spare;
    }
    for (Outage outage : plan.outages()) {
      if (outage.isDown(call.request.object(), call.dueNanos)) {
        return anyFreeOf(forTheDown.get(region));
      }
    }
    return pool;
  }

  /** In this region, or else in the nearest that has one. A planned fault has its own notice. */
  HttpPool anyInService(int region) {
    HttpPool pool = anyFreeOf(usual.get(region));
    if (!balancer.isOut(pool.edge()) || !survives(pool.edge())) {
      return pool;
    }
    return nearestFirst(region)
        .map(other -> usual.get(other).stream().filter(it -> !balancer.isOut(it.edge())).toList())
        .filter(pools -> !pools.isEmpty())
        .findFirst()
        .map(this::anyOf)
        .orElse(pool);
  }

  /** The clients of each dead edge move to another in their region, or else beyond it. */
  void leaveEdgesOf(Outage outage) {
    for (int region : plan.clientRegions()) {
      List<URI> survivors = new ArrayList<>(refuges(region));
      Collections.shuffle(survivors, lane.random());
      int turn = 0;
      for (HttpPool pool : usual.get(region)) {
        if (outage.takes(pool.edge())) {
          pool.moveTo(survivors.get(turn++ % survivors.size()));
        }
      }
    }
  }

  void returnToEdgesOf(Outage outage) {
    usual.stream()
        .flatMap(List::stream)
        .filter(pool -> outage.takes(pool.firstEdge()) && !outage.takes(pool.edge()))
        .forEach(HttpPool::moveBack);
  }

  private Stream<Integer> nearestFirst(int region) {
    return IntStream.range(0, plan.edges().size())
        .boxed()
        .sorted(
            Comparator.comparingLong(
                other -> other == region ? -1 : plan.geography().readFloorNanos(region, other)));
  }

  /** Of the edges that no outage of the run takes. */
  private List<URI> refuges(int region) {
    if (plan.workload().fault().scatters()
        && plan.edges().get(region).stream().noneMatch(this::survives)) {
      return plan.edges().stream().flatMap(List::stream).filter(this::survives).toList();
    }
    return nearestFirst(region)
        .map(other -> plan.edges().get(other).stream().filter(this::survives).toList())
        .filter(edges -> !edges.isEmpty())
        .findFirst()
        .orElseThrow();
  }

  boolean survives(URI edge) {
    return plan.outages().stream().noneMatch(outage -> outage.takes(edge));
  }

  private HttpPool anyFreeOf(List<HttpPool> pools) {
    HttpPool pool = anyOf(pools);
    for (int draws = 0; draws < FURTHER_DRAWS && pool.isBusy(); draws++) {
      pool = anyOf(pools);
    }
    return pool;
  }

  private HttpPool anyOf(List<HttpPool> pools) {
    return pools.get(lane.random().nextInt(pools.size()));
  }
}
