package io.tenure.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.tenure.admin.Status.Group;
import io.tenure.admin.Status.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Says what is wrong, the worst first, and in a few lines however large the cluster is. */
final class Problems {
  static final String NO_COORDINATOR =
      "No coordinator answers, so this is only this node's copy of the map. Calls and failovers"
          + " carry on, but no node can join or leave, and nothing is repaired.";

  /** A coordinator that has led for less may simply not have heard from a node yet. */
  static final long SILENT_MILLIS = 3000;

  private static final int MOST_NAMED = 5;

  private final List<Node> nodes;
  private final List<Group> groups;
  private final Set<String> alive;
  private final List<String> found = new ArrayList<>();

  private Problems(List<Node> nodes, List<Group> groups) {
    this.nodes = nodes;
    this.groups = groups;
    this.alive = nodes.stream().filter(Node::alive).map(Node::id).collect(toSet());
  }

  static List<String> among(List<Node> nodes, List<Group> groups) {
    if (nodes.stream().anyMatch(node -> !node.alive() && !isSilent(node))
        && nodes.stream().noneMatch(Problems::isSilent)) {
      return List.of("The coordinator has not heard from every node yet. Ask again in a moment.");
    }
    var problems = new Problems(nodes, groups);
    problems.findInGroups();
    problems.findInNodes();
    return problems.found;
  }

  private static boolean isSilent(Node node) {
    return !node.alive() && node.silentSeconds() * 1000 >= SILENT_MILLIS;
  }

  private void findInGroups() {
    if (groups.stream().noneMatch(group -> group.kind().equals("shard"))) {
      found.add("There are no shards yet. They need stores in three regions.");
    }
    tell(group -> living(group) < 2, "out of service, with two replicas or all three silent");
    tell(group -> living(group) >= 2 && group.leader() == null, "without a leader");
    tell(
        group -> group.kind().equals("shard") && group.hosts().stream().noneMatch(alive::contains),
        "without a living host");
    tell(group -> living(group) == 2, "down to two replicas, and unable to lose another");
  }

  private long living(Group group) {
    return group.replicas().stream().filter(alive::contains).count();
  }

  private void tell(Predicate<Group> which, String what) {
    List<String> ids = groups.stream().filter(which).map(group -> "" + group.id()).toList();
    if (!ids.isEmpty()) {
      found.add("%s %s: %s.".formatted(ids.size() == 1 ? "Group" : "Groups", some(ids), what));
    }
  }

  private void findInNodes() {
    nodes.stream()
        .filter(node -> !node.is("removed"))
        .collect(groupingBy(Node::region, TreeMap::new, toList()))
        .forEach(this::findSilentIn);
    findDetours();
    tellSome(nodes.stream().flatMap(node -> node.hindrances().stream()).toList());
    tellSome(
        nodes.stream()
            .filter(node -> node.obstacle() != null)
            .map(node -> node.id() + " is not ready: " + node.obstacle())
            .toList());
  }

  /** Detours hide a cut from clients, so this may be the operator's only sign of it. */
  private void findDetours() {
    List<String> ids = nodes.stream().filter(node -> node.detours() > 0).map(Node::id).toList();
    if (!ids.isEmpty()) {
      found.add("The network has a cut. Some peers of %s can be reached only through other nodes.".formatted(some(ids)));
    }
  }

  private void findSilentIn(String region, List<Node> there) {
    List<Node> silent = there.stream().filter(node -> !node.alive()).toList();
    long seconds = silent.stream().mapToLong(Node::silentSeconds).min().orElse(0);
    if (silent.size() == there.size() && there.size() > 1) {
      found.add("All of region %s has been silent for %d s.".formatted(region, seconds));
    } else if (!silent.isEmpty()) {
      found.add(
          "In region %s, %s %s been silent for %d s."
              .formatted(
                  region,
                  some(silent.stream().map(Node::id).toList()),
                  silent.size() == 1 ? "has" : "have",
                  seconds));
    }
  }

  private void tellSome(List<String> sentences) {
    sentences.stream().limit(MOST_NAMED).forEach(it -> found.add(it.endsWith(".") ? it : it + "."));
    if (sentences.size() > MOST_NAMED) {
      found.add("There are %d more like that.".formatted(sentences.size() - MOST_NAMED));
    }
  }

  private static String some(List<String> names) {
    String first = names.stream().limit(MOST_NAMED).collect(joining(", "));
    return names.size() > MOST_NAMED
        ? first + " and " + (names.size() - MOST_NAMED) + " more"
        : first;
  }
}
