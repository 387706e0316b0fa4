package io.tenure.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.admin.VouchRefusal;
import io.tenure.backup.archive.Archivers;
import io.tenure.cluster.Layout;
import io.tenure.cluster.ReplicaNumbers;
import io.tenure.coordinator.Coordinator;
import io.tenure.coordinator.Planner;
import io.tenure.group.Machine;
import io.tenure.group.StampedMachine;
import io.tenure.loop.LoopPool;
import io.tenure.loop.ThreadLoop;
import io.tenure.net.Transport;
import io.tenure.raft.Placement;
import io.tenure.raft.ReplicaStatus;
import io.tenure.raft.Replicas;
import io.tenure.runtime.outgoing.RandomIds;
import io.tenure.store.directory.Partition;
import io.tenure.store.shard.Shard;
import io.tenure.store.shard.moves.CopyLimits;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.DeadLetterCount;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ReplicaTrouble;
import io.tenure.wire.Report;
import io.tenure.wire.ScrubReport;
import io.tenure.wire.Terms;
import io.tenure.wire.Timeouts;
import io.tenure.wire.Vitals;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/** The store and coordinator roles: this node's replicas, kept in step with the cluster map. */
final class ReplicaRoles {
  /** For all of the store's shards together, however many it comes to hold. */
  private static final long LEASE_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 10;

  private static final long HOME_CACHE_BYTES = LEASE_CACHE_BYTES / 5;

  private final NodeOptions options;
  private final Transport transport;

  private final Replicas replicas;
  private final ReplicaHealth health;
  private final DeadLetterMeter deadLetters;
  private final Archivers archivers;
  final ShareReporters shares = new ShareReporters();

  /** It is set before a replica starts, so that no machine sees an older map than its own. */
  private volatile Layout layout = Layout.NONE;

  private volatile long leaseBytesPerShard;
  private volatile long homeBytesPerPartition;
  private volatile CopyLimits copyLimits;

  ReplicaRoles(NodeOptions options, Wiring wiring, DataFolder data, LoopPool loops) {
    Path folder = data.groups();
    this.options = options;
    this.health = new ReplicaHealth(options.httpUrl());
    this.transport = wiring.transport;

    var settings =
        new Replicas.Settings(
            folder,
            options.store.checkpointBytes,
            options.store.cacheBytes,
            options.store.shrinkAfter,
            options.store.eraseWithin);
    MapConfirmationClient confirmations =
        wiring.startWithAnyMap(
            Address.mapConfirmation(options.id),
            new ThreadLoop("map-confirmation"),
            MapConfirmationClient::new);
    var migration = new FileMigration(data, transport.requiredFormat);
    this.replicas =
        new Replicas(
            options.id,
            settings,
            transport.loop(),
            loops,
            transport::outbox,
            confirmations,
            migration);
    transport.register(Address.raft(options.id), replicas);
    wiring.memory.count(replicas::bufferedBytes);
    this.deadLetters = new DeadLetterMeter(options.id, replicas::status, wiring.meters);
    this.archivers = new Archivers(options.archive, () -> layout);
    measure(wiring.meters);
    DiskSpace.measure(folder.getParent(), wiring.meters);
  }

  private void measure(MeterRegistry meters) {
    total(meters, "tenure.store.replicas", _ -> 1);
    total(meters, "tenure.store.replicas.waiting", replica -> replica.admitted() ? 0 : 1);
    total(meters, "tenure.store.replicas.leading", replica -> leads(replica) ? 1 : 0);
    total(meters, "tenure.store.terms", ReplicaStatus::term);
    total(meters, "tenure.store.entries.applied", ReplicaStatus::appliedIndex);
    total(meters, "tenure.store.checkpoints", ReplicaStatus::checkpoints);
    total(meters, "tenure.store.checkpoints.installed", ReplicaStatus::checkpointsInstalled);
    Gauge.builder("tenure.archive.lag.seconds", archivers::longestLagSeconds).register(meters);
    Gauge.builder("tenure.archive.waiting.ratio", archivers::waitingShare).register(meters);
    Gauge.builder("tenure.archive.gaps", archivers::shardsInGap).register(meters);
    FunctionCounter.builder("tenure.archive.written.bytes", archivers, Archivers::writtenBytes)
        .register(meters);
  }

  private void total(MeterRegistry meters, String name, ToLongFunction<ReplicaStatus> each) {
    Gauge.builder(name, () -> replicas.status().stream().mapToLong(each).sum()).register(meters);
  }

  void found(ClusterMap firstMap) {
    place(firstMap.toBuilder().setGeneration(options.coordinator.generation()).build());
  }

  /**
   * Starts the replica of the map from an outline, which names no cluster and is never proposed.
   */
  void reopen(List<NodeInfo> founders) {
    place(Planner.firstMap("", founders));
  }

  /** Until the cluster has a format that this build serves, only the map's own group is touched. */
  void follow(Layout latest) {
    layout = latest;
    place(Formats.isServed(latest.map()) ? latest.map() : withOnlyItsOwnGroup(latest));
  }

  private long countHeld(ClusterMap map, Group.Kind kind) {
    return map.getGroupsList().stream().filter(it -> it.getKind() == kind && holds(it)).count();
  }

