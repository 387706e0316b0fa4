package io.tenure.bench;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.tenure.bench.drive.Outage;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.workload.Geography;
import io.tenure.bench.workload.Workload;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** {@code edges} are those that clients use, by region. Only a cluster.json names the nodes. */
record Cluster(
    Map<String, List<URI>> edges, Geography geography, String roundTrips, List<Node> nodes) {

  /** {@code pid} is 0 for a node on another machine. */
  record Node(String id, String region, List<String> roles, URI url, long pid) {}

  Map<String, Long> pids() {
    return new TreeMap<>(nodes.stream().collect(toMap(Node::id, Node::pid)));
  }

  List<Node> killedBy(Workload.Fault fault) {
    List<Node> killed =
        nodes.stream()
            .filter(node -> List.of(node.id(), node.region()).contains(fault.victim()))
            .toList();
    if (fault.isPlanned() && (killed.isEmpty() || killed.stream().anyMatch(n -> n.pid() == 0))) {
      throw new IllegalArgumentException(
          "'%s' is no node or region on this machine; the nodes are %s"
              .formatted(fault.victim(), pids().keySet()));
    }
    return killed;
  }

  Outage.Victims victims(Workload.Fault fault) {
    List<Node> killed = killedBy(fault);
    Set<URI> urls = killed.stream().map(Node::url).collect(toSet());
    if (edges.values().stream().allMatch(urls::containsAll)) {
      throw new IllegalArgumentException("the kill would leave the clients no edge");
    }
    return new Outage.Victims(killed.stream().map(Node::id).collect(toSet()), urls);
  }

  Site site() {
    return new Site(
        geography,
        IntStream.range(0, geography.size())
            .mapToObj(region -> edges.getOrDefault(geography.name(region), List.of()))
            .toList(),
        pids(),
        new TreeMap<>(nodes.stream().collect(toMap(Node::id, Node::url))));
  }
}
