package io.tenure.coordinator.membership;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.Policy;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Who may be given a duty, and who must lose theirs. A node that has only just fallen silent is
 * neither, so a restart moves nothing.
 */
public final class Workforce {
  /** A node may claim any number, and planning takes time in proportion to it. */
  private static final int MOST_CORES = 1024;

  public final Layout layout;

  private final Census census;
  private final Set<String> shunned;
  private final Map<Role, NavigableMap<String, List<String>>> fit = new EnumMap<>(Role.class);
  private final Set<String> alive = new HashSet<>();
  private final Set<String> gone = new HashSet<>();

  public Workforce(Layout layout, Census census, Policy policy, Set<String> shunned) {
    this.layout = layout;
    this.census = census;
    this.shunned = shunned;
    for (NodeInfo node : layout.map().getNodesList()) {
      String id = node.getId();
      if (node.getState() == NodeInfo.State.REMOVED
          || census.wholeSilence(id).compareTo(policy.repairAfter()) > 0) {
        gone.add(id);
      } else if (census.isAlive(id)) {
        alive.add(id);
        if (layout.isServing(id)) {
          for (Role role : node.getRolesList()) {
            fit(role).computeIfAbsent(node.getRegion(), _ -> new ArrayList<>()).add(id);
          }
        }
      }
    }
  }

  private Workforce(Workforce all, String jurisdiction) {
    this.layout = all.layout;
    this.census = all.census;
    this.shunned = all.shunned;
    alive.addAll(all.alive);
    gone.addAll(all.gone);
    all.fit.forEach((role, byRegion) -> fit(role).putAll(byRegion));
    for (Map<String, List<String>> byRegion : fit.values()) {
      byRegion.keySet().removeIf(it -> !layout.jurisdictions().allows(jurisdiction, it));
    }
  }

  /** The same for the shards of a jurisdiction: no node outside it is fit for any duty. */
  public Workforce within(String jurisdiction) {
    return jurisdiction.isEmpty() ? this : new Workforce(this, jurisdiction);
  }

  /** By region, the nodes that may be given a duty in this role. */
  public NavigableMap<String, List<String>> fit(Role role) {
    return fit.computeIfAbsent(role, _ -> new TreeMap<>());
  }

  public List<String> fit(Role role, String region) {
    return fit(role).getOrDefault(region, List.of());
  }

  public int count(Role role) {
    return fit(role).values().stream().mapToInt(List::size).sum();
  }

  public boolean isAlive(String node) {
    return alive.contains(node);
  }

  /** It lately failed to take a replica, so it gets another only if no other node can. */
  public boolean isShunned(String node) {
    return shunned.contains(node);
  }

  public boolean isGone(String node) {
    return gone.contains(node);
  }

  /** It is gone or draining, or has been restarted without the role. */
  public boolean mustGiveUp(Role role, String node) {
    return isGone(node)
        || !layout.isServing(node)
        || !layout.node(node).orElseThrow().getRolesList().contains(role);
  }

  public int cores(String node) {
    return Math.clamp(layout.node(node).orElseThrow().getCores(), 1, MOST_CORES);
  }

  public boolean areHostsSilentFor(String region, Duration time) {
    return layout.nodesIn(region).stream()
        .map(NodeInfo::getId)
        .allMatch(node -> mustGiveUp(Role.HOST, node) || census.isSilentFor(node, time));
  }

  public int millisTo(String region, String node) {
    return layout.roundTripMillis(region, layout.regionOf(node));
  }

  /** Whether every region that still has stores has a fit one. */
  public boolean isEveryRegionHeardFrom() {
    return layout.map().getNodesList().stream()
        .filter(node -> !mustGiveUp(Role.STORE, node.getId()))
        .allMatch(node -> fit(Role.STORE).containsKey(node.getRegion()));
  }

  /** Whether the distances between all regions with stores have been measured. */
  public boolean isSurveyed() {
    Set<String> regions = fit(Role.STORE).keySet();
    return regions.stream()
        .allMatch(
            from ->
                regions.stream()
                    .allMatch(to -> layout.roundTripMillis(from, to) != Layout.UNKNOWN_DISTANCE));
  }
}