  private void place(ClusterMap map) {
    long shards = countHeld(map, Group.Kind.SHARD);
    Timeouts timeouts = Timeouts.of(map);
    leaseBytesPerShard = LEASE_CACHE_BYTES / Math.max(1, shards);
    homeBytesPerPartition = HOME_CACHE_BYTES / Math.max(1, countHeld(map, Group.Kind.PARTITION));
    copyLimits = CopyLimits.of(Runtime.getRuntime().maxMemory(), shards);
    for (Group retired : map.getRetiredShardsList()) {
      replicas.retire(retired.getId(), retired.getRoundedTerm(), _ -> true);
      shares.forget(retired.getId());
    }
    for (Group group : map.getGroupsList()) {
      int id = group.getId();
      replicas.retire(
          id,
          group.getRoundedTerm(),
          number -> ReplicaNumbers.isRetired(group, options.id, number));
      if (holds(group)) {
        var placement =
            new Placement(
                id,
                group.getMembersList(),
                group.getFounded(),
                group.getRevision(),
                group.getLearnersList(),
                group.getLeaving(),
                ReplicaNumbers.of(group),
                group.getLastReplicaNumber(),
                Math.max(group.getRoundedTerm(), group.getFollowedTerm()),
                timeouts);
        Machine.Factory machines =
            StampedMachine.around(
                shares.watching(deadLetters.watching(machinesFor(group, map))),
                () -> layout.map().getFormat());
        transport.register(Address.replica(options.id, id), replicas.ensure(placement, machines));
      }
    }
  }

  private static ClusterMap withOnlyItsOwnGroup(Layout whole) {
    List<Group> own = whole.groups(Group.Kind.MAP);
    return whole.map().toBuilder().clearRetiredShards().clearGroups().addAllGroups(own).build();
  }

  private boolean holds(Group group) {
    return ReplicaNumbers.of(group).containsKey(options.id)
        && layout.jurisdictions().allows(group.getJurisdiction(), options.region);
  }

  private Machine.Factory machinesFor(Group group, ClusterMap map) {
    return switch (group.getKind()) {
      case MAP -> {
        ClusterMap known = map.getCluster().isEmpty() ? ClusterMap.getDefaultInstance() : map;
        ClusterMap first = known.toBuilder().setIdSecret(RandomIds.newSecret()).build();
        yield parts -> new Coordinator(parts, options.coordinator.policy(), first);
      }
      case PARTITION ->
          parts -> new Partition(parts, id -> layout.isOrWasShard(id), () -> homeBytesPerPartition);
      case SHARD ->
          parts ->
              new Shard(
                      parts,
                      options.store.keyWindow,
                      () -> leaseBytesPerShard,
                      (object, isUsable) -> layout.crew(parts.group()).choose(object, isUsable),
                      new MappedGroups(() -> layout))
                  .limitingCopies(() -> copyLimits)
                  .archivingTo(archivers);
      case UNRECOGNIZED -> throw new IllegalStateException("a group of a later version");
    };
  }

  Vitals archiveVitals() {
    return archivers.vitals();
  }

  List<Report.Led> led() {
    return replicas.status().stream()
        .filter(replica -> leads(replica) && !replica.voters().isEmpty())
        .map(
            led ->
                Report.Led.newBuilder()
                    .setGroup(led.group())
                    .addAllVoters(led.voters())
                    .setRevision(led.revision())
                    .setVouchedTerm(led.term() < Terms.FIRST_FOLLOWED ? 0 : led.term())
                    .build())
        .map(shares::addTo)
        .toList();
  }

  Map<Integer, DeadLetterCount> deadLetters() {
    return deadLetters.byShard();
  }

  ScrubReport scrubs(ScrubReport.Builder claimed) {
    Layout now = layout;
    return replicas.scrubs(
        claimed, id -> id == Layout.MAP_GROUP || now.group(id).getKind() == Group.Kind.PARTITION);
  }

  List<Integer> catchingUp() {
    return replicas.status().stream()
        .filter(replica -> !replica.admitted())
        .map(ReplicaStatus::group)
        .toList();
  }

  List<ReplicaTrouble> troubles() {
    return health.observe(replicas.status(), System.nanoTime());
  }

  void describeTo(CatchUpWatch watch) {
    if (layout.node(options.id).isPresent()) {
      watch.observe(replicas.status(), System.nanoTime());
    }
  }

  List<String> obstacles() {
    return troubles().stream()
        .map(
            trouble ->
                "group %d, %s for %d s: %s"
                    .formatted(
                        trouble.getGroup(),
                        trouble.getStuck() ? "stuck" : "waiting",
                        trouble.getMillis() / 1000,
                        trouble.getDetail()))
        .toList();
  }

  /** The result says whether the archive has the changes of the shards that it leads. */
  BooleanSupplier deliverHistory() {
    return archivers.hurry();
  }

  /** Begins to hand over what it leads. The result says whether every successor has taken over. */
  BooleanSupplier stopLeading() {
    replicas.stopLeading();
    Set<Integer> led = new HashSet<>();
    return () -> {
      for (ReplicaStatus replica : replicas.status()) {
        if (leads(replica)) {
          led.add(replica.group());
        } else if (!replica.leader().isEmpty()) {
          led.remove(replica.group());
        }
      }
      return led.isEmpty();
    };
  }

  boolean areReadyToStop() {
    return replicas.areReadyToStop();
  }

  List<Integer> vouch(Set<String> givenUp) throws VouchRefusal {
    Map<Integer, List<String>> atStake = replicas.nodesAtStake();
    VouchRefusal.ifAnyIsOnlyTooOld(atStake, transport.olderPeers().ids());
    VouchRefusal.unlessAllAreNamed(atStake, givenUp);
    return replicas.vouch(givenUp);
  }

  private boolean leads(ReplicaStatus replica) {
    return replica.leader().equals(options.id);
  }
}
