package io.tenure.backup.archive;

import static java.util.stream.Collectors.toSet;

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
import io.tenure.wire.BaseHeader;
import io.tenure.wire.Change;
import io.tenure.wire.ExportPage;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.RemovedHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Rewrites one shard's files for a {@link Purger}. */
record Rewriter(Archiver archiver, ShardFiles files) {
  /** Gives a time from which on the files have nothing that is to go. */
  interface CleanTime {
    long make() throws NoAnswer, BackupException, IOException, InterruptedException;
  }

  /**
   * Returns what must be scrubbed. It is marked first, so that no reader takes a history that is
   * half scrubbed for whole. What an earlier pass has marked keeps its time.
   */
  Removals mark(RemovedHistory wanted, CleanTime cleanTime)
      throws NoAnswer, BackupException, IOException, InterruptedException {
    deleteUnfinished();
    Removals unmarked = Removals.none();
    unmarked.add(wanted, Long.MAX_VALUE);
    Removals marked = unmarked.takeCoveredBy(Removals.after(0, files));
    if (!unmarked.isEmpty() && mentions(unmarked)) {
      long until = cleanTime.make();
      RemovedHistory mark = unmarked.toMark();
      files.storage.write(Removals.FOLDER + Times.inName(until), Sealed.of(mark));
      marked.add(mark, until);
    }
    return marked;
  }

  /** For a retired shard, whose clock may have been ahead of this one's. No mark has it yet. */
  long timeAfterAll() throws BackupException, IOException {
    return 1
        + Stream.concat(
                segments().stream().map(Segment::to), files.bases().stream().map(Base::time))
            .reduce(Removals.after(0, files).end(), Math::max);
  }

