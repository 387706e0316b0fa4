package io.tenure.admin;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tenure.admin.Status.Group;
import io.tenure.admin.Status.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** A status for the eye. Of a large cluster it shows sums, and only the rows that stand out. */
record StatusText(Status status, boolean all) {
  private static final int FEW = 30;
  private static final int MOST_ODD = 15;
  private static final int BUSIEST = 5;
  private static final String LOAD = "CORES CALLS/S OBJECTS SHARDS REPLICAS LEADING";

  String text() {
    List<String> parts = new ArrayList<>();
    parts.add(
        "%d nodes and %d groups, at map version %d."
            .formatted(status.nodes().size(), status.groups().size(), status.mapVersion()));
    parts.add(
        status.problems().isEmpty() ? "Nothing is wrong." : String.join("\n", status.problems()));
    status.jurisdictions().stream()
        .filter(JurisdictionStatus::holds)
        .map(JurisdictionStatus::sentence)
        .reduce((one, other) -> one + "\n" + other)
        .ifPresent(parts::add);
    List<String> progress =
        status.groups().stream()
            .filter(group -> group.shares() != null)
            .flatMap(group -> group.shares().progressOf(group.id()).stream())
            .limit(all ? Long.MAX_VALUE : MOST_ODD)
            .toList();
    if (!progress.isEmpty()) {
      parts.add(String.join("\n", progress));
    }
    if (all || status.nodes().size() <= FEW) {
      parts.add(nodeTable(status.nodes().stream().sorted(comparing(Node::region)).toList()));
    } else {
      parts.add(sums());
      parts.add(nodeTable(notableNodes()));
    }
    DifferingJars.whoRunsWhat(status.nodes()).ifPresent(parts::add);
    boolean isEveryGroup = all || status.groups().size() <= FEW;
    List<Group> groups =
        isEveryGroup
            ? status.groups()
            : status.groups().stream().filter(StatusText::isOdd).limit(MOST_ODD).toList();
    if (!groups.isEmpty()) {
      parts.add(groupTable(groups));
    }
    if (!isEveryGroup || (!all && status.nodes().size() > FEW)) {
      parts.add("Only the busiest, and some of what is out of the ordinary, is listed. See --all.");
    }
    return String.join("\n\n", parts);
  }

  private List<Node> notableNodes() {
    Stream<Node> odd =
        status.nodes().stream()
            .filter(node -> !node.is("serving") || !node.alive() || node.obstacle() != null)
            .sorted(comparing(node -> node.is("serving")))
            .limit(MOST_ODD);
    Stream<Node> busiest =
        status.nodes().stream().sorted(comparingDouble(Node::cores).reversed()).limit(BUSIEST);
    return Stream.concat(odd, busiest).distinct().toList();
  }

  private static boolean isOdd(Group group) {
    return group.leaving() != null || !group.replicas().getFirst().equals(group.leader());
  }

  private String sums() {
    var table = new Columns("REGION ROLES NODES ALIVE " + LOAD);
    status.nodes().stream()
        .collect(groupingBy(node -> node.region() + " " + rolesOf(node), TreeMap::new, toList()))
        .values()
        .forEach(
            like -> {
              Node any = like.getFirst();
              String alive = sum(like, node -> node.alive() ? 1 : 0);
              table.add(List.of(any.region(), rolesOf(any), "" + like.size(), alive), loadOf(like));
            });
    return table.text();
  }

  private String nodeTable(List<Node> nodes) {
    var table = new Columns("NODE REGION ROLES STATE HEALTH " + LOAD);
    for (Node node : nodes) {
      table.add(
          List.of(node.id(), node.region(), rolesOf(node), node.state(), healthOf(node)),
          loadOf(List.of(node)));
    }
    return table.text();
  }

  private String healthOf(Node node) {
    if (!node.alive()) {
      return status.live() ? "silent " + node.silentSeconds() + " s" : "silent";
    }
    return node.obstacle() == null ? "ready" : "not ready";
  }

  private static List<String> loadOf(List<Node> nodes) {
    return List.of(
        String.format(Locale.ROOT, "%.1f", nodes.stream().mapToDouble(Node::cores).sum()),
        sum(nodes, Node::callsPerSecond),
        sum(nodes, Node::objects),
        sum(nodes, Node::shards),
        sum(nodes, Node::replicas),
        sum(nodes, Node::leading));
  }

  private static String sum(List<Node> nodes, ToIntFunction<Node> each) {
    return Integer.toString(nodes.stream().mapToInt(each).sum());
  }

  private static String rolesOf(Node node) {
    return node.roles().size() == 4 ? "all" : String.join(",", node.roles());
  }

  private String groupTable(List<Group> groups) {
    var table = new Columns("GROUP KIND HOME LEADER HOSTS NAMES MB REPLICAS");
    for (Group group : groups) {
      String move = group.leaving() == null ? "" : " (moving off " + group.leaving() + ")";
      String leader = Objects.requireNonNullElse(group.leader(), "none");
      ShareStatus shares = group.shares();
      String home =
          group.home() + (group.jurisdiction() == null ? "" : " (" + group.jurisdiction() + ")");
      String names = shares == null ? "-" : shares.percent() + "%";
      String megabytes =
          shares == null || shares.bytes() == null ? "-" : "" + Math.round(shares.bytes() / 1e6);
      table.add(
          List.of("" + group.id(), group.kind(), home, leader, "" + group.hosts().size()),
          List.of(names, megabytes, String.join(" ", group.replicas()) + move));
    }
    return table.text();
  }
}
