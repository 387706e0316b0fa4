package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.check.Observer;
import io.tenure.schedules.check.Workload;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Starts one fault after another, each on a thread of its own that also ends it.
 *
 * <p>Faults that come and go independently find little, because a group recovers between them. So
 * there are three ways of crowding them. A <em>volley</em> starts several at once. An
 * <em>ambush</em> waits for the cluster to begin something delicate. A <em>reversal</em> ends the
 * present faults and at the same instant strikes the voters that are up to date, which leaves the
 * group to those that have missed something. Other kinds of {@link Round} give up some of that
 * freedom, in order to go deeper into one group.
 */
public final class Nemesis {
  private static final Duration LENGTH = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration LONGEST_AMBUSH = Duration.ofSeconds(6);
  private static final Duration LONGEST_CALM_AFTER_REVERSAL = Duration.ofSeconds(25);
  private static final Duration LONGEST_GAP_IN_A_SIEGE = Duration.ofSeconds(4);
  private static final Duration SHORTEST_SIEGE = Duration.ofSeconds(10);

  /** Some of the coordinator's decisions wait half a minute, and outages must outlast those too. */
  private static final Duration LONGEST_CALM_AFTER_SIEGE = Duration.ofSeconds(80);

  private static final Duration LONGEST_OUTAGE_BEFORE_RECOVERY = Duration.ofSeconds(10);
  private static final int VOLLEY_PERCENT = 30;
  private static final Set<RarePath> DELICATE_MOMENTS =
      EnumSet.of(
          RarePath.LEADER_ELECTED,
          RarePath.LEADERSHIP_HANDED_OVER,
          RarePath.CHECKPOINT_OFFERED,
          RarePath.MOVE_BEGUN,
          RarePath.TRANSFER_ORDERED,
          RarePath.MOVE_CALLED_OFF,
          RarePath.JOINT_CONFIGURATION_APPENDED,
          RarePath.VOTERS_CHANGED);

  private final Stage stage;
  private final Workload workload;
  private int faultsUnderWay;
  private int handicaps;
  private Set<RarePath> awaitedMoments = Set.of();
  private CompletableFuture<Void> ambush = new CompletableFuture<>();

  public Nemesis(
      Cluster cluster,
      Observer observer,
      Workload workload,
      Trace trace,
      RandomGenerator random,
      Rules rules,
      FaultModel model) {

    var dice = new Dice(random);
    FaultMix mix = FaultMix.draw(dice, rules);
    this.stage = new Stage(cluster, observer, trace, dice, mix, model, LENGTH);
    this.workload = workload;
    trace.onRarePath(
        path -> {
          if (awaitedMoments.contains(path)) {
            ambush.complete(null);
          }
        });
  }

  /** Returns once every fault has ended, or safety is broken. */
  public void run(Round round) {
    stage.trace.event("a round of kind %s, with %s", round, stage.mix);
    boolean mayJoinLater = round == Round.CROWDED && stage.mix.faults().contains(Fault.JOIN);
    for (Node spare : stage.cluster.nodes(node -> !node.wasEverStarted())) {
      if (!mayJoinLater || stage.dice.percent(50)) {
        new OperatorActions(stage).join(spare);
      }
    }
    if (round.drawsFromTheMix() && stage.mix.faults().contains(Fault.OLD_DISK)) {
      Scheduler.currentProcess().start("backups", () -> ProcessFaults.keepTakingBackups(stage));
    }
    switch (round) {
      case CROWDED -> crowd();
      case SIEGES -> laySieges();
      case RECOVERY -> awaitRecovery();
      case AMNESIA -> new ForgetfulQuorums(stage).play();
      case LONG_LOG -> new LongLog(stage, workload).play();
      case VOUCHING -> new VouchedRestarts(stage).play();
      case LARGE_CHECKPOINT -> new LargeCheckpoint(stage, workload).play();
      case SLOW_ELECTIONS -> new SlowElections(stage).play();
      case LAST_COPY -> new LastCopies(stage).play();
      case TRANSFERS -> {
        Scheduler.currentProcess().start("transfers", new ShareTransfers(stage)::keepAsking);
        crowd();
      }
    }
    while (faultsUnderWay > 0 && !stage.trace.isSafetyBroken()) {
      Scheduler.sleep(POLL_INTERVAL);
    }
    new OperatorActions(stage).vouchForEmptiedQuorums();
  }

  private void laySieges() {
    while (!stage.isOver()) {
      List<Node> voters = stage.votersOf(stage.anyGroup());
      Collections.shuffle(voters, stage.dice.random());
      // Two kinds in all, since one cause often strikes several nodes alike.
      Fault first =
          stage.dice.anyOf(Stream.of(Fault.values()).filter(Fault::mayLeaveBehind).toList());
      Fault others = stage.dice.anyOf(stage.mix.faults());
      for (Node voter : voters) {
        start(voter.equals(voters.getFirst()) ? first : others, new Aim(voter::equals, LENGTH));
        stage.sleep(stage.dice.upTo(LONGEST_GAP_IN_A_SIEGE));
      }
      stage.sleep(SHORTEST_SIEGE.plus(stage.dice.upTo(SHORTEST_SIEGE)));
      reverseFully();
      stage.sleep(stage.dice.upTo(LONGEST_GAP_IN_A_SIEGE));
    }
  }

