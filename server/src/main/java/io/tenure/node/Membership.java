package io.tenure.node;

import io.tenure.admin.BackupRelay;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.Envoy;
import io.tenure.admin.FoundingControls;
import io.tenure.admin.UnfinishedUpgrade;
import io.tenure.cluster.Layout;
import io.tenure.cluster.Member;
import io.tenure.code.DeployRelay;
import io.tenure.coordinator.Planner;
import io.tenure.edge.ObjectLister;
import io.tenure.loop.Loop;
import io.tenure.loop.ThreadLoop;
import io.tenure.raft.FormerStore;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Generations;
import io.tenure.wire.Hello;
import io.tenure.wire.InitOutcome;
import io.tenure.wire.NodeAddresses;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Receipts;
import io.tenure.wire.Report;
import io.tenure.wire.ScrubReport;
import io.tenure.wire.SurveyRequest;
import io.tenure.wire.Vitals;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the node's {@link Member}, and takes each map to the disk, the network and the roles. */
final class Membership implements Member.Owner {
  private static final Logger log = LoggerFactory.getLogger(Membership.class);

  private final Wiring wiring;
  private final DataFolder folder;
  private final Seeds seeds;
  private final ClusterMap savedMap;
  private final Loop loop = new ThreadLoop("member");
  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private final VitalsMeter vitals;
  private final FormerStore formerStore;
  private Optional<ReplicaRoles> replicas = Optional.empty();
  private Optional<HostRole> host = Optional.empty();
  private final boolean hasReplicaOfMap;
  private Member member;
  private boolean awaitsRestore;
  private volatile String knownCluster;
  private volatile String whyNoMap = "";

  /** Comes before listening, so that no node of another cluster is ever let in. */
  Membership(
      Wiring wiring, DataFolder folder, String givenCluster, Seeds seeds, VitalsMeter vitals) {
    this.vitals = vitals;
    this.wiring = wiring;
    this.folder = folder;
    this.formerStore = new FormerStore(folder.groups());
    this.seeds = seeds;
    this.savedMap = folder.savedMap();
    this.knownCluster = folder.mark().cluster().orElse(givenCluster);
    this.hasReplicaOfMap = folder.mark().hasFoundersReplica();
    NodeOptions.require(
        givenCluster.isEmpty() || givenCluster.equals(knownCluster),
        "the data folder is of the cluster %s, but --cluster-id names %s"
            .formatted(knownCluster, givenCluster));
    wiring.transport.clusters.expect(knownCluster);
    wiring.transport.requiredFormat.resume(folder.formatAtStart(), folder::requireFormat);
    objectionTo(savedMap)
        .ifPresent(
            why -> {
              throw new IllegalArgumentException(why);
            });
    wiring.transport.requiredFormat.raise(savedMap.getRequiredFormat());
    wiring.transport.screenNewcomers(node -> wiring.layout().objectionTo(node));
    locateNodesOf(savedMap);
  }

  /** The result comes only if the cluster refuses this node, and is the reason. */
  CompletableFuture<String> join(
      Optional<ReplicaRoles> ownReplicas, Optional<HostRole> ownHost, boolean awaitsRestore) {
    this.awaitsRestore = awaitsRestore;
    host = ownHost;
    replicas = ownReplicas;
    use(savedMap);
    member =
        wiring.startWithAnyMap(
            Address.member(wiring.self.getId()), loop, context -> new Member(context, this));
    seeds.start(wiring.self);
    return refusal;
  }

  /**
   * Call this after {@link #join}.
   *
   * @param mayGiveOrders false if peers would drop them, for the roles in this node's certificate
   */
  FoundingControls foundingControls(boolean mayGiveOrders) {
    return new FoundingControls() {
      @Override
      public Optional<String> clusterId() {
        return Optional.of(knownCluster).filter(id -> !id.isEmpty());
      }

      @Override
      public CompletableFuture<InitOutcome> init(boolean isForRestore) {
        var outcome = new CompletableFuture<InitOutcome>();
        if (mayGiveOrders || clusterId().isPresent()) {
          loop.execute(() -> member.init(isForRestore, outcome::complete));
        } else {
          outcome.complete(
              new InitOutcome.Refused(
                  "this node's certificate lets it found no cluster. Give a coordinator's --url"));
        }
        return outcome;
      }
    };
  }

