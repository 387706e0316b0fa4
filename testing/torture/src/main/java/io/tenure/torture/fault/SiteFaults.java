package io.tenure.torture.fault;

import static java.util.Comparator.comparingDouble;

import io.tenure.testkit.Reply;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Faults of sites, and of the gateway that region a's site is using. */
record SiteFaults(Stage stage, Cluster cluster, ProcessFaults processes, NetworkFaults network) {
  Trouble begin(Fault fault) {
    return switch (fault) {
      case KILL_GATEWAY -> processes.kill(List.of(gatewayInUse()));
      case FREEZE_GATEWAY -> processes.freeze(gatewayInUse());
      case GATEWAY_WITHOUT_HOSTS ->
          network.cutWithDetour(List.of(gatewayInUse()), cluster.with(Role.HOST));
      case GATEWAY_WITHOUT_SITES -> network.cutWithDetour(List.of(gatewayInUse()), sites());
      case KILL_SITES -> processes.kill(sites());
      default -> throw new IllegalArgumentException(fault + " is no fault of sites");
    };
  }

  private List<Node> sites() {
    return cluster.where(node -> !Cluster.REGIONS.contains(node.region()));
  }

  /** The one that carries the most within a second. */
  private Node gatewayInUse() {
    Map<Node, Double> before =
        cluster.with(Role.EDGE).stream()
            .filter(node -> node.region().equals("a"))
            .collect(Collectors.toMap(node -> node, SiteFaults::messagesCarriedBy));
    stage.pause(1000, 1000);
    return before.keySet().stream()
        .max(comparingDouble(node -> messagesCarriedBy(node) - before.get(node)))
        .orElseThrow();
  }

  private static double messagesCarriedBy(Node edge) {
    return edge.ask("/metrics")
        .map(Reply::body)
        .orElse("")
        .lines()
        .filter(line -> line.startsWith("tenure_gateway_messages_total"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
