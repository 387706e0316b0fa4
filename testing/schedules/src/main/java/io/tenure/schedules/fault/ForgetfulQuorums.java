package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.cluster.Disk.Backup;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Stories in which two voters of a group forget at once, which faults that are drawn one by one
 * seldom add up to. One voter, the <em>laggard</em>, is away for a while. The other two may be
 * drained meanwhile. They then come back with old disks, empty ones or none, while those who know
 * better are down.
 */
final class ForgetfulQuorums {
  private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(20);
  private static final Duration TIME_TO_DRAIN = Duration.ofSeconds(25);
  private static final Duration TIME_TO_RECOVER = Duration.ofSeconds(8);

  private final Stage stage;
  private final ProcessFaults processes;

  ForgetfulQuorums(Stage stage) {
    this.stage = stage;
    this.processes = new ProcessFaults(stage, new Aim(_ -> true, LONGEST_OUTAGE));
  }

  /** Nothing else happens in this round, so every story ends with all its nodes up again. */
  void play() {
    // The groups of the nodes that have just joined must be founded first.
    Scheduler.sleep(TIME_TO_RECOVER);
    while (!stage.isOver()) {
      List<Node> voters = stage.votersOf(stage.anyGroup());
      Collections.shuffle(voters, stage.dice.random());
      if (voters.size() == 3 && stage.model.mayRestartAll()) {
        play(voters.getFirst(), voters.subList(1, 3));
      }
      Scheduler.sleep(TIME_TO_RECOVER);
      new OperatorActions(stage).vouchForEmptiedQuorums();
    }
  }

  private void play(Node laggard, List<Node> pair) {
    processes.killAll(List.of(laggard));
    Scheduler.sleep(stage.dice.upTo(stage.cluster.shrinkAfter().plus(TIME_TO_RECOVER)));
    if (stage.dice.percent(25)) {
      withholdVolumes(laggard, pair);
      return;
    }
    List<Backup> copies = pair.stream().map(this::backUp).toList();
    boolean areDrained = stage.dice.percent(35);
    if (areDrained) {
      pair.forEach(node -> askAboutDrain("POST", node));
      Scheduler.sleep(TIME_TO_DRAIN);
    } else if (stage.dice.percent(80)) {
      start(List.of(laggard));
    }
    Scheduler.sleep(TIME_TO_RECOVER);

    processes.killAll(pair);
    for (int i = 0; i < pair.size(); i++) {
      Optional<Backup> disk = Optional.of(copies.get(i)).filter(_ -> stage.dice.percent(80));
      processes.forgetIfAllowed(pair.get(i), disk);
      pair.get(i).disk().discard(copies.get(i));
    }
    List<Node> others = processes.killAll(stage.cluster.nodes(_ -> stage.dice.percent(85)));
    start(pair);
    if (areDrained || stage.dice.percent(25)) {
      start(List.of(laggard));
    }
    Scheduler.sleep(stage.dice.upTo(LONGEST_OUTAGE));
    start(others);
    start(List.of(laggard));
    if (areDrained) {
      Scheduler.sleep(TIME_TO_RECOVER);
      pair.forEach(node -> askAboutDrain("DELETE", node));
    }
  }

  /**
   * Every store but these three is down. So no group can rightly take a write until the volumes are
   * back, and putting them back loses nothing.
   */
  private void withholdVolumes(Node laggard, List<Node> pair) {
    List<GroupHistory> groups = new ArrayList<>();
    pair.forEach(node -> groups.addAll(stage.observer.groupsKnownTo(node)));
    List<Node> killed =
        processes.killAll(
            stage.cluster.nodes(
                node -> groups.stream().anyMatch(it -> it.nodesInvolved().contains(node.id()))));
    List<Backup> volumes = pair.stream().map(node -> node.disk().backUp()).toList();
    List<Runnable> onReturn = pair.stream().map(stage.observer::diskCopied).toList();
    stage.trace.fault("%s start without their volumes", pair);
    stage.trace.count(RarePath.TWO_VOLUMES_MISSING);
    pair.forEach(stage.observer::diskReplaced);
    pair.forEach(node -> node.disk().wipe());
    start(List.of(laggard));
    Scheduler.sleep(Duration.ofSeconds(1));
    start(pair);
    Scheduler.sleep(stage.dice.upTo(LONGEST_OUTAGE));

    for (int i = 0; i < pair.size(); i++) {
      Node node = pair.get(i);
      stage.trace.fault("%s is stopped, and gets its volume back", node);
      stage.cluster.kill(node);
      node.disk().restore(volumes.get(i));
      node.disk().discard(volumes.get(i));
      onReturn.get(i).run();
    }
    start(pair);
    start(killed);
  }

  private Backup backUp(Node node) {
    Backup backup = node.disk().backUp();
    stage.model.backedUp(node, backup);
    return backup;
  }

  private void askAboutDrain(String method, Node node) {
    String path = "/v1/admin/nodes/" + node + "/drain";
    new OperatorActions(stage).keepAsking(method + " " + path, method, path);
  }

  private void start(List<Node> nodes) {
    for (Node node : nodes) {
      if (!node.isRunning()) {
        stage.trace.fault("%s starts", node);
        stage.cluster.start(node);
      }
    }
  }
}