  ClusterControls startEnvoy() {
    return wiring.startWithAnyMap(
        Address.admin(wiring.self.getId()), loop, context -> new Envoy(context, this::lackOfMap));
  }

  DeployRelay startDeployRelay() {
    return wiring.start(
        Address.deployRelay(wiring.self.getId()),
        loop,
        context -> new DeployRelay(context, ObjectLister::storedTypes));
  }

  BackupRelay startBackupRelay() {
    return wiring.startWithAnyMap(Address.backupRelay(wiring.self.getId()), loop, BackupRelay::new);
  }

  Optional<String> obstacle() {
    return lackOfMap().or(() -> Readiness.obstacle(wiring.layout(), wiring.self));
  }

  private Optional<String> lackOfMap() {
    if (wiring.layout().map().getVersion() > 0) {
      return Optional.empty();
    }
    List<String> silent = seeds.silent();
    return Optional.of(
        "there is no cluster map yet: "
            + (whyNoMap.isEmpty() ? whatIsAwaited() : whyNoMap)
            + (silent.isEmpty() ? "" : "; seeds not heard from: " + silent));
  }

  private String whatIsAwaited() {
    if (!knownCluster.isEmpty()) {
      return "waiting for a node of the cluster %s. For a new cluster, start with an empty data"
              .formatted(knownCluster)
          + " folder and without --cluster-id, and run ./tenure init";
    }
    return awaitsRestore
        ? "waiting for ./tenure restore, which needs no ./tenure init; "
            + Generations.AWAITS_RESTORE
            + ". If the cluster is not lost, start this node with its --cluster-id"
        : "waiting for ./tenure init if the cluster is new, and otherwise this node needs --cluster-id";
  }

  /**
   * For a node that has a map already, and so has no obstacle of its own. The reason why a seed
   * cannot be reached, such as another version of the protocol, is often why its roles are waiting.
   */
  List<String> unreachedSeeds() {
    return obstacle().isPresent()
        ? List.of()
        : seeds.silent().stream()
            .map(seed -> "not reached since this node started: " + seed)
            .toList();
  }

  @Override
  public Collection<NodeInfo> seedsMet() {
    return seeds.met();
  }

  @Override
  public int seedCount() {
    return seeds.count();
  }

  @Override
  public List<String> seedsUnmet() {
    return seeds.silent();
  }

  @Override
  public String knownCluster() {
    return knownCluster;
  }

  @Override
  public Duration startUp() {
    return Uptime.read();
  }

  @Override
  public boolean hasReplicaOfMap() {
    return hasReplicaOfMap;
  }

  @Override
  public Collection<Hello> callers() {
    return wiring.transport.clusters.callers();
  }

  @Override
  public void invite(String cluster) {
    wiring.transport.clusters.invite(cluster);
  }

  @Override
  public boolean awaitsRestore() {
    return awaitsRestore && knownCluster.isEmpty();
  }

  @Override
  public void waitsBecause(String why) {
    if (whyNoMap.isEmpty()) {
      log.warn("There is no cluster map yet: {}", why);
    }
    whyNoMap = why;
  }

  @Override
  public void found(List<NodeInfo> founders) {
    whyNoMap = "the cluster is being founded. If this lasts, run ./tenure init again";
    log.info("Founding a new cluster");
    folder.mark().beginFounding();
    replicas.orElseThrow().found(Planner.firstMap(UUID.randomUUID().toString(), founders));
  }

  @Override
  public void reopen(String cluster, List<NodeInfo> founders) {
    waitsBecause(
        "no seed has saved the map of the cluster %s, so the coordinators' replicas are asked for it"
            .formatted(cluster));
    folder.mark().beginFounding();
    replicas.orElseThrow().reopen(founders);
  }

