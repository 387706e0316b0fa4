package io.tenure.coordinator.placement;

import static java.util.stream.Collectors.groupingBy;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.Census;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Says in the map how a lost host's or region's objects are to be divided, wherever the usual
 * division would give some survivor more than it has room for.
 *
 * <p>No failover waits for the coordinator, so this is settled beforehand, from the idle cores that
 * hosts report. The weights move no object while a shard's own hosts are well. They stand still
 * during a failover, when the survivors' room is the effect of the weights themselves.
 */
public final class HeirWeights {
  private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Every node gets each new map, so a change has to redirect this part of a region's load. */
  private static final double NOTABLE_CHANGE = 0.2;

  /** A collection or a compaction can fill a machine for a second or two. */
  private static final int SAMPLES_OF_CHANGE = 3;

  private final Map<String, Integer> samplesOfChange = new HashMap<>();
  private long sampledNanos;

  /** The layout is that of the map before its crews were last changed. */
  public void note(ClusterMap.Builder map, Census census, Layout layout) {
    List<Group.Builder> shards =
        map.getGroupsBuilderList().stream().filter(it -> it.getHostsCount() > 0).toList();
    shards.stream()
        .filter(
            shard ->
                shard.getHeirWeightsCount() != shard.getHostsCount()
                    || !shard.getHostsList().equals(layout.group(shard.getId()).getHostsList()))
        .forEach(Group.Builder::clearHeirWeights);
    boolean isDue = samplesOfChange.isEmpty() || census.nowNanos() - sampledNanos >= SAMPLE_NANOS;
    if (isDue) {
      sampledNanos = census.nowNanos();
      shards.stream()
          .collect(groupingBy(Group.Builder::getHome))
          .forEach((home, ofHome) -> review(home, ofHome, census, layout));
    }
  }

  private void review(String home, List<Group.Builder> shards, Census census, Layout layout) {
    // A region's shards are all lost at once, and so have to share each survivor's room.
    Map<String, Integer> shardsByHost = new HashMap<>();
    shards.forEach(
        it -> it.getHostsList().forEach(host -> shardsByHost.merge(host, 1, Integer::sum)));
    Map<Integer, List<Integer>> wanted = new HashMap<>();
    double change = 0;
    for (Group.Builder shard : shards) {
      Optional<CrewRoom> room = CrewRoom.of(shard, shardsByHost, census, layout);
      if (room.isPresent()) {
        List<Integer> weights = room.get().heirWeights();
        wanted.put(shard.getId(), weights);
        change += room.get().partRedirected(shard.getHeirWeightsList(), weights);
      }
    }
    boolean isNotable = change > NOTABLE_CHANGE * wanted.size();
    int samples = isNotable ? samplesOfChange.getOrDefault(home, 0) + 1 : 0;
    samplesOfChange.put(home, samples % SAMPLES_OF_CHANGE);
    if (samples == SAMPLES_OF_CHANGE) {
      shards.stream()
          .filter(shard -> wanted.containsKey(shard.getId()))
          .forEach(shard -> shard.clearHeirWeights().addAllHeirWeights(wanted.get(shard.getId())));
    }
  }
}
