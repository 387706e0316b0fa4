package io.tenure.schedules.check;

import io.tenure.cluster.Layout;
import io.tenure.raft.ReplicaId;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.net.Route;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * P5, while faults go on: if the same quorum of a group's voters has been up, let in and connected
 * for ten seconds, the group has acknowledged something in those ten seconds. It does not matter
 * what befalls the other nodes meanwhile. Over slow links the limit is 30 s. If every such quorum
 * needs a checkpoint, it is at least ten seconds more than the link takes to carry that.
 *
 * <p>If all voters are up and connected, and no quorum of them has yet to be let in, P6 has no
 * reason to hold any back, so the same is then demanded. That includes a group of two voters, and a
 * group must become one if its third voter stays down. If a quorum has restarted, it is demanded
 * once all the group's members and a quorum of the coordinators are there too, unless that quorum
 * may have started empty.
 */
public final class ProgressCheck {
  private static final Duration LIMIT = Duration.ofSeconds(10);
  private static final Duration LIMIT_ON_SLOW_LINKS = Duration.ofSeconds(30);

  private static final Duration LIMIT_FOR_THE_GATE = Duration.ofSeconds(20);

  private static final Duration LIMIT_FOR_SHRINKING = Duration.ofSeconds(20);

  private record Quorum(List<ReplicaId> peers, long sinceNanos) {}

  private final Cluster cluster;
  private final Observer observer;
  private final Map<GroupHistory, Long> excusedFromShrinkingNanos = new HashMap<>();
  private final Map<GroupHistory, List<Node>> drainingVoters = new HashMap<>();
  private final Set<String> counted = new HashSet<>();

  public ProgressCheck(Cluster cluster, Observer observer) {
    this.cluster = cluster;
    this.observer = observer;
  }

  /** Call this several times a second. */
  public void check() {
    for (GroupHistory group : observer.groups()) {
      Quorum clear = steadiestQuorum(group, Route::clearSinceNanos);
      Quorum open = steadiestQuorum(group, Route::openSinceNanos);
      if (demand(group, clear, LIMIT) && lacksAVoter(group)) {
        countOnce(RarePath.PROGRESS_DEMANDED_WITHOUT_A_VOTER, group, clear);
      }
      demand(group, allVoters(group), LIMIT_FOR_THE_GATE);
      demandShrinking(group, clear);
      if (hasLasted(open.sinceNanos, LIMIT_ON_SLOW_LINKS) && !hasLasted(clear.sinceNanos, LIMIT)) {
        countOnce(RarePath.PROGRESS_DEMANDED_ON_SLOW_LINKS, group, open);
      }
      demandOnSlowLinks(group);
    }
  }

  /**
   * Each quorum is judged by itself, so one that needs no checkpoint gets no time for another's.
   */
  private void demandOnSlowLinks(GroupHistory group) {
    for (Replica replica : group.running) {
      if (replica.transfer != null) {
        replica.transfer.watch();
      }
    }
    for (Quorum quorum : quorumsOf(group, Route::openSinceNanos)) {
      long waitingSinceNanos = Math.max(quorum.sinceNanos, group.register.acknowledgedNanos());
      if (hasLasted(waitingSinceNanos, LIMIT_ON_SLOW_LINKS)) {
        Duration limit = LIMIT.plus(timeForCheckpoints(group, quorum, waitingSinceNanos));
        demand(group, quorum, limit);
        if (!hasLasted(waitingSinceNanos, limit)) {
          countOnce(RarePath.QUORUM_WAITED_LONG_FOR_A_CHECKPOINT, group, quorum);
        }
      }
    }
  }

  private static Duration timeForCheckpoints(GroupHistory group, Quorum quorum, long sinceNanos) {
    return group.running.stream()
        .filter(replica -> quorum.peers.contains(replica.peer) && replica.transfer != null)
        .map(replica -> replica.transfer.timeNeededAfter(sinceNanos))
        .max(Duration::compareTo)
        .orElse(Duration.ZERO);
  }

  /** Returns whether the quorum has lasted long enough for anything to be demanded. */
  private boolean demand(GroupHistory group, Quorum quorum, Duration limit) {
    boolean applies = hasLasted(quorum.sinceNanos, limit);
    if (applies && hasLasted(group.register.acknowledgedNanos(), limit)) {
      group.violated(
          Violation.NO_PROGRESS,
          "%s have been fit to serve since %s s, and nothing was acknowledged after %s s; %s"
              .formatted(
                  quorum.peers,
                  Trace.seconds(quorum.sinceNanos),
                  Trace.seconds(group.register.acknowledgedNanos()),
                  group.describe()));
    }
    return applies;
  }

