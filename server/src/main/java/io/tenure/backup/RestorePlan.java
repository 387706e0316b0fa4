package io.tenure.backup;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toMap;

import io.tenure.backup.Manifest.Source;
import io.tenure.cluster.Layout;
import io.tenure.wire.Group;
import io.tenure.wire.Restore;
import io.tenure.wire.Restore.Destination;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which shard of the new cluster each object goes to. An object keeps its region, or that region's
 * replacement, and within it goes where a new name would go, which is where edges look first.
 */
final class RestorePlan {
  private final Map<Integer, List<Integer>> shardsByOldShard;

  /** Goes by the plan in the cluster's map, which stays the same however often a restore is run. */
  RestorePlan(Manifest manifest, Restore begun) {
    Map<String, List<Integer>> byRegion =
        begun.getDestinationsList().stream()
            .collect(toMap(Destination::getOldRegion, Destination::getShardsList));
    this.shardsByOldShard =
        manifest.shards().stream()
            .collect(toMap(Source::group, source -> byRegion.get(source.region())));
  }

  /** The renaming maps the backup's regions to the cluster's. Others keep their names. */
  static Restore propose(Manifest manifest, Layout layout, Map<String, String> renaming)
      throws BackupException {
    Set<String> oldRegions =
        manifest.shards().stream().map(Source::region).collect(toCollection(TreeSet::new));
    if (!oldRegions.containsAll(renaming.keySet())) {
      throw new BackupException(
          "--region names a region that is not among the backup's " + oldRegions);
    }
    List<Group> shards = layout.groups(Group.Kind.SHARD);
    Restore.Builder restore = Restore.newBuilder().setBackup(manifest.id());
    for (String oldRegion : oldRegions) {
      String region = renaming.getOrDefault(oldRegion, oldRegion);
      List<Integer> there =
          shards.stream().filter(it -> it.getHome().equals(region)).map(Group::getId).toList();
      if (there.isEmpty()) {
        throw new BackupException(
            "this cluster has no shard in region %s. Give --region %s=NEW, where NEW is one of %s"
                .formatted(
                    region,
                    oldRegion,
                    shards.stream().map(Group::getHome).collect(toCollection(TreeSet::new))));
      }
      restore
          .addDestinationsBuilder()
          .setOldRegion(oldRegion)
          .setRegion(region)
          .addAllShards(there);
    }
    return restore.build();
  }

  /** A repeat must not seem to do something other than what was begun. */
  static void requireSame(Restore begun, Manifest manifest, Map<String, String> renaming)
      throws BackupException {
    if (!begun.getBackup().equals(manifest.id())) {
      throw new BackupException(
          "this cluster has been given another backup, %s. For this one, start a new cluster"
              .formatted(begun.getBackup()));
    }
    for (Destination destination : begun.getDestinationsList()) {
      String oldRegion = destination.getOldRegion();
      if (!renaming.getOrDefault(oldRegion, oldRegion).equals(destination.getRegion())) {
        throw new BackupException(
            "this restore was begun with --region %s=%s, and cannot be changed"
                .formatted(oldRegion, destination.getRegion()));
      }
    }
  }

  int shardOf(String object, int oldShard) {
    return Layout.shardAmong(shardsByOldShard.get(oldShard), object);
  }
}