  @Override
  public void adopt(ClusterMap map) {
    Optional<String> objection = objectionTo(map);
    if (objection.isPresent()) {
      refuse(objection.get());
      return;
    }
    try {
      if (!folder.mark().claimFor(map.getCluster())) {
        refuse("its data folder is of another cluster. To reuse the machine, empty that folder");
        return;
      }
    } catch (IOException e) {
      refuse("it cannot set aside the replicas of an unknown cluster: " + e);
      return;
    }
    knownCluster = map.getCluster();
    wiring.transport.requiredFormat.raise(map.getRequiredFormat());
    folder.save(map);
    locateNodesOf(map);
    use(map);
  }

  /** The coordinators may be down, and a replica in the wrong region must not vote meanwhile. */
  private Optional<String> objectionTo(ClusterMap map) {
    return map.getRequiredFormat() > Formats.NEWEST
        ? Optional.of(Formats.tooNew("the cluster", map.getRequiredFormat()))
        : new Layout(map).objectionTo(wiring.self);
  }

  private void locateNodesOf(ClusterMap map) {
    wiring.transport.belongTo(map.getCluster());
    for (NodeInfo node : map.getNodesList()) {
      // An entry that has not changed may be older than what the node has told us itself.
      if (wiring.layout().node(node.getId()).equals(Optional.of(node))) {
        continue;
      }
      if (NodeAddresses.isWellFormed(node.getAddress())) {
        wiring.transport.locate(node);
      } else {
        // Earlier versions put any address into the map. The node's next report replaces it.
        log.warn("The cluster map has no usable address for {}", node.getId());
      }
    }
  }

  private void use(ClusterMap map) {
    ClusterMap before = wiring.layout().map();
    if (before.getVersion() == 0 && map.getVersion() > 0 && !Formats.isServed(map)) {
      UnfinishedUpgrade.in(map).ifPresent(log::warn);
    } else if (before.getVersion() > 0 && before.getFormat() < map.getFormat()) {
      log.info("The cluster now has format {}", map.getFormat());
    }
    var layout = new Layout(map);
    replicas.ifPresent(own -> own.follow(layout));
    wiring.publish(layout);
  }

  @Override
  public Report.Builder duties() {
    Report.Builder report =
        Report.newBuilder().addAllOperatorKeys(wiring.transport.warrants.keysToPublish());
    replicas.ifPresent(own -> report.addAllLed(own.led()).addAllCatchingUp(own.catchingUp()));
    host.ifPresent(own -> report.putAllTraffic(own.traffic()));
    if (Generations.lacksAncestors(wiring.layout().map())) {
      host.flatMap(HostRole::codeSignedFor).ifPresent(report::setCodeSignedFor);
    }
    return report;
  }

  @Override
  public void measureShares(SurveyRequest request) {
    replicas.ifPresent(own -> own.shares.measure(request));
  }

  @Override
  public Vitals vitals() {
    Vitals.Builder own = vitals.read().toBuilder();
    replicas.map(ReplicaRoles::archiveVitals).ifPresent(own::mergeFrom);
    scrubs().filter(it -> it.getSerializedSize() > 0).ifPresent(own::setScrubs);
    return own.addAllTroubledReplicas(replicas.map(ReplicaRoles::troubles).orElse(List.of()))
        .addAllSecondCopies(replicas.map(it -> it.shares.secondCopies()).orElse(List.of()))
        .putAllDeadLetters(replicas.map(ReplicaRoles::deadLetters).orElse(Map.of()))
        .build();
  }

  /** No shard runs before the map is served, and its files would all seem to be left over. */
  private Optional<ScrubReport> scrubs() {
    ClusterMap map = wiring.layout().map();
    if (!Formats.isServed(map) || (replicas.isEmpty() && !wiring.self.getWasStore())) {
      return Optional.empty();
    }
    ScrubReport.Builder claimed =
        ScrubReport.newBuilder()
            .setRound(map.getPurgeRound())
            .addAllShards(Receipts.shardsOf(wiring.self.getId(), map));
    return Optional.of(
        replicas.isPresent() ? replicas.get().scrubs(claimed) : formerStore.scrubs(claimed));
  }

  /** Lingers a moment, so that a request which caused the refusal still gets its answer. */
  @Override
  public void refuse(String why) {
    loop.after(Duration.ofSeconds(1).toNanos(), () -> refusal.complete(why));
  }
}
