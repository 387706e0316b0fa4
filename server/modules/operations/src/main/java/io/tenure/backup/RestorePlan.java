package io.tenure.backup;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toMap;

import io.tenure.backup.Manifest.Source;
import io.tenure.cluster.Layout;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.Restore;
import io.tenure.wire.Restore.Destination;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which shard of the new cluster each object goes to. An object keeps its region, or that region's
 * replacement, and within it goes where a new name would go, which is where edges look first. An
 * object of a jurisdiction goes straight into that, even if the backup is older.
 */
final class RestorePlan {
  /** Those of jurisdictions are first, and the one for all other names is last. */
  private final Map<Integer, List<Destination>> destinationsByOldShard;

  /** Goes by the plan in the cluster's map, which stays the same however often a restore is run. */
  RestorePlan(Manifest manifest, Restore begun) {
    Map<String, List<Destination>> byRegion =
        begun.getDestinationsList().stream()
            .sorted(comparing(it -> it.getJurisdiction().isEmpty()))
            .collect(groupingBy(Destination::getOldRegion));
    this.destinationsByOldShard =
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
    requireJurisdictionsOf(manifest, layout);
    List<Group> shards = shardsOf(Jurisdictions.NONE, layout);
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
      for (Jurisdiction each : layout.jurisdictions().all()) {
        List<Group> within = shardsOf(each.getName(), layout);
        List<Group> near = within.stream().filter(it -> it.getHome().equals(region)).toList();
        restore
            .addDestinationsBuilder()
            .setOldRegion(oldRegion)
            .setRegion(region)
            .setJurisdiction(each.getName())
            .setPrefix(each.getPrefix())
            .addAllShards((near.isEmpty() ? within : near).stream().map(Group::getId).toList());
      }
    }
    return restore.build();
  }

  private static List<Group> shardsOf(String jurisdiction, Layout layout) {
    return layout.groups(Group.Kind.SHARD).stream()
        .filter(it -> it.getJurisdiction().equals(jurisdiction))
        .toList();
  }

  /** The new cluster's regions may have other names, so only the operator can declare them. */
  private static void requireJurisdictionsOf(Manifest manifest, Layout layout)
      throws BackupException {
    for (Source source : manifest.shards()) {
      requireJurisdictionOf(source, layout.jurisdictions());
    }
    for (Jurisdiction each : layout.jurisdictions().all()) {
      if (!layout.jurisdictions().isInForce(each.getName())) {
        throw new BackupException(
            "jurisdiction %s has no shards yet. See ./tenure status".formatted(each.getName()));
      }
    }
  }

  static void requireJurisdictionOf(Source shard, Jurisdictions declared) throws BackupException {
    String name = shard.jurisdiction();
    Optional<String> prefix = declared.named(name).map(Jurisdiction::getPrefix);
    if (!name.isEmpty() && !prefix.equals(Optional.of(shard.prefix()))) {
      throw new BackupException(
          "the backup has jurisdiction %s, with the prefix '%s'. First declare it in this cluster, with ./tenure jurisdiction add"
              .formatted(name, shard.prefix()));
    }
  }

  /** Coordinators of 0.4.0 let a jurisdiction be declared after the plan was fixed. */
  static void requireAllJurisdictions(Restore begun, Layout layout) throws BackupException {
    for (Jurisdiction each : layout.jurisdictions().all()) {
      if (begun.getDestinationsList().stream()
          .noneMatch(it -> it.getJurisdiction().equals(each.getName()))) {
        throw new BackupException(
            "jurisdiction %s was declared after this restore had begun, so its objects would lie outside. Start a new cluster, and declare it first"
                .formatted(each.getName()));
      }
    }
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
    List<Destination> choices = destinationsByOldShard.get(oldShard);
    Destination chosen =
        choices.stream()
            .filter(it -> ObjectNames.hasPrefix(object, it.getPrefix()))
            .findFirst()
            .orElse(choices.getLast());
    return Layout.shardAmong(chosen.getShardsList(), object);
  }
}
