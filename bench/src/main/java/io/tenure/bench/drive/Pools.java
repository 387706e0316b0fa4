package io.tenure.bench.drive;

import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A lane's HTTP connections, by the region of their clients.
 *
 * <p>Calls to objects that are down wait on connections of their own. Real clients do not share
 * theirs, and so do not stand in line behind such calls.
 */
final class Pools {
  final Balancer balancer = new Balancer();

  private final Lane lane;
  private final Plan plan;
  private final List<List<HttpPool>> usual;
  private final List<List<HttpPool>> forTheDown;
  private final List<HttpPool> anyForTheDown;

  Pools(Lane lane) {
    this.lane = lane;
    this.plan = lane.plan();
    usual = open(plan.edges(), plan.workload().connections(), plan.edgesInUse());
    List<List<URI>> survivors = plan.edges().stream().map(this::survivorsOf).toList();
    int edges = survivors.stream().mapToInt(List::size).sum();
    forTheDown = open(survivors, plan.workload().fault().connections(), edges);
    anyForTheDown = forTheDown.stream().flatMap(List::stream).toList();
  }

  private List<List<HttpPool>> open(List<List<URI>> edges, int connections, int sharedAmong) {
    int size = Math.ceilDiv(connections, lane.share().count() * sharedAmong);
    return edges.stream()
        .map(region -> region.stream().map(edge -> new HttpPool(lane, edge, size)).toList())
        .toList();
  }

  private List<URI> survivorsOf(List<URI> edges) {
    return edges.stream().filter(edge -> !plan.outage().takes(edge)).toList();
  }

  HttpPool pick(Call call) {
    int region = call.request.region();
    HttpPool pool = anyInService(region);
    boolean down = plan.outage().isDown(call.request.object(), call.dueNanos);
    // Set-up opens both kinds.
    boolean opening = call.owner instanceof Sweep && pool.isAllOpen();
    if (!plan.workload().fault().isPlanned() || !(down || opening)) {
      return pool;
    }
    if (forTheDown.get(region).isEmpty()) {
      return down ? anyOf(anyForTheDown) : pool;
    }
    return anyOf(forTheDown.get(region));
  }

  URI pickEdge(int region) {
    return anyInService(region).edge();
  }

  /** In this region, or else in the nearest that has one. A planned kill has its own notice. */
  private HttpPool anyInService(int region) {
    HttpPool pool = anyOf(usual.get(region));
    if (!balancer.isOut(pool.edge()) || plan.outage().takes(pool.edge())) {
      return pool;
    }
    return nearestFirst(region)
        .map(other -> usual.get(other).stream().filter(it -> !balancer.isOut(it.edge())).toList())
        .filter(pools -> !pools.isEmpty())
        .findFirst()
        .map(this::anyOf)
        .orElse(pool);
  }

  /** The clients of each dead edge move to another in their region, or else in the nearest. */
  void leaveDeadEdges() {
    for (int region = 0; region < usual.size(); region++) {
      for (HttpPool pool : usual.get(region)) {
        if (plan.outage().takes(pool.edge())) {
          pool.moveTo(anyOf(nearestSurvivors(region)));
        }
      }
    }
  }

  private Stream<Integer> nearestFirst(int region) {
    return IntStream.range(0, usual.size())
        .boxed()
        .sorted(
            Comparator.comparingLong(
                other -> other == region ? -1 : plan.geography().readFloorNanos(region, other)));
  }

  private List<URI> nearestSurvivors(int region) {
    return nearestFirst(region)
        .map(other -> survivorsOf(plan.edges().get(other)))
        .filter(edges -> !edges.isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(lane.random().nextInt(choices.size()));
  }
}
