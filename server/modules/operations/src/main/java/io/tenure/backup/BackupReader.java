package io.tenure.backup;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.toSet;

import io.tenure.backup.Manifest.Chunk;
import io.tenure.backup.Manifest.Source;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.wire.ExportPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A backup in its storage. Nothing comes out of it that has not passed its checksum. */
public final class BackupReader {
  private static final int FILES_AT_ONCE = 8;

  @FunctionalInterface
  public interface Visitor {
    void visit(Source source, ExportPage page)
        throws BackupException, IOException, InterruptedException;
  }

  private record File(Source source, Chunk chunk) {}

  static final String ABSENT =
      "there is no backup here, or it is incomplete: it has no " + Manifest.FILE;

  final Manifest manifest;
  private final BackupStorage storage;
  private final Set<Integer> shards;

  public BackupReader(BackupStorage storage) throws BackupException, IOException {
    this(storage, manifestIn(storage));
  }

  /** For a manifest that lies elsewhere. */
  public BackupReader(BackupStorage storage, Manifest manifest) {
    this.storage = storage;
    this.manifest = manifest;
    this.shards = manifest.shards().stream().map(Source::group).collect(toSet());
  }

  private static Manifest manifestIn(BackupStorage storage) throws BackupException, IOException {
    return Manifest.decode(
        storage.read(Manifest.FILE).orElseThrow(() -> new BackupException(ABSENT)));
  }

  /** Whether the place has a backup that is complete. */
  public static boolean isIn(BackupStorage storage) throws IOException {
    return storage.read(Manifest.FILE).isPresent();
  }

  public Manifest manifest() {
    return manifest;
  }

  /**
   * Reads every file, and fails at the first that is missing or damaged. It warns of second copies.
   */
  MovedObjects verify() throws BackupException, IOException, InterruptedException {
    var moved = new MovedObjects();
    forEachPage(manifest.sources(), (source, page) -> moved.note(source.group(), page));
    if (moved.needsSecondLook()) {
      forEachPage(manifest.shards(), (_, page) -> moved.noteAgain(page));
    }
    if (moved.forked.needsSecondLook()) {
      forEachPage(
          manifest.sources(), (source, page) -> moved.forked.noteAgain(source.group(), page));
      moved.forked.choose();
    }
    moved.forked.warnings().forEach(System.err::println);
    return moved;
  }

  /** Visits several files at a time, in no particular order. */
  public void forEachPage(List<Source> sources, Visitor visitor)
      throws BackupException, IOException, InterruptedException {
    List<File> files =
        sources.stream()
            .flatMap(source -> source.chunks().stream().map(chunk -> new File(source, chunk)))
            // Taking the sources in turn spreads a restore's work over the regions.
            .sorted(comparingInt(file -> file.chunk().number()))
            .toList();
    List<Long> objects =
        Parallel.map(
            files,
            FILES_AT_ONCE,
            file -> {
              ExportPage page = read(file);
              visitor.visit(file.source(), page);
              return ChunkWriter.objectsIn(page);
            });
    requireCount(objects, sources);
  }

  /** As {@link #forEachPage}, but in the order of the rows, and on this thread. */
  public void forEachPageInOrder(Source source, Pipeline.Taker<ExportPage> taker)
      throws BackupException, IOException, InterruptedException {
    List<Long> objects = new ArrayList<>();
    Pipeline.forEachResult(
        source.chunks(),
        FILES_AT_ONCE,
        chunk -> read(source, chunk),
        page -> {
          taker.take(page);
          objects.add(ChunkWriter.objectsIn(page));
        });
    requireCount(objects, List.of(source));
  }

  private static void requireCount(List<Long> objects, List<Source> sources)
      throws BackupException {
    if (objects.stream().mapToLong(Long::longValue).sum()
        != sources.stream().mapToLong(Source::objects).sum()) {
      throw BackupException.damaged(Manifest.FILE, "counts other objects than its files hold");
    }
  }

  public ExportPage read(Source source, Chunk chunk) throws BackupException, IOException {
    return read(new File(source, chunk));
  }

  private ExportPage read(File file) throws BackupException, IOException {
    String name = Manifest.fileOf(manifest.id(), file.source().group(), file.chunk().number());
    byte[] bytes =
        StorageOptions.partFor(file.source().jurisdiction(), storage)
            .read(name)
            .orElseThrow(() -> BackupException.damaged(name, "is missing"));
    ExportPage page = Chunks.decode(name, bytes, file.chunk());
    boolean fitsItsSource =
        file.source().isShard()
            ? page.getHomesCount() == 0
            : page.getPiecesCount() == 0
                && page.getHomesList().stream().allMatch(home -> shards.contains(home.getShard()));
    if (!fitsItsSource) {
      throw BackupException.damaged(name, "does not fit the manifest's list of groups");
    }
    return page;
  }
}
