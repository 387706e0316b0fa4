package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How a node with no map comes by one. It takes a seed's, since the operator has named the seeds.
 *
 * <p>If no seed has a map, the cluster is new, or else its seeds have lost their disks. In that
 * case its other nodes keep calling them. So the seeds listen for a while. They found a cluster if
 * nobody has called any of them, and otherwise take the map of their {@link Callers}.
 *
 * <p>A coordinator that awaits a restore has been told that the old cluster is lost. It ignores
 * callers. An old node may also be at a seed's address: see {@link SeedAnswers}.
 */
final class Joining {
  private static final int REGIONS_NEEDED = 3;
  private static final long ANSWER_NANOS = Duration.ofSeconds(2).toNanos();

  /** Twice as long as a running node waits before it tries the next coordinator. */
  private static final long LISTEN_NANOS = 2 * Uplink.ANSWER_NANOS;

  /** A seed's word that it has no map. */
  private record NoMap(MapOffered answer, long heardNanos) {}

  private final Context context;
  private final Member.Owner owner;
  private final Callers callers;
  private final Map<String, NoMap> seedsWithoutMap = new TreeMap<>();
  private final SeedAnswers seedAnswers;
  private final long startedNanos;
  private long askNanos;
  private int turn;
  private boolean founding;

  Joining(Context context, Member.Owner owner) {
    this.context = context;
    this.owner = owner;
    this.callers = new Callers(context, owner);
    this.seedAnswers = new SeedAnswers(context, owner);
    this.startedNanos = context.nanoTime();
    this.askNanos = startedNanos;
    this.turn = context.random().nextInt(1 << 16);
  }

  void tick() {
    if (isCoordinator()) {
      owner.seedsMet().forEach(seed -> ask(seed, 0));
    } else if (context.nanoTime() - askNanos >= 0 && !owner.seedsMet().isEmpty()) {
      askNanos = context.nanoTime() + ANSWER_NANOS;
      askNextSeed(0);
    } else {
      seedAnswers.nextToConfirm().ifPresent(seed -> ask(seed, 0));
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
    return MapOffered.newBuilder()
        .setNode(context.self())
        .setWasCalled(wasCalled())
        .setAwaitsRestore(owner.awaitsRestore())
        .setIsListening(isCoordinator() && context.nanoTime() - startedNanos < LISTEN_NANOS)
        .build();
  }

  /** Once this node is founding, the others may be too, and it must not hold them back. */
  private boolean wasCalled() {
    return isCoordinator() && !founding && !owner.awaitsRestore() && !owner.callers().isEmpty();
  }

  void hasNoMap(MapOffered answer) {
    // The longer the wait has been, the more nodes are likely to be waiting with us.
    long nowNanos = context.nanoTime();
    askNanos = nowNanos + Math.min((nowNanos - startedNanos) / 20, ANSWER_NANOS);
    NodeInfo seed = answer.getNode();
    if (isSeed(seed.getId())) {
      seedAnswers.hasNoMap(seed.getId(), answer.getAwaitsRestore());
    }
    if (isCoordinator() && !founding && isSeed(seed.getId())) {
      seedsWithoutMap.put(seed.getId(), new NoMap(answer, nowNanos));
      seedsWithoutMap.values().removeIf(word -> nowNanos - word.heardNanos() > ANSWER_NANOS);
      if (seedsWithoutMap.size() == owner.seedCount()) {
        goOnWithoutSeeds(seedsWithoutMap.values().stream().map(NoMap::answer).toList());
      }
    }
  }

  /** Whether a node that has no map may take this one. */
  boolean mayTake(String sender, ClusterMap map) {
    if (map.getVersion() == 0) {
      return false;
    } else if (sender.equals(context.self().getId())) {
      return true;
    } else if (!isSeed(sender)) {
      return callers.mayTake(map);
    }
    seedsWithoutMap.remove(sender);
    return seedAnswers.mayTake(sender, map);
  }

  private void goOnWithoutSeeds(List<MapOffered> answers) {
    boolean haveListened = answers.stream().noneMatch(MapOffered::getIsListening);
    if (wasCalled()) {
      if (haveListened) {
        callers.askForMap();
      }
    } else if (answers.stream().anyMatch(MapOffered::getWasCalled)) {
      owner.waitsBecause("nodes of a cluster have called another seed, so none is founded");
    } else {
      found(answers, haveListened);
    }
  }

  private void found(List<MapOffered> answers, boolean haveListened) {
    List<NodeInfo> founders =
        answers.stream()
            .map(MapOffered::getNode)
            .filter(seed -> seed.getRolesList().contains(Role.COORDINATOR))
            .toList();
    var regions = new TreeSet<>(founders.stream().map(NodeInfo::getRegion).toList());
    if (founders.size() != REGIONS_NEEDED || regions.size() != REGIONS_NEEDED) {
      founding = true;
      owner.refuse(
          "a cluster needs three regions, with one coordinator in each among the seeds;"
              + " these seeds have %d in the regions %s".formatted(founders.size(), regions));
    } else if (haveListened && seedsWithoutMap.containsKey(context.self().getId())) {
      founding = true;
      owner.found(founders);
    }
  }

  private void ask(NodeInfo seed, long version) {
    MapWanted wanted = MapWanted.newBuilder().setVersion(version).build();
    context.outbox().send(Address.member(seed.getId()), wanted);
  }

  private boolean isSeed(String node) {
    return owner.seedsMet().stream().anyMatch(seed -> seed.getId().equals(node));
  }

  private boolean isCoordinator() {
    return context.self().getRolesList().contains(Role.COORDINATOR);
  }
}
