package io.tenure.admin;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import io.tenure.admin.Status.Group;
import io.tenure.admin.Status.Node;
import io.tenure.admin.Status.Replica;
import io.tenure.wire.RegistryCalls;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Says what is wrong, since when and what to do: the worst first, and in a few lines however large
 * the cluster is. A <em>failure</em> means that some object cannot be served, or that something
 * will not mend by itself. Anything else is a <em>warning</em>.
 */
final class Problems {
  /** A node that has been quiet for less may simply not have reported to this coordinator yet. */
  static final long SILENT_MILLIS = 3000;

  /** Reports are a second apart, so a hand-over can show as a group that nobody leads. */
  private static final long LEADERLESS_SECONDS = 2;

  private final List<Node> nodes;
  private final List<Group> groups;
  private final boolean hasCoordinator;
  private final boolean awaitsRestore;
  private final Map<String, Node> byId;
  private final Set<Integer> down = new HashSet<>();
  private final List<String> failures = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  Problems(List<Node> nodes, List<Group> groups, boolean hasCoordinator, boolean awaitsRestore) {
    this.nodes = nodes.stream().filter(node -> !node.is("removed")).toList();
    this.groups = groups;
    this.hasCoordinator = hasCoordinator;
    this.byId = nodes.stream().collect(toMap(Node::id, node -> node));
    this.awaitsRestore = awaitsRestore;
    findOutages();
    findTroubledReplicas();
    findWeakGroups();
    findInNodes();
    DifferingJars.among(this.nodes).ifPresent(warnings::add);
  }

  void addFailure(String failure) {
    failures.add(failure);
  }

  void addWarning(String warning) {
    warnings.add(warning);
  }

  List<String> all() {
    return Stream.concat(failures.stream(), warnings.stream()).toList();
  }

  boolean hasFailures() {
    return !failures.isEmpty();
  }

  /** Whether each node is known to be either alive or silent. */
  boolean isComplete() {
    return nodes.stream().allMatch(node -> node.alive() || isSilent(node.id()));
  }

  private void findOutages() {
    if (!hasCoordinator) {
      failures.add(
          "No coordinator answers, so this node has asked the others itself. Until two of the"
              + " three coordinators are back, no node can join or leave, and nothing is repaired.");
    }
    List<Node> edges =
        nodes.stream().filter(it -> it.roles().contains("edge") && !isSilent(it.id())).toList();
    if (groups.stream().noneMatch(group -> group.kind().equals("shard") && group.founded())) {
      failures.add("There are no shards yet. They need stores in three regions.");
    } else if (edges.isEmpty()) {
      failures.add("No edge is running, so no object can be called. Start one.");
    } else if (edges.stream().noneMatch(edge -> edge.is("serving"))) {
      failures.add(
          "Every edge that is running is draining or drained, so a load balancer finds none."
              + " Start one, or see ./tenure drain --cancel.");
    }
    tellDown(
        group -> living(group) < 2,
        group -> Math.max(secondsWithoutLeader(group), secondsSilent(voters(group))),
        "with two replicas or all three silent. Bring their nodes back");
    tellDown(
        group -> group.leader() == null && secondsWithoutLeader(group) >= LEADERLESS_SECONDS,
        this::secondsWithoutLeader,
        "without a leader. Unless a replica is named below, check the network between their nodes");
    if (awaitsRestore) {
      failures.addFirst("This cluster serves nothing until ./tenure restore has filled it.");
      return;
    }
    tellDown(
        group -> group.kind().equals("shard") && group.hosts().stream().noneMatch(this::canHost),
        group -> secondsSilent(Stream.concat(group.hosts().stream(), removedHosts())),
        "without a living host. Start a host");
    findShardsWithoutCode();
  }

  private void findShardsWithoutCode() {
    List<Group> found =
        groups.stream()
            .filter(
                group ->
                    group.kind().equals("shard") && group.founded() && !down.contains(group.id()))
            .filter(group -> group.hosts().stream().filter(this::canHost).allMatch(this::lacksCode))
            .toList();
    if (!found.isEmpty()) {
      failures.add(
          "Out of service: %s, without a host that can run the deployment. Mend what the hosts name below, or deploy again."
              .formatted(named(found)));
    }
  }

  private boolean lacksCode(String id) {
    String obstacle = byId.get(id).obstacle();
    return obstacle != null && obstacle.contains(RegistryCalls.CANNOT_RUN);
  }

  /** A shard goes on listing a node that has given up the role, if there is no other host. */
  private boolean canHost(String id) {
    return !isSilent(id) && byId.get(id).roles().contains("host");
  }

  /** A shard may no longer list the host that served it last, if that has been removed. */
  private Stream<String> removedHosts() {
    return byId.values().stream()
        .filter(node -> node.is("removed") && node.roles().contains("host"))
        .map(Node::id);
  }

  /** A shard that has never had a leader has no objects either. */
  private void tellDown(Predicate<Group> which, ToLongFunction<Group> seconds, String why) {
    List<Group> found =
        groups.stream()
            .filter(group -> group.founded() || !group.kind().equals("shard"))
            .filter(group -> !down.contains(group.id()) && which.test(group))
            .toList();
    if (!found.isEmpty()) {
      found.forEach(group -> down.add(group.id()));
      failures.add(
          "Out of service for %d s or more: %s, %s."
              .formatted(found.stream().mapToLong(seconds).min().orElseThrow(), named(found), why));
    }
  }

