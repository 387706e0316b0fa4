package io.tenure.schedules.fault;

import io.tenure.schedules.check.Observer;
import io.tenure.schedules.check.Workload;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Starts one fault after another, each on a thread of its own that also ends it. */
public final class Nemesis {
  private static final Duration LENGTH = Duration.ofSeconds(120);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration LONGEST_AMBUSH = Duration.ofSeconds(6);
  private static final Set<RarePath> DELICATE_MOMENTS =
      EnumSet.of(
          RarePath.LEADER_ELECTED,
          RarePath.LEADERSHIP_HANDED_OVER,
          RarePath.CHECKPOINT_OFFERED,
          RarePath.MOVE_BEGUN,
          RarePath.MOVE_CALLED_OFF,
          RarePath.VOTERS_CHANGED);

  private final Stage stage;
  private final ProcessFaults processes;
  private final NetworkFaults network;
  private final OperatorActions operator;
  private int faultsUnderWay;
  private long delicateMomentNanos;

  /**
   * @param keepsToTheModel if not, any number of disks may forget at once
   */
  public Nemesis(
      Cluster cluster,
      Observer observer,
      Workload workload,
      Trace trace,
      RandomGenerator random,
      boolean keepsToTheModel) {
    var model = new FaultModel(cluster, observer, keepsToTheModel);
    stage = new Stage(cluster, observer, trace, new Dice(random), model, LENGTH);
    processes = new ProcessFaults(stage);
    network = new NetworkFaults(stage, workload);
    operator = new OperatorActions(stage);
    trace.onRarePath(
        path -> {
          if (DELICATE_MOMENTS.contains(path)) {
            delicateMomentNanos = Clock.nowNanos();
          }
        });
  }

  /** Returns once every fault has ended, or safety is broken. */
  public void run() {
    stage.trace.event("%s", stage.mix);
    boolean mayJoinLater = stage.mix.faults().contains(Fault.JOIN);
    for (Node spare : stage.cluster.nodes(node -> !node.wasEverStarted())) {
      if (!mayJoinLater || stage.dice.percent(50)) {
        operator.join(spare);
      }
    }
    if (stage.mix.faults().contains(Fault.OLD_DISK)) {
      Scheduler.currentProcess().start("backups", processes::keepTakingBackups);
    }
    for (awaitTurn(); !stage.isOver(); awaitTurn()) {
      if (faultsUnderWay < stage.mix.mostAtOnce()) {
        start(stage.dice.anyOf(stage.mix.faults()));
      }
    }
    while (faultsUnderWay > 0 && !stage.trace.isSafetyBroken()) {
      Scheduler.sleep(POLL_INTERVAL);
    }
  }

  private void awaitTurn() {
    if (!stage.dice.percent(stage.mix.ambushPercent())) {
      stage.sleep(stage.dice.upTo(stage.mix.meanGap().multipliedBy(2)));
      return;
    }
    long sinceNanos = Clock.nowNanos();
    while (delicateMomentNanos <= sinceNanos
        && Clock.nowNanos() - sinceNanos < LONGEST_AMBUSH.toNanos()) {
      Scheduler.sleep(POLL_INTERVAL);
    }
    stage.sleep(Duration.ofMillis(stage.dice.between(1, 1000)));
  }

  private void start(Fault fault) {
    faultsUnderWay++;
    Scheduler.currentProcess()
        .start(
            fault.name(),
            () -> {
              play(fault);
              faultsUnderWay--;
            });
  }

  private void play(Fault fault) {
    switch (fault) {
      case CRASH -> processes.crash();
      case CRASH_SEVERAL -> processes.crashSeveral();
      case STOP -> processes.stop();
      case EMPTY_DISK -> processes.emptyDisk();
      case OLD_DISK -> processes.oldDisk();
      case PAUSE -> processes.pause();
      case STUTTER -> processes.stutter();
      case SLOW_DISK -> processes.slowDisk();
      case ISOLATE -> network.isolate();
      case SPLIT -> network.split();
      case PARTIAL_CUT -> network.cutPartly();
      case ONE_WAY_CUT -> network.cutOneWay();
      case SLOW_LINKS -> network.slowLinks();
      case RESET_CONNECTIONS -> network.resetConnections();
      case BURST -> network.burst();
      case DRAIN -> operator.drain();
      case REMOVE -> operator.remove();
      case JOIN -> operator.join();
    }
  }
}
