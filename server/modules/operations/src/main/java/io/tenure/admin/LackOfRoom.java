package io.tenure.admin;

import io.tenure.cluster.Layout;
import io.tenure.wire.CallRate;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import io.tenure.wire.Vitals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Warns of a loss that the survivors could not carry, before it happens. It compares the cores that
 * the nodes in question use now with the idle cores of those that would stand in for them.
 */
final class LackOfRoom {
  /** With fewer calls, a node's use of the CPU is mostly not their doing. */
  private static final int LEAST_CALLS_PER_SECOND = 500;

  private final Layout layout;
  private final Function<String, Vitals> vitals;

  /** A silent node has the default vitals. */
  LackOfRoom(Layout layout, Function<String, Vitals> vitals) {
    this.layout = layout;
    this.vitals = vitals;
  }

  List<String> warnings() {
    Map<String, Set<String>> crewsByHost = new TreeMap<>();
    Map<String, Set<String>> crewsByHome = new TreeMap<>();
    for (Group shard : layout.groups(Group.Kind.SHARD)) {
      List<String> crew = shard.getHostsList();
      crewsByHome.computeIfAbsent(shard.getHome(), _ -> new HashSet<>()).addAll(crew);
      for (String host : within(shard.getHome(), crew)) {
        crewsByHost.computeIfAbsent(host, _ -> new HashSet<>()).addAll(crew);
      }
    }
    List<String> warnings = new ArrayList<>();
    List<String> indispensable =
        crewsByHost.keySet().stream()
            .filter(it -> isIndispensable(it, crewsByHost.get(it)))
            .toList();
    if (!indispensable.isEmpty()) {
      warnings.add(
          "The other hosts of its region could not carry the loss of %s. Add hosts there."
              .formatted(
                  (indispensable.size() > 1 ? "any one of " : "") + Words.some(indispensable)));
    }
    List<String> edges =
        layout.map().getNodesList().stream()
            .filter(node -> node.getRolesList().contains(Role.EDGE))
            .map(NodeInfo::getId)
            .toList();
    for (String region :
        Stream.concat(layout.regions().stream(), layout.sites().stream()).toList()) {
      shortage(region, "hosts", crewsByHome.getOrDefault(region, Set.of()))
          .or(() -> shortage(region, "edges", edges))
          .ifPresent(warnings::add);
    }
    return warnings;
  }

  /** The loss of a region's only host is told as the loss of that region. */
  private boolean isIndispensable(String host, Set<String> crews) {
    List<String> neighbours = new ArrayList<>(within(layout.regionOf(host), crews));
    neighbours.remove(host);
    return !neighbours.isEmpty() && usedCores(List.of(host)) > idleCores(neighbours);
  }

  private Optional<String> shortage(String region, String role, Collection<String> nodes) {
    List<String> survivors =
        nodes.stream().filter(node -> !layout.regionOf(node).equals(region)).toList();
    double used = usedCores(within(region, nodes));
    double idle = idleCores(survivors);
    if (survivors.isEmpty() || used <= idle) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "The other regions could not carry the loss of region %s: its %s use %.1f cores, and"
                + " those that would stand in have %.1f to spare. Add %s elsewhere.",
            region,
            role,
            used,
            idle,
            role));
  }

  private List<String> within(String region, Collection<String> nodes) {
    return nodes.stream().filter(node -> layout.regionOf(node).equals(region)).toList();
  }

  private double usedCores(List<String> nodes) {
    return nodes.stream()
            .map(vitals)
            .filter(LackOfRoom::isBusy)
            .mapToDouble(Vitals::getCpuPercent)
            .sum()
        / 100;
  }

  private double idleCores(List<String> nodes) {
    return nodes.stream().map(vitals).mapToDouble(Vitals::getRoomPercent).sum() / 100;
  }

  private static boolean isBusy(Vitals node) {
    double served =
        node.getTraffic().getBusyMethodsList().stream().mapToDouble(CallRate::getPerSecond).sum();
    return Math.max(served, node.getCallsPerSecond()) >= LEAST_CALLS_PER_SECOND;
  }
}
