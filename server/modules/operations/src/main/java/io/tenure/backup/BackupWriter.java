package io.tenure.backup;

import static java.time.ZoneOffset.UTC;
import static java.time.temporal.ChronoUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.tenure.backup.Manifest.Source;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Question;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One attempt to copy a cluster to a backup's storage. */
final class BackupWriter {
  private static final int GROUPS_AT_ONCE = 4;

  /** For each group. Compressing a file takes longer than reading its pages. */
  private static final int FILES_AT_ONCE = 4;

  /** For all groups. A node closes connections that hold too much, which may be only 32 MiB. */
  private static final int MOST_DOWNLOADING_BYTES = 24 << 20;

  private static final DateTimeFormatter ID_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(UTC);

  private final ClusterClient cluster;
  private final BackupStorage storage;
  private final Throttle throttle;
  private final Consumer<String> progress;
  private final TransferRoom downloads = new TransferRoom(MOST_DOWNLOADING_BYTES, System::nanoTime);

  private final Instant takenAt = Instant.now().truncatedTo(SECONDS);
  private final String id =
      "%s-%08x".formatted(ID_TIME.format(takenAt), ThreadLocalRandom.current().nextInt());
  private final ChunkWriter files;

  BackupWriter(
      ClusterClient cluster, BackupStorage storage, Throttle throttle, Consumer<String> progress) {
    this.cluster = cluster;
    this.storage = storage;
    this.throttle = throttle;
    this.progress = progress;
    this.files = new ChunkWriter(storage, id);
  }

  Manifest write() throws BackupException, IOException, InterruptedException {
    Layout layout = cluster.currentLayout();
    if (Generations.awaitsRestore(layout.map()) || !layout.isLaidOut()) {
      throw new BackupException("this cluster has not begun to serve, so there is nothing to copy");
    }
    List<Group> shards = openShardsIn(layout);
    for (Group shard : shards) {
      var _ = StorageOptions.partFor(shard.getJurisdiction(), storage);
    }
    for (Jurisdiction each : layout.map().getJurisdictionsList()) {
      if (each.getStage() != Jurisdiction.Stage.HOLDS) {
        progress.accept(
            "Jurisdiction %s does not hold yet, so some of its data may go to the backup's own place."
                .formatted(each.getName()));
      }
    }
    List<Group> partitions = layout.groups(Group.Kind.PARTITION);
    List<Group> groups = Stream.concat(partitions.stream(), shards.stream()).toList();
    List<Manifest.Source> sources;
    ClusterMap.Builder described = layout.map().toBuilder();
    ByteString idSecret;
    try (var snapshot = new ClusterSnapshot(cluster)) {
      snapshot.takeOfShards(shards);
      snapshot.takeOf(partitions);
      Layout afterSnapshots = cluster.currentLayout();
      described.setFormat(afterSnapshots.map().getFormat());
      idSecret = idSecretOf(afterSnapshots);
      // The snapshots may already show messages as delivered to a shard that has none.
      if (!idsOf(openShardsIn(afterSnapshots)).equals(idsOf(shards))) {
        throw BackupException.overtaken("a shard has only just opened or retired");
      }
      for (String node : snapshot.awaitReplicas(groups)) {
        progress.accept("%s lacks a snapshot, so the backup depends on its peers.".formatted(node));
      }
      progress.accept("Took snapshots of %d groups.".formatted(groups.size()));
      sources = Parallel.map(groups, GROUPS_AT_ONCE, it -> copy(it, snapshot, afterSnapshots));
    } catch (BackupException | IOException e) {
      files.deleteWritten(e);
      throw e;
    }
    Manifest manifest = Manifest.of(described.build(), idSecret, id, takenAt, sources);
    if (!storage.create(Manifest.FILE, manifest.encode())) {
      var refusal =
          new BackupException("another backup has taken this place meanwhile; name a new place");
      files.deleteWritten(refusal);
      throw refusal;
    }
    return manifest;
  }

  private ByteString idSecretOf(Layout layout) throws BackupException, InterruptedException {
    Question.Builder question =
        Question.newBuilder().setIdSecret(Question.Plain.getDefaultInstance());
    return layout.map().getHidesIdSecret()
        ? cluster.askLeader(Layout.MAP_GROUP, question).getIdSecret()
        : layout.map().getIdSecret();
  }

  private Manifest.Source copy(Group group, ClusterSnapshot snapshot, Layout layout)
      throws BackupException, IOException, InterruptedException {
    Source copied;
    try (var pages = new PageFetcher(snapshot, group.getId(), throttle, downloads)) {
      Source empty =
          Source.of(
              group, layout.map(), snapshot.logIndexOf(group.getId()), group.getRoundedTerm());
      copied =
          files
              .write(
                  empty,
                  FILES_AT_ONCE,
                  () -> pages.next().map(it -> withoutRetiredShards(it, layout)))
              .source();
    }
    snapshot.release(group.getId());
    if (copied.isShard()) {
      progress.accept("Copied shard %d: %d objects.".formatted(group.getId(), copied.objects()));
    }
    return copied;
  }

  /** A restore knows the regions only of those shards that the backup has. */
  private static ExportPage withoutRetiredShards(ExportPage page, Layout layout) {
    ExportPage.Builder present = page.toBuilder();
    for (ExportPage.Home.Builder home : present.getHomesBuilderList()) {
      if (layout.hasRetired(home.getShard())) {
        home.setShard(layout.shardOf(home.getShard(), home.getObject()));
      }
    }
    return present.build();
  }

  private static List<Integer> idsOf(List<Group> groups) {
    return groups.stream().map(Group::getId).toList();
  }

  private static List<Group> openShardsIn(Layout layout) {
    return layout.groups(Group.Kind.SHARD).stream().filter(Group::getFounded).toList();
  }
}
