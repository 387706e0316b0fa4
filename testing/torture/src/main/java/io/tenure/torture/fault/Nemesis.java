package io.tenure.torture.fault;

import io.tenure.testkit.Patience;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.cluster.Shim;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Promise;
import io.tenure.torture.load.Crew;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Injects faults one after another, and lets the cluster recover in between. */
public final class Nemesis {
  /** Those that lose no data, so that any two of them stay within the promises. */
  private static final List<Fault> PAIRABLE =
      List.of(
          Fault.KILL,
          Fault.SILENT_KILL,
          Fault.FREEZE,
          Fault.ISOLATE,
          Fault.ISOLATE_REGION,
          Fault.ONE_WAY,
          Fault.PARTIAL,
          Fault.RESET_CONNECTIONS,
          Fault.CLOCK_JUMP,
          Fault.SLOW_DISK);

  /** One of these at a time may overlap with one of those. */
  private static final List<Fault> HARD_ON_A_DISK =
      List.of(Fault.EMPTY_DISK, Fault.TORN_TAIL, Fault.FULL_DISK, Fault.CRASH_LOOP);

  private static final List<Fault> BESIDE_A_DEPLOY =
      List.of(Fault.KILL, Fault.FREEZE, Fault.ISOLATE, Fault.EMPTY_DISK, Fault.NO_DETOUR_TO_STORES);

  private final Stage stage;
  private final Cluster cluster;
  private final ProcessFaults processes;
  private final NetworkFaults network;
  private final DiskFaults disks;
  private final LossFaults losses;
  private final CrowdFaults crowds;
  private final PlannedChanges changes;
  private final Deploys deploys;

  public Nemesis(Stage stage) {
    this.stage = stage;
    this.cluster = stage.cluster();
    this.processes = new ProcessFaults(stage, cluster);
    this.network = new NetworkFaults(stage, cluster);
    this.disks = new DiskFaults(stage, cluster);
    this.losses = new LossFaults(stage, cluster);
    this.changes = new PlannedChanges(stage, cluster, processes);
    this.deploys = new Deploys(stage, cluster);
    this.crowds = new CrowdFaults(stage, cluster, stage.recorder());
  }

  /** Returns the faults that were injected: all, unless the cluster failed to come back. */
  public List<Fault> inject(List<Fault> faults) throws IOException {
    List<Fault> injected = new ArrayList<>();
    try (var crew = new Crew()) {
      crew.start(() -> watchPlacement(crew));
      crew.start(() -> deploys.watchVersions(crew));
      recover("start", false, stage.recorder().nowMicros());
      for (Fault fault : faults) {
        injected.add(fault);
        stage.recorder().note("== " + fault);
        play(fault);
        long playedMicros = stage.recorder().nowMicros();
        try (var restart = new RestartWatch(stage)) {
          if (fault.mayRestartAMajority()) {
            restart.begin(fault + Entry.Watch.ONCE_LET_IN);
          }
          recover("once ready again", true, playedMicros);
        }
      }
    } catch (Stage.Stuck stuck) {
      stage.recorder().note("the cluster did not come back, so the run ends here");
    }
    return injected;
  }

  private void recover(String label, boolean promised, long sinceMicros) {
    stage.awaitReady(sinceMicros);
    stage.recorder().note("  every node is ready");
    try (var watch = stage.watch(label, promised, List.of())) {
      watch.awaitService();
      // Often too short for leadership to return home, so that the next fault meets that too.
      stage.pause(500, 5000);
    }
  }

  private void play(Fault fault) throws IOException {
    switch (fault) {
      case RESTART_ALL -> processes.restartAll();
      case FREEZE_NEAR_LEASE -> processes.freezeNearLease();
      case POWER_LOSS -> disks.cutPowerEverywhere();
      case ROLLBACK -> losses.rollBack();
      case LOSE_STORE -> losses.loseStore();
      case LOSE_REGION -> losses.loseRegion(stage.anyRegion());
      case VOUCH -> losses.vouch();
      case FALSE_VOUCH -> losses.vouchFalsely();
      case HOT_FLOOD -> crowds.flood(fault, 1, 300);
      case FLOOD -> crowds.flood(fault, 6, 180);
      case BIG_ROOM -> crowds.bigRoom();
      case ROLLING_RESTART -> changes.restartInTurn();
      case JOIN -> changes.join();
      case DRAIN -> changes.drain();
      case MOVE_AND_FORGET -> new FaultsDuringMoves(stage, cluster, changes).moveAndForget();
      // Shares move throughout the run. This is a time in which nothing else happens.
      case MOVE_SHARES -> stage.pause(10_000, 10_000);
      case DEPLOY -> deployAmidTrouble();
      case TWO_AT_ONCE -> overlapTwo();
      default -> endure(fault, begin(fault));
    }
  }