  private boolean mentions(Removals removals) throws NoAnswer, BackupException, IOException {
    for (Segment segment : segments()) {
      if (hasAny(segment, removals)) {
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

  private boolean hasAny(Segment segment, Removals removals)
      throws NoAnswer, BackupException, IOException {
    requireLead();
    return files.read(segment, removals.selection()).changes().stream()
        .anyMatch(it -> !it.hasShard() && removals.includes(it.getObject()));
  }

  private List<Segment> segments() throws IOException {
    List<Segment> all = new ArrayList<>();
    files.visitSegmentsAfter(0, all::add);
    return all;
  }

  /** Even if no present file needs it, an earlier version of one may. */
  void scrub(Removals removals)
      throws NoAnswer, BackupException, IOException, InterruptedException {
    var sieve = new Sieve(removals);
    long end = removals.end();
    for (Base each : files.bases()) {
      if (each.time() < end) {
        scrub(files.open(each), sieve);
      }
    }
    for (Segment segment : segments()) {
      if (segment.from() < end && hasAny(segment, removals)) {
        scrub(segment, sieve);
      }
    }
    deleteUnfinished();
    files.storage.deleteEarlierVersions("");
  }

  private void scrub(Segment segment, Sieve sieve) throws BackupException, IOException {
    SegmentFile file = files.read(segment, Selection.EVERYTHING);
    List<Change> left = new ArrayList<>();
    for (Change change : file.changes()) {
      left.add(sieve.leaveOf(change));
    }
    if (!left.equals(file.changes())) {
      var _ = files.write(segment, file.with(left));
    }
  }

  /**
   * A file that changes gets a new number, so that the header fits the files at every moment. It is
   * drawn at random, so that a deposed leader's late request cannot hit a file of this one's.
   */
  private void scrub(OpenBase open, Sieve sieve)
      throws NoAnswer, BackupException, IOException, InterruptedException {
    Source source = open.source();
    var writer = new ChunkWriter(files.storage.within(Base.ROWS), open.base().id());
    Set<Integer> numbers = source.chunks().stream().map(Manifest.Chunk::number).collect(toSet());
    PrimitiveIterator.OfInt unused =
        new Random()
            .ints(1, Integer.MAX_VALUE)
            .filter(it -> !numbers.contains(it))
            .distinct()
            .iterator();
    List<Manifest.Chunk> chunks = new ArrayList<>();
    for (Manifest.Chunk chunk : source.chunks()) {
      requireLead();
      ExportPage page = open.rows().read(source, chunk);
      ExportPage.Builder left =
          page.toBuilder().clearPieces().setNext(sieve.leaveOfBoundary(page.getNext()));
      for (ObjectPiece piece : page.getPiecesList()) {
        left.addPieces(sieve.leaveOf(piece, open.base()));
      }
      chunks.add(
          left.build().equals(page)
              ? chunk
              : writer.store(source, unused.nextInt(), List.of(left.build())));
    }
    if (!chunks.equals(source.chunks())) {
      Manifest before = open.rows().manifest();
      Manifest after =
          before.withFiles(
              before.id(), before.takenAt(), List.of(source.with(source.objects(), chunks)));
      BaseHeader.Builder header = open.header().toBuilder().clearEnds();
      open.header().getEndsList().forEach(it -> header.addEnds(sieve.leaveOfBoundary(it)));
      byte[] file = Sealed.of(header.setManifest(ByteString.copyFrom(after.encode())).build());
      requireLead();
      files.storage.write(copiesOf(open.base()) + "%019d".formatted(archiver.source.term()), file);
      files.storage.write(open.base().name(), file);
    }
  }

  /** Each leader that rewrites a header leaves a copy, whose name ends in its term. */
  private static String copiesOf(Base base) {
    return Base.ROWS + base.id() + "/header-";
  }

  /** Rows that no header lists, and files whose writer has died, may have anything. */
  private void deleteUnfinished()
      throws NoAnswer, BackupException, IOException, InterruptedException {
    List<BackupStorage.Listed> all = files.storage.listAll("");
    Set<String> listed = new HashSet<>();
    for (Base each : files.bases()) {
      Optional<String> copy =
          all.stream()
              .map(BackupStorage.Listed::name)
              .filter(it -> it.startsWith(copiesOf(each)))
              .max(String::compareTo);
      if (keepIfWhole(each, copy)) {
        copy.ifPresent(listed::add);
        for (Manifest.Chunk chunk : files.open(each).source().chunks()) {
          listed.add(Base.ROWS + Manifest.fileOf(each.id(), files.shard, chunk.number()));
        }
      }
    }
    if (all.stream().anyMatch(it -> isUnfinished(it.name(), listed))) {
      // So these are not the files of a later leader.
      var _ = archiver.await(archiver.source.confirm());
    }
    for (BackupStorage.Listed file : all) {
      if (isUnfinished(file.name(), listed)) {
        files.storage.delete(file.name());
      }
    }
  }

  private static boolean isUnfinished(String name, Set<String> listedRows) {
    return name.endsWith(FolderStorage.UNFINISHED)
        || (name.startsWith(Base.ROWS) && !listedRows.contains(name));
  }

  /**
   * A deposed leader may write a header after the rows that it lists have gone. The latest copy
   * then takes its place. Without one, the base can be neither read nor scrubbed, and is deleted.
   */
  private boolean keepIfWhole(Base base, Optional<String> copy)
      throws NoAnswer, BackupException, IOException, InterruptedException {
    // A header that cannot be read stops the purge, since its rows may be sound.
    var _ = files.open(base);
    if (!isSurelyIncomplete(base)) {
      return true;
    }
    Optional<byte[]> header = copy.isPresent() ? files.storage.read(copy.get()) : Optional.empty();
    if (header.isPresent()) {
      files.storage.write(base.name(), header.get());
      if (!isSurelyIncomplete(base)) {
        return true;
      }
    }
    files.storage.delete(base.name());
    return false;
  }

  /** It only seems so while another leader is replacing its files. */
  private boolean isSurelyIncomplete(Base base) throws NoAnswer, IOException, InterruptedException {
    for (int look = 0; look < 2; look++) {
      if (files.hasAllOf(base)) {
        return false;
      }
    }
    var _ = archiver.await(archiver.source.confirm());
    return true;
  }

  private void requireLead() throws NoAnswer {
    if (archiver.hasEnded()) {
      throw new NoAnswer();
    }
  }
}
