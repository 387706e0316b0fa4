package io.tenure.backup.archive;

import com.google.protobuf.ByteString;
import io.tenure.backup.BackupException;
import io.tenure.backup.ChunkWriter;
import io.tenure.backup.Manifest;
import io.tenure.backup.Manifest.Source;
import io.tenure.backup.Selection;
import io.tenure.backup.archive.Archiver.NoAnswer;
import io.tenure.backup.archive.ShardFiles.OpenBase;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.wire.Change;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.Purge;
import io.tenure.wire.PurgeState;
import io.tenure.wire.RemovedHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes the objects of the map's purges out of a shard's files, and out of retired shards'.
 *
 * <p>Only a base can say what an erased object has been given since. So the shard gets a new one,
 * and all that is older is scrubbed, but for the commits of {@link LaterLives}. Every step may be
 * repeated, by this leader or by the next.
 */
final class Purger {
  private final Archiver archiver;
  private volatile long purgedRound;

  /** The round that the shard had ended by this time. */
  private long endedRound;

  private long endedBy;

  /** Null until it has been written for that round. */
  private Base base;

  Purger(Archiver archiver) {
    this.archiver = archiver;
  }

  /** The archive has nothing of the purges up to this one, and none of their changes wait. */
  long purgedRound() {
    return purgedRound;
  }

  void proceed() throws NoAnswer, BackupException, IOException, InterruptedException {
    PurgeState state = archiver.source.purges();
    ClusterMap map = archiver.map();
    long done = Math.max(purgedRound, state.getArchivedRound());
    if (state.getRound() <= done || map.getPurgeRound() < state.getRound()) {
      return;
    } else if (endedRound <= done) {
      endedBy = archiver.await(archiver.source.confirm()).state().getLast().getTime();
      endedRound = state.getRound();
      base = null;
    }
    if (archiver.source.latest().getArchived().getTime() < endedBy) {
      return;
    }
    RemovedHistory mark = markOf(map, done, endedRound);
    Removals removals = Removals.of(List.of(mark));
    ShardFiles own = archiver.files();
    Map<String, Long> erasures = erasuresIn(map, done, endedRound);
    if (base == null && mentions(own, removals)) {
      base = archiver.baseKeeper.writeBase(own);
    }
    if (base != null && !archiver.logWriter.hasClosedFilesUpTo(base.time())) {
      return;
    } else if (base != null) {
      scrub(own, mark, new LaterLives(erasures), base.time());
    }
    if (archiver.looksAfterRetired()) {
      Archive archive = archiver.archive();
      for (int shard : archiver.neighboursAmong(map.getRetiredShardsList())) {
        if (mentions(archive.shard(shard), removals)) {
          scrub(archive.shard(shard), mark, new LaterLives(erasures), endedBy);
        }
      }
    }
    purgedRound = endedRound;
  }

  /** A jurisdiction's own shards keep the objects that have come in. */
  private RemovedHistory markOf(ClusterMap map, long afterRound, long lastRound) {
    RemovedHistory.Builder mark = RemovedHistory.newBuilder();
    for (Purge purge : purgesIn(map, afterRound, lastRound)) {
      mark.addAllErased(purge.getObjectsList());
      Jurisdictions.in(map)
          .named(purge.getJurisdiction())
          .filter(_ -> archiver.jurisdiction.isEmpty())
          .ifPresent(it -> mark.addPrefixes(it.getPrefix()));
    }
    return mark.build();
  }

  private static List<Purge> purgesIn(ClusterMap map, long afterRound, long lastRound) {
    return map.getPurgesList().stream()
        .filter(it -> it.getRound() > afterRound && it.getRound() <= lastRound)
        .toList();
  }

  private static Map<String, Long> erasuresIn(ClusterMap map, long afterRound, long lastRound) {
    Map<String, Long> erasures = new HashMap<>();
    for (Purge purge : purgesIn(map, afterRound, lastRound)) {
      for (int i = 0; i < purge.getObjectsCount(); i++) {
        erasures.merge(purge.getObjects(i), purge.getErasures(i), Math::max);
      }
    }
    return erasures;
  }

