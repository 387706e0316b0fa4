package io.tenure.coordinator.shares;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.Census;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.GroupOrBuilder;
import io.tenure.wire.Role;
import io.tenure.wire.ShareTables;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes away the shards that a region has too many of. Only an operator makes a region smaller, by
 * draining or removing stores: one that is merely silent still counts.
 *
 * <p>A shard leaves the map once its own log says that every share is gone, it owes no verdict, and
 * every living node has had a map that routes around it for a while.
 */
final class Retirement {
  /** Longer than any call or listing that began before the shard was empty. */
  private static final Duration GRACE = Duration.ofSeconds(12);

  /** Stores are often drained one after another, and the next may take away a transfer's target. */
  private static final long LULL_NANOS = Duration.ofSeconds(5).toNanos();

  private final int shardsPerStore;
  private final Map<String, Long> markedNanos = new HashMap<>();
  private final Announcements emptiness = new Announcements(GRACE);

  Retirement(int shardsPerStore) {
    this.shardsPerStore = shardsPerStore;
  }

  /** A region that has lost its last store keeps its shards, which would not fit into one. */
  void mark(String region, List<Group.Builder> shards, Layout layout, long nowNanos) {
    long stores =
        layout.nodesIn(region).stream()
            .filter(it -> layout.isServing(it.getId()) && it.getRolesList().contains(Role.STORE))
            .count();
    long surplus = stores == 0 ? 0 : shards.size() - stores * shardsPerStore;
    List<Group.Builder> firstToGo =
        shards.stream()
            .sorted(
                comparing(Group.Builder::getIsRetiring)
                    .thenComparing(shard -> !shard.getFounded())
                    .thenComparingInt(Group.Builder::getId)
                    .reversed())
            .toList();
    for (int i = 0; i < firstToGo.size(); i++) {
      if (i < surplus && !firstToGo.get(i).getIsRetiring()) {
        markedNanos.put(region, nowNanos);
      }
      firstToGo.get(i).setIsRetiring(i < surplus);
    }
  }

  boolean hasStoppedShrinking(String region, long nowNanos) {
    return !markedNanos.containsKey(region) || nowNanos - markedNanos.get(region) >= LULL_NANOS;
  }

  /** The idle shards are in no transfer, and the map has their tables as their leaders do. */
  void removeEmpty(ClusterMap.Builder map, Set<Integer> idle, Layout layout, Census census) {
    Set<Integer> empty =
        layout.groups(Group.Kind.SHARD).stream()
            .filter(shard -> shard.getIsRetiring() && idle.contains(shard.getId()))
            .filter(shard -> ShareTables.kept(shard.getShareTable()).isEmpty())
            .map(Group::getId)
            .collect(toSet());
    Set<Integer> due = emptiness.known(empty, map.getVersion(), census);
    for (int i = map.getGroupsCount() - 1; i >= 0; i--) {
      GroupOrBuilder shard = map.getGroupsOrBuilder(i);
      // Neither a name nor a share is ever sent to a shard that has not been founded.
      if (shard.getIsRetiring() && (due.contains(shard.getId()) || !shard.getFounded())) {
        map.addRetiredShardsBuilder()
            .setId(shard.getId())
            .setKind(Group.Kind.SHARD)
            .setHome(shard.getHome())
            .setJurisdiction(shard.getJurisdiction())
            .setFounded(shard.getFounded())
            .setRoundedTerm(shard.getRoundedTerm())
            .setShareTable(shard.getShareTable());
        map.removeGroups(i);
      }
    }
  }
}
