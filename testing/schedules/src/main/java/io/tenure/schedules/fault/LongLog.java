package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.check.Workload;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One voter misses a log that is longer than a follower may keep in memory, and still short of a
 * checkpoint. The other two then crash, one of them loses its disk, and all three start.
 */
record LongLog(Stage stage, Workload workload) {
  private static final long MISSED_BYTES = 110 << 20;
  private static final Workload.Rate RATE = new Workload.Rate(Duration.ofMillis(8), 64 << 10);
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(8);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Pattern CHECKPOINTS =
      Pattern.compile("(?m)^tenure_store_checkpoints(?:_total)?(?:\\{.*})? (\\S+)");

  void play() {
    // The groups of the nodes that have just joined must be founded first.
    Scheduler.sleep(TIME_TO_SETTLE);
    GroupHistory group = stage.focusOnOneGroup();
    List<Node> voters = stage.votersOf(group);
    if (voters.size() < 3 || !stage.model.mayRestartAll()) {
      return;
    }
    Collections.shuffle(voters, stage.dice.random());
    var processes = new ProcessFaults(stage, new Aim(_ -> true, Duration.ZERO));
    Node keeper = voters.getLast();
    // The first checkpoint comes early, and only the next one is a whole 128 MiB away.
    double before = checkpointsOf(keeper);
    writeUntil(group, () -> checkpointsOf(keeper) > before);
    processes.killAll(voters.subList(0, 1));
    long wantedBytes = group.committedBytes() + MISSED_BYTES;
    stage.trace.fault("%s is sent %d MiB", group, MISSED_BYTES >> 20);
    writeUntil(group, () -> group.committedBytes() >= wantedBytes);
    if (!stage.isOver() && checkpointsOf(keeper) == before + 1) {
      stage.trace.count(RarePath.RESTARTED_WITH_A_LONG_LOG);
    }
    processes.killAll(voters.subList(1, 3));
    processes.forgetIfAllowed(voters.get(1), Optional.empty());
    for (Node voter : voters) {
      stage.trace.fault("%s starts", voter);
      stage.cluster.start(voter);
    }
  }

  private void writeUntil(GroupHistory group, BooleanSupplier isEnough) {
    Runnable endBurst = workload.burst(group, RATE);
    while (!isEnough.getAsBoolean() && !stage.isOver()) {
      Scheduler.sleep(POLL_INTERVAL);
    }
    endBurst.run();
  }

  /** How many the node has made since it started. */
  private double checkpointsOf(Node node) {
    Matcher metric =
        CHECKPOINTS.matcher(stage.cluster.adminOf(node).request("GET", "/metrics").body());
    return metric.find() ? Double.parseDouble(metric.group(1)) : 0;
  }
}
