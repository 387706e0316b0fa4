package io.tenure.bench;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.tenure.bench.drive.Outage;
import io.tenure.bench.drive.Plan;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.workload.Geography;
import io.tenure.bench.workload.Incident;
import io.tenure.bench.workload.Workload;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * {@code edges} are by region. The clients sit in {@code clientRegions}. Only a cluster.json names
 * the nodes.
 */
record Cluster(
    Map<String, List<URI>> edges,
    Set<String> clientRegions,
    Geography geography,
    String roundTrips,
    List<Node> nodes) {
  private static final int FEWEST_SPARE = 20;
  // One for the probe, and some for the workload's own calls.
  private static final double SPARE_PER_OBJECT = 1.25;

  /** This part of the spare connections goes to all regions alike, so that each has some. */
  private static final double DEALT_EVENLY = 0.1;

  /** {@code pid} is 0 for a node on another machine. */
  record Node(String id, String region, List<String> roles, URI url, long pid, Path data) {}

  Map<String, Long> pids() {
    return new TreeMap<>(nodes.stream().collect(toMap(Node::id, Node::pid, (pid, _) -> pid)));
  }

  List<Node> killedBy(Workload.Fault fault) {
    List<Node> killed = fault.isPlanned() ? named(fault.victim()) : List.of();
    if (killed.stream().anyMatch(node -> node.pid() == 0)) {
      throw new IllegalArgumentException("'%s' is not on this machine".formatted(fault.victim()));
    }
    return killed;
  }

  private List<Node> named(String victim) {
    List<Node> named =
        nodes.stream().filter(node -> List.of(node.id(), node.region()).contains(victim)).toList();
    if (named.isEmpty()) {
      throw new IllegalArgumentException(
          "'%s' is no node or region; the nodes are %s".formatted(victim, pids().keySet()));
    }
    return named;
  }

  Plan.Ground ground(Workload workload) {
    killedBy(workload.fault());
    List<Outage.Victims> victims = workload.incidents().stream().map(this::victims).toList();
    Set<URI> lost = victims.stream().flatMap(each -> each.edges().stream()).collect(toSet());
    if (edges.values().stream().allMatch(lost::containsAll)) {
      throw new IllegalArgumentException("the faults would leave the clients no edge");
    }
    List<Integer> clients =
        IntStream.range(0, geography.size())
            .filter(region -> clientRegions.contains(geography.name(region)))
            .boxed()
            .toList();
    return new Plan.Ground(
        geography, edgesInOrder(), clients, victims, spareConnections(workload, victims));
  }

  /**
   * By the region of their clients. Most calls to lost objects come from the objects' home, so that
   * region gets most. A region that loses little needs few, and edges have few to give.
   */
  private List<Integer> spareConnections(Workload workload, List<Outage.Victims> victims) {
    int most = victims.isEmpty() ? 0 : workload.fault().connections();
    double allLost =
        clientRegions.stream().mapToDouble(region -> shareLost(region, victims, workload)).sum();
    List<Integer> byRegion = new ArrayList<>();
    for (int region = 0; region < geography.size(); region++) {
      double lost = shareLost(geography.name(region), victims, workload);
      if (!clientRegions.contains(geography.name(region))) {
        byRegion.add(0);
      } else if (clientRegions.size() == 1) {
        double objects = lost * workload.census().active();
        byRegion.add(Math.min(most, FEWEST_SPARE + (int) (SPARE_PER_OBJECT * objects)));
      } else {
        double even = 1.0 / clientRegions.size();
        double byLoss = allLost == 0 ? even : lost / allLost;
        byRegion.add((int) Math.ceil(most * (DEALT_EVENLY * even + (1 - DEALT_EVENLY) * byLoss)));
      }
    }
    return byRegion;
  }

  private double shareLost(String region, List<Outage.Victims> victims, Workload workload) {
    return victims.stream().mapToDouble(each -> shareLost(region, each, workload)).max().orElse(0);
  }

  /** Of the objects that a region's clients call, if each region's hosts share theirs evenly. */
  private double shareLost(String region, Outage.Victims victims, Workload workload) {
    List<Node> hosts = nodes.stream().filter(node -> node.roles().contains("host")).toList();
    double share = 0;
    for (Node host : hosts) {
      if (victims.nodes().contains(host.id())) {
        double ofRegion = region.equals(host.region()) ? 1 : workload.shares().remote();
        share += ofRegion / hosts.stream().filter(it -> it.region().equals(host.region())).count();
      }
    }
    return share;
  }

  private Outage.Victims victims(Incident incident) {
    // Clients that are cut off with their region have nowhere to go, and nothing to see.
    boolean inside = incident.withClients() && clientRegions.equals(Set.of(incident.victim()));
    List<Node> lost = inside ? List.of() : named(incident.victim());
    return new Outage.Victims(
        incident,
        lost.stream().map(Node::id).collect(toSet()),
        lost.stream().map(Node::url).collect(toSet()));
  }

  private List<List<URI>> edgesInOrder() {
    return IntStream.range(0, geography.size())
        .mapToObj(region -> edges.getOrDefault(geography.name(region), List.of()))
        .toList();
  }

  Site site() {
    return new Site(
        geography,
        edgesInOrder(),
        pids(),
        new TreeMap<>(nodes.stream().collect(toMap(Node::id, Node::url))),
        nodes.stream().collect(toMap(Node::id, Node::data)));
  }
}
