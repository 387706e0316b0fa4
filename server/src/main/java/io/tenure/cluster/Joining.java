package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** How a node with no map comes by one: from a seed, or by founding the cluster. */
final class Joining {
  private static final int REGIONS_NEEDED = 3;
  private static final long ANSWER_NANOS = Duration.ofSeconds(2).toNanos();

  private final Context context;
  private final Member.Owner owner;
  private final Map<String, NodeInfo> seedsWithoutMap = new TreeMap<>();
  private final long startedNanos;
  private long askNanos;
  private int turn;
  private boolean founding;

  Joining(Context context, Member.Owner owner) {
    this.context = context;
    this.owner = owner;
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
    }
  }

  void askNextSeed(long version) {
    List<NodeInfo> seeds = List.copyOf(owner.seedsMet());
    if (!seeds.isEmpty()) {
      ask(seeds.get(Math.floorMod(turn++, seeds.size())), version);
    }
  }

  void hasNoMap(NodeInfo seed) {
    // The longer the wait has been, the more nodes are likely to be waiting with us.
    long nowNanos = context.nanoTime();
    askNanos = nowNanos + Math.min((nowNanos - startedNanos) / 20, ANSWER_NANOS);
    if (isCoordinator() && !founding) {
      seedsWithoutMap.put(seed.getId(), seed);
      if (seedsWithoutMap.size() == owner.seedCount()) {
        found();
      }
    }
  }

  private void found() {
    List<NodeInfo> founders =
        seedsWithoutMap.values().stream()
            .filter(seed -> seed.getRolesList().contains(Role.COORDINATOR))
            .toList();
    var regions = new TreeSet<>(founders.stream().map(NodeInfo::getRegion).toList());
    founding = true;
    if (founders.size() != REGIONS_NEEDED || regions.size() != REGIONS_NEEDED) {
      owner.refuse(
          "a cluster needs three regions, with one coordinator in each among the seeds;"
              + " these seeds have %d in the regions %s".formatted(founders.size(), regions));
    } else if (seedsWithoutMap.containsKey(context.self().getId())) {
      owner.found(founders);
    }
  }

  private void ask(NodeInfo seed, long version) {
    MapWanted wanted = MapWanted.newBuilder().setVersion(version).build();
    context.outbox().send(Address.member(seed.getId()), wanted);
  }

  private boolean isCoordinator() {
    return context.self().getRolesList().contains(Role.COORDINATOR);
  }
}
