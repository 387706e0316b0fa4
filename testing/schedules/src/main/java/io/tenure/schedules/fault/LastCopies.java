package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.cluster.Disk.Backup;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Stories in which one voter, the <em>holder</em>, is left with the only copy of some writes: one
 * peer has missed them, and the other forgets them. The holder then meets a damaged entry, or
 * starts once without its volume. Nothing may be lost.
 */
record LastCopies(Stage stage) {
  private static final Duration STEP = Duration.ofSeconds(3);
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(12);

  void play() {
    int stories = stage.dice.random().nextInt(2);
    for (Scheduler.sleep(TIME_TO_SETTLE); !stage.isOver(); Scheduler.sleep(TIME_TO_SETTLE)) {
      if (stage.model.mayRestartAll()
          && stage.observer.groups().stream().allMatch(GroupHistory::isWhole)) {
        List<Node> voters = stage.votersOf(stage.anyGroup());
        Collections.shuffle(voters, stage.dice.random());
        play(voters.get(0), voters.get(1), voters.get(2), stories++ % 2 == 0);
      }
    }
  }

  private void play(Node holder, Node forgetter, Node laggard, boolean isDamaged) {
    crash(laggard);
    Backup old = forgetter.disk().backUp();
    stage.model.backedUp(forgetter, old);
    Scheduler.sleep(STEP);
    crash(forgetter);
    Scheduler.sleep(STEP);
    new ProcessFaults(stage, new Aim(_ -> true, Duration.ZERO))
        .forgetIfAllowed(forgetter, Optional.of(old).filter(_ -> !isDamaged));
    forgetter.disk().discard(old);
    start(forgetter);
    Scheduler.sleep(STEP);
    if (isDamaged) {
      damageLogs(holder, laggard);
    } else {
      withholdVolume(holder, laggard);
    }
  }

  /** An operator gives entries up if a store says that no disk has them. */
  private void damageLogs(Node holder, Node laggard) {
    stage.trace.fault("a bit flips in each log of %s", holder);
    stage.trace.count(RarePath.LAST_COPY_DAMAGED);
    holder.disk().flipABitInEachLog();
    start(laggard);
    Scheduler.sleep(TIME_TO_SETTLE);
    for (Node node : stage.cluster.nodes(Node::isRunning)) {
      if (stage.cluster.adminOf(node).request("GET", "/readyz").body().contains("were committed")) {
        stage.trace.fault("%s is vouched for: %s", node, stage.cluster.vouchFor(node));
      }
    }
  }

  private void withholdVolume(Node holder, Node laggard) {
    crash(holder);
    Backup volume = holder.disk().backUp();
    Runnable onReturn = stage.observer.diskCopied(holder);
    stage.trace.fault("%s is without its volume", holder);
    stage.trace.count(RarePath.LAST_COPY_WITHHELD);
    stage.observer.diskReplaced(holder);
    holder.disk().wipe();
    start(holder);
    start(laggard);
    Scheduler.sleep(TIME_TO_SETTLE);

    crash(holder);
    stage.trace.fault("%s gets its volume back", holder);
    holder.disk().restore(volume);
    holder.disk().discard(volume);
    onReturn.run();
    start(holder);
  }

  private void crash(Node node) {
    stage.trace.fault("%s crashes", node);
    stage.cluster.kill(node);
  }

  private void start(Node node) {
    stage.trace.fault("%s starts", node);
    stage.cluster.start(node);
  }
}