  private void demandShrinking(GroupHistory group, Quorum quorum) {
    boolean isMoving =
        observer.map.groups().stream()
            .anyMatch(it -> it.getId() == group.id && !it.getLeaving().isEmpty());
    // A drain makes the leader hand over, and each leader counts the silence afresh.
    List<Node> draining =
        group.votingNodes().stream().map(cluster::node).filter(observer.map::isDraining).toList();
    boolean drainsChanged = !draining.equals(drainingVoters.put(group, draining));
    if (isMoving
        || drainsChanged
        || group.voters.all().stream().map(this::nodeOf).allMatch(Node::isRunning)) {
      excusedFromShrinkingNanos.put(group, Clock.nowNanos());
    }
    long sinceNanos =
        Math.max(quorum.sinceNanos, excusedFromShrinkingNanos.getOrDefault(group, 0L));
    // A hand-over to the replica nearest home starts the count again.
    if (hasLasted(sinceNanos, cluster.shrinkAfter().plus(LIMIT_FOR_SHRINKING))) {
      group.violated(
          Violation.NO_PROGRESS,
          "it keeps a voter that has been down since %s s; %s"
              .formatted(Trace.seconds(sinceNanos), group.describe()));
    }
  }

  private Quorum steadiestQuorum(GroupHistory group, ToLongFunction<Route> connectedSinceNanos) {
    var best = new Quorum(List.of(), Clock.nowNanos());
    for (Quorum quorum : quorumsOf(group, connectedSinceNanos)) {
      best = quorum.sinceNanos < best.sinceNanos ? quorum : best;
    }
    return best;
  }

  private List<Quorum> quorumsOf(GroupHistory group, ToLongFunction<Route> connectedSinceNanos) {
    List<ReplicaId> candidates =
        group.letInNanos.keySet().stream().filter(group.voters.all()::contains).toList();
    List<Quorum> quorums = new ArrayList<>();
    for (List<ReplicaId> peers : subsetsOf(candidates)) {
      if (group.voters.isQuorum(peers)) {
        long sinceNanos = togetherSinceNanos(group, peers, connectedSinceNanos);
        for (ReplicaId peer : peers) {
          sinceNanos = Math.max(sinceNanos, group.letInNanos.get(peer));
        }
        quorums.add(new Quorum(peers, sinceNanos));
      }
    }
    return quorums;
  }

  private Quorum allVoters(GroupHistory group) {
    List<ReplicaId> peers = List.copyOf(group.voters.all());
    long sinceNanos = togetherSinceNanos(group, peers, Route::clearSinceNanos);
    for (ReplicaId peer : peers) {
      sinceNanos = Math.max(sinceNanos, group.runningSinceNanos(peer));
    }
    if (!group.voters.areInEveryQuorum(group.letInNanos.keySet())) {
      sinceNanos = Math.max(sinceNanos, mayRestartTogetherSinceNanos(group));
    }
    return new Quorum(peers, group.voters.isQuorum(peers) ? sinceNanos : Clock.nowNanos());
  }

  private long mayRestartTogetherSinceNanos(GroupHistory group) {
    if (group.mayWaitForAnOperator()) {
      return Clock.nowNanos();
    }
    Set<String> needed = new HashSet<>(group.votingNodes());
    needed.addAll(observer.map.seatsOf(group));
    long sinceNanos = 0;
    if (!group.isOfTheMap()) {
      Quorum coordinators =
          steadiestQuorum(observer.group(Layout.MAP_GROUP), Route::clearSinceNanos);
      coordinators.peers.forEach(peer -> needed.add(peer.node()));
      sinceNanos = coordinators.sinceNanos;
    }
    List<Node> nodes = needed.stream().map(cluster::node).toList();
    return Math.max(sinceNanos, togetherSinceNanos(nodes, Route::clearSinceNanos));
  }

  private long togetherSinceNanos(
      GroupHistory group, List<ReplicaId> peers, ToLongFunction<Route> connectedSinceNanos) {
    List<Node> nodes = peers.stream().map(this::nodeOf).toList();
    return Math.max(group.voters.changedNanos(), togetherSinceNanos(nodes, connectedSinceNanos));
  }

  private long togetherSinceNanos(List<Node> nodes, ToLongFunction<Route> connectedSinceNanos) {
    long sinceNanos = 0;
    for (Node node : nodes) {
      sinceNanos = Math.max(sinceNanos, node.steadySinceNanos());
      for (Node other : nodes) {
        Route route = cluster.route(node, other);
        sinceNanos = Math.max(sinceNanos, connectedSinceNanos.applyAsLong(route));
      }
    }
    return sinceNanos;
  }

  private boolean lacksAVoter(GroupHistory group) {
    List<Node> nodes = group.voters.all().stream().map(this::nodeOf).toList();
    long nowNanos = Clock.nowNanos();
    return nodes.stream()
        .anyMatch(
            node ->
                node.steadySinceNanos() == nowNanos
                    || nodes.stream()
                        .anyMatch(to -> cluster.route(node, to).openSinceNanos() == nowNanos));
  }

  private void countOnce(RarePath path, GroupHistory group, Quorum quorum) {
    if (counted.add(path + " " + group + " " + quorum.sinceNanos)) {
      observer.trace.count(path);
    }
  }

  private Node nodeOf(ReplicaId peer) {
    return cluster.node(peer.node());
  }

  private static boolean hasLasted(long sinceNanos, Duration time) {
    return Clock.nowNanos() - sinceNanos > time.toNanos();
  }

  private static <T> List<List<T>> subsetsOf(List<T> items) {
    List<List<T>> subsets = new ArrayList<>(List.of(List.of()));
    for (T item : items) {
      for (List<T> without : List.copyOf(subsets)) {
        List<T> with = new ArrayList<>(without);
        with.add(item);
        subsets.add(with);
      }
    }
    return subsets;
  }
}
