package io.tenure.backup;

import static java.time.ZoneOffset.UTC;
import static java.time.temporal.ChronoUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.cluster.Layout;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.Question;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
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

  /** A link that is fast enough carries all groups' files at once. */
  private static final long MOST_UPLOADING_BYTES =
      2L * GROUPS_AT_ONCE * FILES_AT_ONCE * Chunks.CHUNK_BYTES;

  private static final DateTimeFormatter ID_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(UTC);

  private final ClusterClient cluster;
  private final BackupStorage storage;
  private final Throttle throttle;
  private final Consumer<String> progress;
  private final TransferRoom downloads = new TransferRoom(MOST_DOWNLOADING_BYTES, System::nanoTime);
  private final TransferRoom uploads =
      new TransferRoom(MOST_UPLOADING_BYTES, TransferRoom.AIMED_WITH_STORAGE, System::nanoTime);
  private final Instant takenAt = Instant.now().truncatedTo(SECONDS);
  private final String id =
      "%s-%08x".formatted(ID_TIME.format(takenAt), ThreadLocalRandom.current().nextInt());
  private final Map<String, BackupStorage> written = new ConcurrentHashMap<>();

  BackupWriter(
      ClusterClient cluster, BackupStorage storage, Throttle throttle, Consumer<String> progress) {
    this.cluster = cluster;
    this.storage = storage;
    this.throttle = throttle;
    this.progress = progress;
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
    int format;
    String idSecret;
    try (var snapshot = new ClusterSnapshot(cluster)) {
      snapshot.takeOfShards(shards);
      snapshot.takeOf(partitions);
      Layout afterSnapshots = cluster.currentLayout();
      format = Formats.of(afterSnapshots.map().getFormat());
      idSecret = HexFormat.of().formatHex(idSecretOf(afterSnapshots).toByteArray());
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
      deleteWritten(e);
      throw e;
    }
    var manifest =
        new Manifest(
            format,
            id,
            takenAt.toString(),
            layout.map().getCluster(),
            layout.map().getGeneration(),
            idSecret,
            layout.map().getRestore().getHasLostIdSecret(),
            layout.map().getRestore().getAncestorsList(),
            Manifest.retiredTermsIn(layout.map()),
            sources);
    if (!storage.create(Manifest.FILE, manifest.encode())) {
      var refusal =
          new BackupException("another backup has taken this place meanwhile; name a new place");
      deleteWritten(refusal);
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
    List<Manifest.Chunk> chunks = new ArrayList<>();
    long objects = 0;
    try (var pages = new PageFetcher(snapshot, group.getId(), throttle, downloads);
        var files = new Pipeline<Manifest.Chunk>(FILES_AT_ONCE)) {
      Optional<ExportPage> page = pages.next();
      for (int number = 1; page.isPresent(); number++) {
        List<ExportPage> gathered = new ArrayList<>();
        for (long bytes = 0; page.isPresent() && bytes < Chunks.CHUNK_BYTES; page = pages.next()) {
          gathered.add(withoutRetiredShards(page.get(), layout));
          bytes += page.get().getSerializedSize();
          objects += objectsIn(page.get());
        }
        if (files.isFull()) {
          chunks.add(files.take());
        }
        files.start(number, it -> store(group, it, gathered));
      }
      while (!files.isEmpty()) {
        chunks.add(files.take());
      }
    }
    snapshot.release(group.getId());
    boolean isShard = group.getKind() == Group.Kind.SHARD;
    if (isShard) {
      progress.accept("Copied shard %d: %d objects.".formatted(group.getId(), objects));
    }
    String prefix =
        layout
            .jurisdictions()
            .named(group.getJurisdiction())
            .map(Jurisdiction::getPrefix)
            .orElse("");
    long logIndex = snapshot.logIndexOf(group.getId());
    return new Manifest.Source(
        group.getId(),
        isShard,
        group.getHome(),
        logIndex,
        group.getRoundedTerm(),
        objects,
        chunks,
        group.getJurisdiction(),
        prefix);
  }

  static long objectsIn(ExportPage page) {
    return page.getHomesCount()
        + page.getPiecesList().stream().filter(ObjectPiece::hasLease).count();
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

  private Manifest.Chunk store(Group group, int number, List<ExportPage> pages)
      throws BackupException, IOException, InterruptedException {
    String name = Manifest.fileOf(id, group.getId(), number);
    ExportPage.Builder joined = ExportPage.newBuilder();
    pages.forEach(joined::mergeFrom);
    byte[] file = Chunks.compress(joined.clearNext().build().toByteArray());
    BackupStorage place = StorageOptions.partFor(group.getJurisdiction(), storage);
    return uploads.transfer(
        file,
        file.length,
        it -> {
          // A write that is interrupted may still have made the file.
          written.put(name, place);
          place.write(name, it);
          return Chunks.describe(number, it);
        });
  }

  private void deleteWritten(Exception cause) {
    try {
      for (Map.Entry<String, BackupStorage> file : written.entrySet()) {
        file.getValue().delete(file.getKey());
      }
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
  }
}