  private void findTroubledReplicas() {
    List<String> stuck = new ArrayList<>();
    List<String> slow = new ArrayList<>();
    // Those that wait for an operator come first, since the list is cut short.
    for (Node node : nodes.stream().sorted(comparing(it -> !needsVouch(it))).toList()) {
      // That a replica of a group without a leader knows of none is not news.
      node.troubledReplicas().stream()
          .filter(replica -> !(replica.lacksOnlyLeader() && down.contains(replica.group())))
          .collect(groupingBy(Replica::detail, LinkedHashMap::new, toList()))
          .forEach(
              (detail, like) -> {
                boolean isStuck = like.stream().anyMatch(Replica::stuck);
                boolean holdsUp = like.stream().anyMatch(it -> down.contains(it.group()));
                (isStuck || holdsUp ? stuck : slow)
                    .add(
                        "%s has been %s for %d s in %s. %s"
                            .formatted(
                                node.id(),
                                isStuck ? "stuck" : "waiting",
                                like.stream().mapToLong(Replica::seconds).min().orElseThrow(),
                                Words.groups(like.stream().map(Replica::group).toList()),
                                detail));
              });
    }
    tellSome(stuck, failures);
    tellSome(slow, warnings);
  }

  private static boolean needsVouch(Node node) {
    return node.troubledReplicas().stream().anyMatch(it -> it.detail().contains("vouch"));
  }

  private void findWeakGroups() {
    warn(group -> group.leader() == null, "No leader has reported for %s.");
    warn(
        group -> group.onlyVoters() == null && group.replicas().stream().anyMatch(this::isSilent),
        "Down to two replicas, and unable to lose or restart another: %s.");
    warn(
        group -> group.onlyVoters() != null,
        "Going on with two voters: %s. Either may restart, but not both at once, and the group"
            + " stops while one is away."
            + " Bring the third replica back, or start a store and a coordinator in a fourth region.");
  }

  private void warn(Predicate<Group> which, String sentence) {
    List<Group> found =
        groups.stream().filter(group -> !down.contains(group.id()) && which.test(group)).toList();
    if (!found.isEmpty()) {
      warnings.add(sentence.formatted(named(found)));
    }
  }

  private void findInNodes() {
    nodes.stream()
        .collect(groupingBy(Node::region, TreeMap::new, toList()))
        .forEach(this::findSilentIn);
    if (nodes.stream().anyMatch(node -> isSilent(node.id()))) {
      warnings.add("Restart what is silent. If a node is gone for good, see ./tenure remove.");
    }
    findDetours();
    tellSome(nodes.stream().flatMap(node -> node.hindrances().stream()).toList(), warnings);
    tellSome(
        nodes.stream()
            .filter(node -> node.obstacle() != null && node.troubledReplicas().isEmpty())
            .map(node -> node.id() + " is not ready: " + node.obstacle())
            .toList(),
        warnings);
    if (!isComplete()) {
      warnings.add("The coordinator has not heard from every node yet. Ask again in a moment.");
    }
  }

  /** Detours hide a cut from clients, so this may be the operator's only sign of it. */
  private void findDetours() {
    List<String> ids = nodes.stream().filter(node -> node.detours() > 0).map(Node::id).toList();
    if (!ids.isEmpty()) {
      warnings.add(
          "The network has a cut. Some peers of %s can be reached only through other nodes."
              .formatted(Words.some(ids)));
    }
  }

  private void findSilentIn(String region, List<Node> there) {
    List<String> silent = there.stream().map(Node::id).filter(this::isSilent).toList();
    String span = "for %d s or more".formatted(secondsSilent(silent.stream()));
    if (silent.size() == there.size() && there.size() > 1) {
      warnings.add("All of region %s has been silent %s.".formatted(region, span));
    } else if (!silent.isEmpty()) {
      warnings.add(
          "In region %s, %s %s been silent %s."
              .formatted(region, Words.some(silent), silent.size() == 1 ? "has" : "have", span));
    }
  }

  private boolean isSilent(String id) {
    Node node = byId.get(id);
    return node == null || (!node.alive() && node.silentSeconds() * 1000 >= SILENT_MILLIS);
  }

  private static Stream<String> voters(Group group) {
    return Stream.concat(group.replicas().stream(), Stream.ofNullable(group.leaving()));
  }

  private long living(Group group) {
    return voters(group).filter(id -> !isSilent(id)).count();
  }

  /** For how long all the silent ones among these have been silent. */
  private long secondsSilent(Stream<String> ids) {
    return ids.filter(id -> byId.containsKey(id) && isSilent(id))
        .mapToLong(id -> byId.get(id).silentSeconds())
        .min()
        .orElse(0);
  }

  /** Zero while any living replica follows a leader, whose own report may only be late. */
  private long secondsWithoutLeader(Group group) {
    return group.replicas().stream()
        .filter(id -> byId.containsKey(id) && byId.get(id).alive())
        .mapToLong(
            id ->
                byId.get(id).troubledReplicas().stream()
                    .filter(replica -> replica.group() == group.id())
                    .mapToLong(Replica::leaderlessSeconds)
                    .sum())
        .min()
        .orElse(0);
  }

  private static String named(List<Group> groups) {
    return Words.groups(groups.stream().map(Group::id).toList());
  }

  private static void tellSome(List<String> sentences, List<String> told) {
    sentences.stream()
        .limit(Words.MOST_NAMED)
        .forEach(it -> told.add(it.endsWith(".") ? it : it + "."));
    if (sentences.size() > Words.MOST_NAMED) {
      told.add("There are %d more like that.".formatted(sentences.size() - Words.MOST_NAMED));
    }
  }
}
