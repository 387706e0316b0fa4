package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.cluster.AdminClient;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Violation;
import java.time.Duration;
import java.util.List;

/**
 * Stories in which a region is lost, and survivors restart before their groups have shrunk. They
 * have their own disks, so the operator's word for them is true. After it every group must serve
 * without that region, and nothing may be lost, also when the region returns after all.
 */
record VouchedRestarts(Stage stage) {
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(10);
  private static final Duration LONGEST_GAP = Duration.ofSeconds(5);
  private static final Duration PROMISED_RECOVERY = Duration.ofSeconds(10);

  void play() {
    var processes = new ProcessFaults(stage, new Aim(_ -> true, Duration.ZERO));
    for (Scheduler.sleep(TIME_TO_SETTLE); !stage.isOver(); Scheduler.sleep(TIME_TO_SETTLE)) {
      if (stage.model.mayRestartAll()
          && stage.observer.groups().stream().allMatch(GroupHistory::isWhole)) {
        String region = stage.dice.anyOf(stage.votersOf(stage.anyGroup())).region();
        List<Node> lost = processes.killAll(stage.cluster.nodes(it -> it.region().equals(region)));
        Scheduler.sleep(stage.dice.upTo(LONGEST_GAP));
        List<Node> restarted =
            processes.killAll(stage.dice.someOf(stage.cluster.nodes(Node::isRunning)));
        start(restarted);
        Scheduler.sleep(TIME_TO_SETTLE);
        restarted.forEach(this::vouchIfAsked);
        demandService();
        start(lost);
      }
    }
  }

  private void vouchIfAsked(Node node) {
    AdminClient admin = stage.cluster.adminOf(node);
    // A node that drains says nothing else.
    String obstacles = admin.request("GET", "/readyz").body();
    if (obstacles.contains("vouch") || obstacles.contains("draining")) {
      stage.trace.fault("%s is vouched for: %s", node, stage.cluster.vouchFor(node));
      stage.trace.count(RarePath.OPERATOR_VOUCHED_FOR_A_RESTART);
    }
  }

  private void demandService() {
    long vouchedNanos = Clock.nowNanos();
    Scheduler.sleep(PROMISED_RECOVERY);
    for (GroupHistory group : stage.observer.groups()) {
      if (!group.hasCommittedSince(vouchedNanos)) {
        stage.trace.violation(
            Violation.NO_PROGRESS, group.toString(), "it takes no write after the operator's word");
      }
    }
  }

  private void start(List<Node> nodes) {
    for (Node node : nodes) {
      stage.trace.fault("%s starts", node);
      stage.cluster.start(node);
    }
  }
}
