package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Again and again, a leader crashes while one of the two survivors has a slow disk. The group must
 * elect another within the ten seconds of P5, and with syncs of 400 ms it must also serve by then.
 * Other rounds demand nothing of a node with a slow disk.
 */
record SlowElections(Stage stage) {
  private static final Duration SLOW_SYNC = Duration.ofMillis(400);
  private static final Duration VERY_SLOW_SYNC = Duration.ofMillis(1500);
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(10);
  private static final Duration PROMISED_RECOVERY = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  void play() {
    int crashes = 0;
    for (Scheduler.sleep(TIME_TO_SETTLE); !stage.isOver(); Scheduler.sleep(TIME_TO_SETTLE)) {
      GroupHistory group = stage.anyGroup();
      if (group.upToDateVoters().size() == 3 && !group.isChangingVoters()) {
        crashLeaderOf(group, crashes++ % 2 == 0 ? VERY_SLOW_SYNC : SLOW_SYNC);
      }
    }
  }

  private void crashLeaderOf(GroupHistory group, Duration sync) {
    Node leader = group.latestLeader().orElseThrow();
    List<Node> survivors = stage.votersOf(group);
    survivors.remove(leader);
    Node slow = stage.dice.anyOf(survivors);
    stage.trace.fault("%s's syncs take %d ms", slow, sync.toMillis());
    Runnable mendDisk = slow.slowDisk(sync);
    var processes = new ProcessFaults(stage, new Aim(_ -> true, Duration.ZERO));
    for (Node crashed : processes.killAll(List.of(leader))) {
      long crashedNanos = Clock.nowNanos();
      if (sync.equals(SLOW_SYNC)) {
        demand(group, "serve", () -> group.hasCommittedSince(crashedNanos));
      } else {
        demand(group, "elect a leader", () -> !group.latestLeader().orElseThrow().equals(crashed));
      }
      stage.trace.fault("%s starts", crashed);
      stage.cluster.start(crashed);
    }
    mendDisk.run();
  }

  private void demand(GroupHistory group, String step, BooleanSupplier isDone) {
    long sinceNanos = Clock.nowNanos();
    while (!isDone.getAsBoolean()) {
      if (Clock.nowNanos() - sinceNanos >= PROMISED_RECOVERY.toNanos()) {
        stage.trace.violation(
            Violation.NO_PROGRESS, group.toString(), "it does not " + step + " within 10 s");
        return;
      }
      Scheduler.sleep(POLL_INTERVAL);
    }
    String seconds = Trace.seconds(Clock.nowNanos() - sinceNanos);
    stage.trace.event("%s took %s s to %s", group, seconds, step);
    stage.trace.count(RarePath.ELECTED_WITH_A_SLOW_DISK);
  }
}
