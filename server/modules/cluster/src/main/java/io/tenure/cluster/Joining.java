package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.ClusterIds;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.FoundingOrder;
import io.tenure.wire.Hello;
import io.tenure.wire.InitOutcome;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import io.tenure.wire.SeedState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * How a node with no map comes by one. It takes a seed's, since the operator has named the seeds.
 *
 * <p>If no seed has a map, the cluster has yet to be founded, or else its seeds have lost their
 * disks. The node cannot tell which, so it waits for one of three things: an operator's {@link
 * Founding}, the map of its {@link Callers}, or a coordinator that still has its replica of the
 * map.
 *
 * <p>Any seed may be a node of a lost cluster that has come back at its address, and nothing tells
 * it from the last running seed of a sound one. So a node takes only the map of the cluster whose
 * id it knows. One that knows no id takes only that of a cluster which was founded while it waited.
 * {@code testing/models/joining.pml} checks this. A coordinator that awaits a restore has been told
 * that the old cluster is lost, so it ignores what is left of that.
 */
final class Joining {
  private static final long ANSWER_NANOS = Duration.ofSeconds(2).toNanos();

  /** A seed's word that it has no map. */
  private record NoMap(MapOffered answer, long heardNanos) {}

  private final Context context;
  private final Member.Owner owner;
  private final Callers callers;
  private final Map<String, NoMap> seedsWithoutMap = new TreeMap<>();
  private final List<Founding> foundings = new ArrayList<>();
  private final long process;
  private final long startedNanos;
  private long askNanos;
  private int turn;
  private boolean hasStartedReplica;
  private OptionalLong orderedNanos = OptionalLong.empty();

  Joining(Context context, Member.Owner owner) {
    this.context = context;
    this.owner = owner;
    this.callers = new Callers(context, owner);
    this.askNanos = context.nanoTime();
    this.startedNanos = askNanos - owner.startUp().toNanos();
    this.turn = context.random().nextInt(1 << 16);
    this.process = context.random().nextLong();
  }

  void init(boolean isForRestore, Consumer<InitOutcome> asker) {
    var founding = new Founding(context, owner, isForRestore, asker);
    if (!founding.conclude()) {
      foundings.add(founding);
      founding.askSilentSeeds();
    }
  }

  void concludeFoundings() {
    foundings.removeIf(Founding::conclude);
  }

  void tick() {
    concludeFoundings();
    foundings.forEach(Founding::askSilentSeeds);
    if (isCoordinator()) {
      owner.seedsMet().forEach(seed -> ask(seed, 0));
    } else if (context.nanoTime() - askNanos >= 0 && !owner.seedsMet().isEmpty()) {
      askNanos = context.nanoTime() + ANSWER_NANOS;
      askNextSeed(0);
    }
  }

  void askNextSeed(long version) {
    List<NodeInfo> seeds = List.copyOf(owner.seedsMet());
    if (!seeds.isEmpty()) {
      ask(seeds.get(Math.floorMod(turn++, seeds.size())), version);
    }
  }

  /** What this node says to whoever asks it for a map. */
  MapOffered noMap() {
    MapOffered.Builder answer = MapOffered.newBuilder().setNode(context.self());
    // With certificates, an answer in which an edge or a host said more would be dropped.
    if (Member.mayPassOnMap(context.self())) {
      answer.setAwaitsRestore(owner.awaitsRestore()).setSeed(state());
    }
    return answer.build();
  }

  private SeedState.Builder state() {
    SeedState.Builder state =
        SeedState.newBuilder()
            .setProcess(process)
            .setCluster(owner.knownCluster())
            .setHasReplicaOfMap(owner.hasReplicaOfMap());
    if (owner.seedsMet().size() == owner.seedCount()) {
      owner.seedsMet().stream().map(NodeInfo::getId).sorted().forEach(state::addSeeds);
    }
    owner.callers().stream().findFirst().map(Hello::getNode).ifPresent(state::setCaller);
    return state;
  }

  void obey(FoundingOrder order) {
    if (order.getProcess() == process
        && isCoordinator()
        && !hasStartedReplica
        && owner.knownCluster().isEmpty()) {
      hasStartedReplica = true;
      orderedNanos = OptionalLong.of(context.nanoTime());
      owner.found(order.getFoundersList());
    }
  }

