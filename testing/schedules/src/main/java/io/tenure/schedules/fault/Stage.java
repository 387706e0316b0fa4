package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.check.Observer;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What every fault needs: a choice of victims, and a way to last for a while. */
final class Stage {
  final Cluster cluster;
  final Observer observer;
  final Trace trace;
  final Dice dice;
  final FaultMix mix;
  final FaultModel model;
  private final long endNanos;
  private final int focus;
  private final List<CompletableFuture<Void>> faultEnds = new ArrayList<>();
  private boolean isFocusFixed;

  Stage(
      Cluster cluster,
      Observer observer,
      Trace trace,
      Dice dice,
      FaultMix mix,
      FaultModel model,
      Duration length) {
    this.cluster = cluster;
    this.observer = observer;
    this.trace = trace;
    this.dice = dice;
    this.mix = mix;
    this.model = model;
    this.endNanos = Clock.nowNanos() + length.toNanos();
    this.focus = dice.random().nextInt(observer.groups().size());
  }

  boolean isOver() {
    return Clock.nowNanos() >= endNanos || trace.isSafetyBroken();
  }

  /** Sleeps for this time, but not beyond the end of the faults. */
  void sleep(Duration time) {
    Scheduler.sleep(untilTheEnd(time));
  }

  private Duration untilTheEnd(Duration time) {
    return Duration.ofNanos(Math.max(0, Math.min(time.toNanos(), endNanos - Clock.nowNanos())));
  }

  Duration drawLength() {
    long usualNanos = mix.usualLength().toNanos();
    return Duration.ofNanos(dice.between(usualNanos / 8, usualNanos * 2));
  }

  /** Waits while a fault lasts: for this time, unless the fault is ended early. */
  void last(Duration time) {
    var end = new CompletableFuture<Void>();
    faultEnds.add(end);
    Scheduler.after(untilTheEnd(time).toNanos(), () -> end.complete(null));
    end.join();
    faultEnds.removeIf(CompletableFuture::isDone);
  }

  void endAnyFault() {
    if (!faultEnds.isEmpty()) {
      dice.anyOf(faultEnds).complete(null);
    }
  }

  void endAllFaults() {
    faultEnds.forEach(end -> end.complete(null));
  }

  void endMostFaults() {
    faultEnds.stream().filter(_ -> dice.percent(90)).forEach(end -> end.complete(null));
  }

  /** Lets a fault last for a while, and then ends it. */
  void lastAndUndo(Aim aim, String fault, Runnable undo) {
    trace.fault("%s", fault);
    if (aim.mayEndEarly()) {
      last(aim.length());
    } else {
      sleep(aim.length());
    }
    trace.fault("no longer: %s", fault);
    undo.run();
  }

  /** The group with the voter that has missed most changes of voters, or else any group. */
  GroupHistory mostUnevenGroup() {
    return Stream.concat(Stream.of(anyGroup()), observer.groups().stream())
        .max(Comparator.comparingInt(GroupHistory::mostChangesMissed))
        .orElseThrow();
  }

  /** One whose voters are changing, if there is such a rare chance. */
  GroupHistory anyGroup() {
    List<GroupHistory> groups = observer.groups();
    if (isFocusFixed) {
      return groups.get(focus % groups.size());
    }
    List<GroupHistory> changing = groups.stream().filter(GroupHistory::isChangingVoters).toList();
    if (!changing.isEmpty() && dice.percent(80)) {
      return dice.anyOf(changing);
    }
    return dice.percent(mix.focusPercent())
        ? groups.get(focus % groups.size())
        : dice.anyOf(groups);
  }

  /** From now on, every fault that needs a group is given this one. */
  GroupHistory focusOnOneGroup() {
    isFocusFixed = true;
    return anyGroup();
  }

  /** A list that the caller may change. */
  List<Node> votersOf(GroupHistory group) {
    return new ArrayList<>(group.votingNodes().stream().map(cluster::node).toList());
  }

  /** A group's leader, one of its voters, any node that it has had to do with, or any at all. */
  Optional<Node> victim(Predicate<Node> isEligible) {
    GroupHistory group = anyGroup();
    List<Node> preferred =
        switch (dice.random().nextInt(6)) {
          case 0 -> group.latestLeader().stream().toList();
          case 1, 2 -> group.votingNodes().stream().map(cluster::node).toList();
          case 3, 4 -> group.nodesInvolved().stream().map(cluster::node).toList();
          default -> List.of();
        };
    List<Node> eligible = cluster.nodes(node -> node.wasEverStarted() && isEligible.test(node));
    List<Node> both = eligible.stream().filter(preferred::contains).toList();
    return eligible.isEmpty()
        ? Optional.empty()
        : Optional.of(dice.anyOf(both.isEmpty() ? eligible : both));
  }
}