  private boolean mentions(ShardFiles files, Removals removals)
      throws NoAnswer, BackupException, IOException {
    if (removals.erased().isEmpty() && removals.prefixes().isEmpty()) {
      return false;
    }
    deleteUnfinished(files);
    for (Segment segment : segmentsOf(files)) {
      if (hasAny(files, segment, removals)) {
        return true;
      }
    }
    for (Base each : files.bases().reversed()) {
      OpenBase open = files.open(each);
      for (Manifest.Chunk chunk : open.source().chunks()) {
        requireLead();
        if (open.rows().read(open.source(), chunk).getPiecesList().stream()
            .anyMatch(it -> removals.includes(it.getObject()))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasAny(ShardFiles files, Segment segment, Removals removals)
      throws NoAnswer, BackupException, IOException {
    requireLead();
    return files.read(segment, removals.selection()).changes().stream()
        .anyMatch(it -> !it.hasShard() && removals.includes(it.getObject()));
  }

  private static List<Segment> segmentsOf(ShardFiles files) throws IOException {
    List<Segment> all = new ArrayList<>();
    files.visitSegmentsAfter(0, all::add);
    return all;
  }

  /** The mark comes first, so that no reader takes a history that is half scrubbed for whole. */
  private void scrub(ShardFiles files, RemovedHistory mark, LaterLives later, long until)
      throws NoAnswer, BackupException, IOException, InterruptedException {
    Removals removals = Removals.of(List.of(mark));
    files.storage.write(Removals.FOLDER + Times.inName(until), Sealed.of(mark));
    for (Segment segment : segmentsOf(files)) {
      if (segment.from() < until && hasAny(files, segment, removals)) {
        SegmentFile file = files.read(segment, Selection.EVERYTHING);
        for (Change change : file.changes()) {
          later.note(change);
        }
        List<Change> left =
            file.changes().stream()
                .map(
                    it ->
                        it.getTime() > until
                                || (later.have(it) && !removals.hasLeft(it.getObject()))
                            ? it
                            : removals.from(it))
                .toList();
        var _ = files.write(segment, new SegmentFile(left, file.keepsNoShares(), file.known()));
      }
    }
    for (Base each : files.bases()) {
      if (each.time() < until) {
        scrub(files, files.open(each), removals);
      }
    }
    deleteUnfinished(files);
  }

  /** A file that changes gets a new number, so that the header fits the files at every moment. */
  private void scrub(ShardFiles files, OpenBase open, Removals removals)
      throws NoAnswer, BackupException, IOException, InterruptedException {
    Source source = open.source();
    var writer = new ChunkWriter(files.storage.within(Base.ROWS), open.base().id());
    int number = source.chunks().stream().mapToInt(Manifest.Chunk::number).max().orElse(0);
    List<Manifest.Chunk> chunks = new ArrayList<>();
    for (Manifest.Chunk chunk : source.chunks()) {
      requireLead();
      ExportPage page = open.rows().read(source, chunk);
      List<ObjectPiece> left = page.getPiecesList().stream().map(removals::from).toList();
      chunks.add(
          left.equals(page.getPiecesList())
              ? chunk
              : writer.store(
                  source,
                  ++number,
                  List.of(page.toBuilder().clearPieces().addAllPieces(left).build())));
    }
    if (!chunks.equals(source.chunks())) {
      Manifest before = open.rows().manifest();
      Manifest after =
          before.withFiles(
              before.id(), before.takenAt(), List.of(source.with(source.objects(), chunks)));
      requireLead();
      files.storage.write(
          open.base().name(),
          Sealed.of(
              open.header().toBuilder().setManifest(ByteString.copyFrom(after.encode())).build()));
    }
  }

  /** Rows that no header lists, and files whose writer has died, may have anything. */
  private void deleteUnfinished(ShardFiles files) throws NoAnswer, BackupException, IOException {
    List<BackupStorage.Listed> all = files.storage.listAll("");
    Set<String> listed = new HashSet<>();
    for (Base each : files.bases()) {
      files
          .open(each)
          .source()
          .chunks()
          .forEach(
              it -> listed.add(Base.ROWS + Manifest.fileOf(each.id(), files.shard, it.number())));
    }
    for (BackupStorage.Listed file : all) {
      String name = file.name();
      if (name.endsWith(FolderStorage.UNFINISHED)
          || (name.startsWith(Base.ROWS) && !listed.contains(name))) {
        requireLead();
        files.storage.delete(name);
      }
    }
  }

  private void requireLead() throws NoAnswer {
    if (archiver.hasEnded()) {
      throw new NoAnswer();
    }
  }
}
