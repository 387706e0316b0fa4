package io.tenure.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.group.Machine;
import io.tenure.raft.ReplicaStatus;
import io.tenure.store.shard.Shard;
import io.tenure.wire.DeadLetterCount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Reads the counts of dead letters from a store's replicas, for its reports and its metrics. */
final class DeadLetterMeter {
  private final String node;
  private final Supplier<List<ReplicaStatus>> replicas;
  private final Map<Integer, Supplier<DeadLetterCount>> counters = new ConcurrentHashMap<>();

  DeadLetterMeter(String node, Supplier<List<ReplicaStatus>> replicas, MeterRegistry meters) {
    this.node = node;
    this.replicas = replicas;
    Gauge.builder("tenure.store.dead.letters", this::lettersInLedShards).register(meters);
  }

  /** Returns a factory of the same machines, whose latest one is read from then on. */
  Machine.Factory watching(Machine.Factory machines) {
    return parts -> {
      Machine machine = machines.create(parts);
      if (machine instanceof Shard shard) {
        counters.put(parts.group(), shard.deadLetterCounter());
      }
      return machine;
    };
  }

  /** Leaves out the shards that have none. */
  Map<Integer, DeadLetterCount> byShard() {
    Map<Integer, DeadLetterCount> counts = new HashMap<>();
    replicas.get().forEach(replica -> counts.put(replica.group(), countOf(replica)));
    counts.values().removeIf(count -> count.getLetters() == 0);
    return counts;
  }

  /** Only leaders count, so that the sum over all stores has each letter once. */
  private long lettersInLedShards() {
    return replicas.get().stream()
        .filter(replica -> replica.leader().equals(node))
        .mapToLong(replica -> countOf(replica).getLetters())
        .sum();
  }

  private DeadLetterCount countOf(ReplicaStatus replica) {
    return counters.getOrDefault(replica.group(), DeadLetterCount::getDefaultInstance).get();
  }
}