  private Trouble begin(Fault fault) throws IOException {
    return switch (fault) {
      case KILL -> processes.kill(List.of(stage.anyNode()));
      case SILENT_KILL -> processes.killSilently(stage.anyNode());
      case KILL_REGION -> processes.kill(stage.anyRegion());
      case FREEZE -> processes.freeze(stage.anyNode());
      case CLOCK_JUMP ->
          processes.jumpClocks(stage.random().nextInt(3) == 0 ? cluster.nodes() : nodeOrRegion());
      case ISOLATE -> network.isolate(List.of(stage.anyNode()));
      case ISOLATE_REGION -> network.isolate(stage.anyRegion());
      case ONE_WAY -> network.oneWay(nodeOrRegion());
      case PARTIAL -> network.partial();
      case HOST_WITHOUT_STORES -> network.hostWithoutStores();
      case HOST_WITHOUT_EDGES -> network.hostWithoutEdges();
      case NO_DETOUR_TO_STORES -> network.noDetourToStores();
      case NO_DETOUR_TO_EDGES -> network.noDetourToEdges();
      case RESET_CONNECTIONS -> network.resetConnections();
      case KILL_GATEWAY, FREEZE_GATEWAY, GATEWAY_WITHOUT_HOSTS, GATEWAY_WITHOUT_SITES, KILL_SITES ->
          new SiteFaults(stage, cluster, processes, network).begin(fault);
      case SLOW_DISK -> disks.delaySyncs(stage.anyWithReplicas(), Duration.ofMillis(250));
      case STALLED_DISK -> disks.delaySyncs(stage.anyWithReplicas(), Duration.ofMinutes(10));
      case FULL_DISK -> disks.failWrites(stage.anyWithReplicas(), Shim.ENOSPC);
      case FAILING_DISK -> disks.failWrites(stage.anyWithReplicas(), Shim.EIO);
      case CORRUPT_DISK -> disks.corrupt(stage.anyWithReplicas());
      case TORN_TAIL -> disks.tearLogTails(stage.anyWithReplicas());
      case CRASH_LOOP -> disks.crashLoop(stage.anyWithReplicas());
      case EMPTY_DISK -> disks.empty(stage.anyWithReplicas());
      default -> throw new IllegalArgumentException(fault + " is not undone in one step");
    };
  }

  /** The others are owed service while the victims return, too. */
  private void endure(Fault fault, Trouble trouble) {
    long untilMicros = stage.recorder().nowMicros() + trouble.leastMillis() * 1000L;
    try (var watch = stage.watch(fault.toString(), trouble.promised(), trouble.victims())) {
      watch.awaitService();
      stage.pause(500, 3000);
      stage.await(Patience.LIMIT, () -> stage.recorder().nowMicros() > untilMicros);
      stage.recorder().note("undo");
      trouble.undo().run();
      stage.awaitReady();
    }
  }

  /** The second often lands in the middle of the first one's failover. */
  private void overlapTwo() throws IOException {
    Trouble first = begin(stage.anyOf(stage.random().nextInt(3) == 0 ? HARD_ON_A_DISK : PAIRABLE));
    stage.pause(0, 5000);
    Trouble second = begin(stage.anyOf(PAIRABLE));
    stage.pause(5000, 9000);
    stage.recorder().note("undo");
    first.undo().run();
    second.undo().run();
  }

  /** One deploy in calm, and one that begins together with another fault. */
  private void deployAmidTrouble() throws IOException {
    try (var watch = stage.watch(Fault.DEPLOY.toString(), true, List.of())) {
      deploys.deployNext(List.of());
      watch.awaitService();
    }
    Trouble trouble =
        begin(
            stage.anyOf(
                BESIDE_A_DEPLOY.stream()
                    .filter(
                        it ->
                            it != Fault.NO_DETOUR_TO_STORES
                                || cluster.with(Role.HOST).stream()
                                    .noneMatch(host -> host.is(Role.STORE)))
                    .toList()));
    deploys.deployNext(trouble.victims());
    stage.recorder().note("undo");
    trouble.undo().run();
  }

  private List<Node> nodeOrRegion() {
    return stage.random().nextBoolean() ? List.of(stage.anyNode()) : stage.anyRegion();
  }

  /** Records each membership that any shard is ever seen to have. */
  private void watchPlacement(Crew crew) {
    Set<String> seen = new HashSet<>();
    while (crew.rest(300)) {
      for (JsonNode shard : stage.shards().orElse(List.of())) {
        List<String> replicas = Stage.replicasOf(shard).sorted().toList();
        String claim = "shard " + shard.path("id") + " spans three regions with " + replicas;
        long regions =
            replicas.stream()
                .flatMap(id -> cluster.named(id).stream())
                .map(Node::region)
                .distinct()
                .count();
        if (seen.add(claim)) {
          stage.recorder().observe(Promise.REPAIR, regions == 3, claim);
        }
      }
    }
  }
}
