package io.tenure.schedules.fault;

import io.tenure.schedules.cluster.Disk;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Crashes, pauses, and disks that forget. Each method returns once its fault is over. */
record ProcessFaults(Stage stage, Aim aim) {
  private static final int MOST_BACKUPS = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  void crash() {
    victim(this::mayCrash).ifPresent(node -> restartLater(List.of(kill(node))));
  }

  void crashSeveral() {
    List<Node> running = stage.cluster.nodes(this::mayCrash);
    restartLater(killAll(stage.dice.someOf(running)));
  }

  /** A region stays away until its groups have two voters, and then the others restart. */
  void longOutage() {
    victim(this::mayCrash).map(Node::region).ifPresent(this::longOutage);
  }

  private void longOutage(String region) {
    List<Node> lost = killAll(stage.cluster.nodes(it -> it.region().equals(region)));
    stage.last(stage.cluster.shrinkAfter().plus(stage.dice.upTo(Duration.ofSeconds(10))));
    var briefly = new ProcessFaults(stage, new Aim(aim.targets(), Duration.ofSeconds(2)));
    do {
      stage
          .dice
          .<Runnable>anyOf(
              List.of(briefly::crash, briefly::crashSeveral, briefly::emptyDisk, briefly::oldDisk))
          .run();
      stage.last(stage.dice.upTo(Duration.ofSeconds(40)));
    } while (!stage.isOver() && stage.dice.percent(50));
    restartLater(lost);
  }

  void stop() {
    victim(this::mayCrash).ifPresent(this::stop);
  }

  void emptyDisk() {
    victim(this::mayLoseDisk).ifPresent(node -> replaceDisk(node, Optional.empty()));
  }

  void oldDisk() {
    victim(node -> mayLoseDisk(node) && !node.disk().backups().isEmpty())
        .ifPresent(node -> replaceDisk(node, Optional.of(stage.dice.anyOf(node.disk().backups()))));
  }

  /** Copies every node's folder now and then, and keeps a few copies of various ages. */
  static void keepTakingBackups(Stage stage) {
    while (!stage.isOver()) {
      for (Node node : stage.cluster.nodes(Node::wasEverStarted)) {
        Disk disk = node.disk();
        if (disk.backups().size() == MOST_BACKUPS) {
          disk.discard(stage.dice.anyOf(disk.backups()));
        }
        stage.model.backedUp(node, disk.backUp());
      }
      stage.sleep(stage.dice.upTo(Duration.ofSeconds(30)));
    }
  }

  void pause() {
    victim(Node::isRunning)
        .ifPresent(node -> stage.lastAndUndo(aim, node + " is paused", node.pause()));
  }

  /** Pauses of about an election time-out, again and again. */
  void stutter() {
    victim(Node::isRunning).ifPresent(this::stutter);
  }

  void slowDisk() {
    victim(Node::isRunning)
        .ifPresent(node -> stage.lastAndUndo(aim, node + " has a slow disk", node.slowDisk()));
  }

  private void stutter(Node node) {
    long endNanos = Clock.nowNanos() + aim.length().toNanos();
    Duration pause = Duration.ofMillis(stage.dice.between(300, 1400));
    Duration gap = pause.multipliedBy(stage.dice.between(2, 10));
    trace()
        .fault("%s pauses for %d ms, with %d ms between", node, pause.toMillis(), gap.toMillis());
    while (Clock.nowNanos() < endNanos && !stage.isOver() && node.isRunning()) {
      Runnable resume = node.pause();
      stage.sleep(pause);
      resume.run();
      stage.sleep(gap);
    }
    trace().fault("no longer: %s pauses", node);
  }

  private void stop(Node node) {
    trace().fault("%s gets SIGTERM", node);
    node.terminate();
    while (node.isRunning()) {
      Scheduler.sleep(POLL_INTERVAL);
    }
    restartLater(List.of(node));
  }

  private void replaceDisk(Node node, Optional<Disk.Backup> backup) {
    if (!stage.model.mayForget(node, backup) && !stage.model.looksForGoodCopies()) {
      trace().count(RarePath.DISK_FAULT_BEYOND_THE_MODEL_SKIPPED);
      return;
    }
    boolean wasRunning = node.isRunning();
    if (wasRunning) {
      kill(node);
    }
    forgetIfAllowed(node, backup);
    if (wasRunning) {
      restartLater(List.of(node));
    }
  }

  /** The node must be down. This may take a few seconds, in which another fault may start it. */
  void forgetIfAllowed(Node node, Optional<Disk.Backup> backup) {
    if (!stage.model.mayForget(node, backup)) {
      boolean isAllowed =
          stage.model.awaitGoodCopies(node, backup)
              && !node.isRunning()
              && backup.stream().allMatch(node.disk().backups()::contains);
      if (!isAllowed) {
        trace().count(RarePath.DISK_FAULT_BEYOND_THE_MODEL_SKIPPED);
        return;
      }
      trace().count(RarePath.DISK_FORGOT_BEFORE_ANOTHER_WAS_REFILLED);
    }
    if (stage.observer.map().isMoving(node)) {
      trace().count(RarePath.DISK_FORGOT_DURING_MOVE);
    }
    backup.ifPresentOrElse(old -> rollBack(node, old), () -> empty(node));
    stage.model.forgot(node, backup);
  }

  /** Returns those that could be killed. Each death may rule out the next. */
  List<Node> killAll(List<Node> nodes) {
    List<Node> killed = new ArrayList<>();
    for (Node node : nodes) {
      if (mayCrash(node)) {
        killed.add(kill(node));
      }
    }
    return killed;
  }

  private void empty(Node node) {
    trace().fault("%s's disk is emptied", node);
    trace().count(RarePath.DISK_EMPTIED);
    node.disk().wipe();
  }

  private void rollBack(Node node, Disk.Backup backup) {
    trace().fault("%s's disk is rolled back to %s s", node, Trace.seconds(backup.takenNanos()));
    trace().count(RarePath.DISK_ROLLED_BACK);
    node.disk().restore(backup);
  }

  private Node kill(Node node) {
    if (stage.dice.percent(50)) {
      trace().fault("%s crashes", node);
      stage.cluster.kill(node);
    } else {
      trace().fault("%s loses power", node);
      stage.cluster.cutPower(node);
    }
    return node;
  }

  /** Some come back at once, as under a supervisor. A removed node may never come back. */
  private void restartLater(List<Node> nodes) {
    for (Node node : nodes) {
      Duration downtime =
          aim.mayEndEarly() && stage.dice.percent(25)
              ? stage.dice.upTo(Duration.ofSeconds(1))
              : aim.length();
      stage.last(downtime.dividedBy(nodes.size()));
      if (!stage.cluster.isRemoved(node) || stage.dice.percent(50)) {
        trace().fault("%s starts", node);
        stage.cluster.start(node);
      }
    }
  }

  private boolean mayCrash(Node node) {
    return node.isRunning() && !node.wasToldToStop() && stage.model.mayRestart(node);
  }

  /** The disk of a node that is down already can be replaced too. */
  private boolean mayLoseDisk(Node node) {
    return mayCrash(node) || (!node.isRunning() && stage.model.mayRestart(node));
  }

  private Optional<Node> victim(Predicate<Node> isEligible) {
    return stage.victim(aim.targets().and(isEligible));
  }

  private Trace trace() {
    return stage.trace;
  }
}
