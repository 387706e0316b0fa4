package io.tenure.coordinator.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Shares some shards among the hosts of one region. Each host has a few slots, in step with its
 * cores, and each shard gets slots in step with its load. So the hosts are level, and none serves
 * more shards than it has slots. It starts from what is there, and changes little.
 */
final class Slots {
  private static final int LEAST_PER_HOST = 4;
  private static final int LEAST_PER_SHARD = 6;

  /** A slot goes to another shard only if it is needed this much more there. */
  private static final double HYSTERESIS = 1.1;

  static final class Host {
    final String id;
    final int cores;

    /** How much of the slots that go with its cores it is to have. See {@link Relief}. */
    private final double part;

    final NavigableMap<Shard, Integer> shards = new TreeMap<>(comparingInt(shard -> shard.id));
    private int free;

    Host(String id, int cores, double part) {
      this.id = id;
      this.cores = cores;
      this.part = part;
    }

    int slotsOf(Shard shard) {
      return shards.getOrDefault(shard, 0);
    }

    void give(Shard shard, int slots) {
      shards.merge(shard, slots, (had, more) -> had + more == 0 ? null : had + more);
      shard.hosts.merge(this, slots, (had, more) -> had + more == 0 ? null : had + more);
      shard.held += slots;
      free -= slots;
    }
  }

  static final class Shard {
    final int id;
    final NavigableMap<Host, Integer> hosts = new TreeMap<>(comparing(host -> host.id));
    private final double load;
    private final List<String> members;
    private int held;
    private int due;

    Shard(int id, double load, List<String> members) {
      this.id = id;
      this.load = load;
      this.members = members;
    }

    /** Batches between the two need no packets. */
    boolean isInProcessOf(Host host) {
      return members.contains(host.id);
    }

    /** The nodes that have one of its replicas or slots. */
    Stream<String> nodes() {
      return Stream.concat(members.stream(), hosts.keySet().stream().map(host -> host.id));
    }

    private double loadPerSlot(int more) {
      return load / (due + more);
    }
  }

  private final List<Host> hosts;
  private final List<Shard> shards;

  private Slots(List<Host> hosts, List<Shard> shards) {
    this.hosts = hosts;
    this.shards = shards;
  }

  static void share(List<Host> hosts, List<Shard> shards) {
    var slots = new Slots(hosts, shards);
    slots.apportion(slots.sizeHosts());
    slots.takeSurplus();
    slots.fill((host, shard) -> shard.isInProcessOf(host));
    slots.fill((host, shard) -> host.slotsOf(shard) > 0);
    slots.fill((_, _) -> true);
    Swaps.gather(hosts, shards);
  }

  /** Returns how many slots there are. */
  private int sizeHosts() {
    int leastCores = hosts.stream().mapToInt(host -> host.cores).min().orElseThrow();
    int allCores = hosts.stream().mapToInt(host -> host.cores).sum();
    double perCore = (double) LEAST_PER_HOST / leastCores;
    // Those who were to take the others' objects may have gone since.
    boolean honoursParts =
        hosts.stream().mapToDouble(it -> it.cores * it.part).sum() >= allCores / 4.0;
    while (perCore * allCores < LEAST_PER_SHARD * shards.size()) {
      perCore *= 2;
    }
    int all = 0;
    for (Host host : hosts) {
      int slots = (int) Math.round(perCore * host.cores * (honoursParts ? host.part : 1));
      all += slots;
      host.free += slots;
      while (host.free < 0) {
        host.give(Collections.min(host.shards.keySet(), bySlotsOn(host)), -1);
      }
    }
    return all;
  }

  private void apportion(int slots) {
    shards.forEach(shard -> shard.due = shard.held);
    Comparator<Shard> byNeed = comparingDouble(shard -> shard.loadPerSlot(0));
    for (int left = slots - shards.stream().mapToInt(it -> it.held).sum(); left > 0; left--) {
      Collections.max(shards, byNeed).due++;
    }
    while (true) {
      Shard poorest = Collections.max(shards, byNeed);
      Shard richest =
          Collections.min(
              shards, comparingDouble(it -> it.due > 1 ? it.loadPerSlot(-1) : Double.MAX_VALUE));
      if (poorest.loadPerSlot(0) <= HYSTERESIS * richest.loadPerSlot(-1)) {
        return;
      }
      poorest.due++;
      richest.due--;
    }
  }

  private void takeSurplus() {
    for (Shard shard : shards) {
      Comparator<Host> order = comparing(shard::isInProcessOf);
      while (shard.held > shard.due) {
        Collections.min(shard.hosts.keySet(), order.thenComparingInt(it -> it.slotsOf(shard)))
            .give(shard, -1);
      }
    }
  }

  private void fill(BiPredicate<Host, Shard> isSuited) {
    for (Shard shard : shards) {
      for (int i = 0; i < hosts.size() && shard.held < shard.due; i++) {
        Host host = hosts.get(i);
        if (host.free > 0 && isSuited.test(host, shard)) {
          host.give(shard, Math.min(host.free, shard.due - shard.held));
        }
      }
    }
  }

  private static Comparator<Shard> bySlotsOn(Host host) {
    return comparing((Shard shard) -> shard.isInProcessOf(host)).thenComparingInt(host::slotsOf);
  }
}