  private void awaitRecovery() {
    GroupHistory group = stage.focusOnOneGroup();
    new NetworkFaults(stage, workload, new Aim(_ -> true, LENGTH)).fillTable(group);
    Node patient = stage.dice.anyOf(stage.votersOf(group));
    Duration outage = stage.dice.upTo(LONGEST_OUTAGE_BEFORE_RECOVERY);
    Fault fault = stage.dice.anyOf(List.of(Fault.EMPTY_DISK, Fault.CRASH, Fault.ISOLATE));
    start(fault, new Aim(patient::equals, outage));
    for (Fault handicap : List.of(Fault.SLOW_LINKS, Fault.BURST, Fault.STUTTER)) {
      if (stage.dice.percent(handicap == Fault.SLOW_LINKS ? 90 : 50)) {
        // Only a running process can pause.
        stage.sleep(handicap == Fault.STUTTER ? outage.plus(POLL_INTERVAL) : Duration.ZERO);
        start(handicap, new Aim(patient::equals, LENGTH, false));
      }
    }
    stage.sleep(LENGTH);
  }

  private void crowd() {
    if (stage.mix.hasHandicaps()) {
      for (Fault fault :
          stage.dice.someOf(Stream.of(Fault.values()).filter(Fault::isHandicap).toList())) {
        start(fault, new Aim(_ -> true, LENGTH, false));
        handicaps++;
      }
    }
    for (awaitTurn(); !stage.isOver(); awaitTurn()) {
      if (isReversalDue()) {
        reverse();
      } else {
        addFault();
      }
    }
  }

  /** It is worth most when a voter has missed a change of voters, and more if it missed several. */
  private boolean isReversalDue() {
    int missed = stage.mostUnevenGroup().mostChangesMissed();
    return stage.dice.percent(stage.mix.reversalPercent() * (1 + 2 * missed * missed));
  }

  private void awaitTurn() {
    if (stage.dice.percent(VOLLEY_PERCENT)) {
      stage.sleep(briefDelay());
    } else if (stage.dice.percent(stage.mix.ambushPercent())) {
      var sprung = new CompletableFuture<Void>();
      ambush = sprung;
      awaitedMoments =
          stage.dice.percent(40) ? Set.of(RarePath.JOINT_CONFIGURATION_APPENDED) : DELICATE_MOMENTS;
      Scheduler.after(LONGEST_AMBUSH.toNanos(), () -> sprung.complete(null));
      sprung.join();
      stage.sleep(briefDelay());
    } else {
      stage.sleep(stage.dice.upTo(stage.mix.meanGap().multipliedBy(2)));
    }
  }

  /** From less than a sync to several round trips. */
  private Duration briefDelay() {
    return Duration.ofNanos(stage.dice.between(100_000, 500_000_000));
  }

  private void addFault() {
    if (faultsUnderWay - handicaps >= stage.mix.mostAtOnce()) {
      stage.endAnyFault();
    }
    start(stage.dice.anyOf(stage.mix.faults()), new Aim(_ -> true, stage.drawLength()));
  }

  private void reverse() {
    List<Node> upToDate = stage.mostUnevenGroup().upToDateVoters();
    List<Fault> faults = stage.mix.faults().stream().filter(Fault::disablesANode).toList();
    stage.trace.fault("the faults change sides");
    stage.endMostFaults();
    Duration calm = stage.dice.upTo(LONGEST_CALM_AFTER_REVERSAL);
    for (Node victim : stage.dice.someOf(faults.isEmpty() ? List.<Node>of() : upToDate)) {
      Duration length = stage.dice.percent(75) ? calm : stage.drawLength();
      start(stage.dice.anyOf(faults), new Aim(victim::equals, length));
    }
    stage.sleep(calm);
  }

  /** Like a reversal, but every fault ends, and every victim stays away for the whole calm. */
  private void reverseFully() {
    List<Node> upToDate = stage.mostUnevenGroup().upToDateVoters();
    List<Fault> faults = stage.mix.faults().stream().filter(Fault::disablesANode).toList();
    stage.trace.fault("the faults change sides");
    stage.endAllFaults();
    Duration calm = stage.dice.upTo(LONGEST_CALM_AFTER_SIEGE);
    List<Node> victims = stage.dice.percent(70) ? upToDate : stage.dice.someOf(upToDate);
    for (Node victim : faults.isEmpty() ? List.<Node>of() : victims) {
      start(stage.dice.anyOf(faults), new Aim(victim::equals, calm, false));
    }
    stage.sleep(calm);
  }

  private void start(Fault fault, Aim aim) {
    faultsUnderWay++;
    Scheduler.currentProcess()
        .start(
            fault.name(),
            () -> {
              play(fault, aim);
              faultsUnderWay--;
            });
  }

  private void play(Fault fault, Aim aim) {
    var processes = new ProcessFaults(stage, aim);
    var network = new NetworkFaults(stage, workload, aim);
    var operator = new OperatorActions(stage);
    switch (fault) {
      case CRASH -> processes.crash();
      case CRASH_SEVERAL -> processes.crashSeveral();
      case LONG_OUTAGE -> processes.longOutage();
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
      case FULL_LINKS -> network.fullLinks();
      case RESET_CONNECTIONS -> network.resetConnections();
      case BURST -> network.burst();
      case DRAIN -> operator.drain(aim);
      case REMOVE -> operator.remove();
      case JOIN -> operator.join();
    }
  }
}