  /** A request that was delayed makes its sender seem younger, which errs on the safe side. */
  boolean wasFoundingAwaitedBy(MapWanted asker) {
    return orderedNanos.isPresent()
        && context.nanoTime() - orderedNanos.getAsLong() < asker.getWaitedNanos();
  }

  void hasNoMap(MapOffered answer) {
    // The longer the wait has been, the more nodes are likely to be waiting with us.
    long nowNanos = context.nanoTime();
    askNanos = nowNanos + Math.min((nowNanos - startedNanos) / 20, ANSWER_NANOS);
    String seed = answer.getNode().getId();
    if (!isSeed(seed)) {
      return;
    }
    foundings.forEach(founding -> founding.heard(seed, answer));
    concludeFoundings();
    if (isCoordinator() && !owner.awaitsRestore()) {
      seedsWithoutMap.put(seed, new NoMap(answer, nowNanos));
      seedsWithoutMap.values().removeIf(word -> nowNanos - word.heardNanos() > ANSWER_NANOS);
      if (seedsWithoutMap.size() == owner.seedCount()) {
        goOnWithoutSeeds(seedsWithoutMap.values().stream().map(NoMap::answer).toList());
      }
    }
  }

  /** Whether a node that has no map may take this one. */
  boolean mayTake(String sender, MapOffered offer) {
    ClusterMap map = offer.getMap();
    if (map.getVersion() == 0) {
      return false;
    } else if (sender.equals(context.self().getId())) {
      return true;
    } else if (isSeed(sender)) {
      seedsWithoutMap.remove(sender);
      foundings.forEach(founding -> founding.heard(sender, offer));
    }
    if (!owner.knownCluster().isEmpty()) {
      return owner.knownCluster().equals(map.getCluster());
    } else if (!isSeed(sender)) {
      return false;
    } else if (!offer.getWasAwaited() && orderedNanos.isEmpty()) {
      needsIdBecauseOf(sender, map.getCluster());
    }
    return offer.getWasAwaited();
  }

  private void needsIdBecauseOf(String seed, String cluster) {
    owner.waitsBecause(
        ("the seed %s is of the cluster %s, whose founding this node did not wait for. If that"
                + " cluster is lost, stop its nodes. Otherwise %s")
            .formatted(seed, cluster, ClusterIds.ADVICE));
  }

  private void goOnWithoutSeeds(List<MapOffered> answers) {
    if (!owner.callers().isEmpty() && orderedNanos.isEmpty()) {
      callers.askForMap();
    } else if (!hasStartedReplica
        && answers.stream().noneMatch(it -> it.getSeed().hasCaller() || it.getAwaitsRestore())) {
      reopenIfStored(answers);
    }
  }

  /**
   * Coordinators that have all lost their saved maps, or crashed before they saved the first, get
   * the map from its group. Its replicas need each other to start, so an emptied one takes part.
   */
  private void reopenIfStored(List<MapOffered> answers) {
    List<SeedState> seeds = answers.stream().map(MapOffered::getSeed).toList();
    List<String> clusters =
        seeds.stream().map(SeedState::getCluster).filter(id -> !id.isEmpty()).distinct().toList();
    List<NodeInfo> founders = Founding.foundersAmong(answers);
    if (seeds.stream().anyMatch(SeedState::getHasReplicaOfMap)
        && clusters.size() == 1
        && Founding.areOneInEachRegion(founders)
        && isSeed(context.self().getId())) {
      if (owner.knownCluster().isEmpty()) {
        MapOffered holder =
            answers.stream().filter(it -> !it.getSeed().getCluster().isEmpty()).toList().getFirst();
        needsIdBecauseOf(holder.getNode().getId(), clusters.getFirst());
      } else {
        hasStartedReplica = true;
        owner.reopen(owner.knownCluster(), founders);
      }
    }
  }

  private void ask(NodeInfo seed, long version) {
    MapWanted.Builder wanted = IdSecrets.requestOf(context.self(), version).toBuilder();
    if (version == 0) {
      wanted.setWaitedNanos(context.nanoTime() - startedNanos);
    }
    context.outbox().send(Address.member(seed.getId()), wanted.build());
  }

  private boolean isSeed(String node) {
    return owner.seedsMet().stream().anyMatch(seed -> seed.getId().equals(node));
  }

  private boolean isCoordinator() {
    return context.self().getRolesList().contains(Role.COORDINATOR);
  }
}
