package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.backup.Manifest.Source;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.wire.ExportPage;
import io.tenure.wire.ObjectPiece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Writes groups' pages as files, for a backup or for an archive's base. Any thread may use it. */
public final class ChunkWriter {
  /** A link that is fast enough carries all groups' files at once. */
  private static final long MOST_UPLOADING_BYTES = 32L * Chunks.CHUNK_BYTES;

  /** A group's pages, in order. */
  @FunctionalInterface
  public interface Pages {
    /** Empty after the last. */
    Optional<ExportPage> next() throws BackupException, IOException, InterruptedException;
  }

  /**
   * What the manifest needs to know of a group's files.
   *
   * @param ends for each file but the last, the key of the row at which the next begins
   */
  public record Written(Source source, List<ByteString> ends) {}

  private final BackupStorage storage;
  private final String id;
  private final TransferRoom uploads =
      new TransferRoom(MOST_UPLOADING_BYTES, TransferRoom.AIMED_WITH_STORAGE, System::nanoTime);
  private final Map<String, BackupStorage> written = new ConcurrentHashMap<>();

  /** The id is that of the manifest which will list the files. */
  public ChunkWriter(BackupStorage storage, String id) {
    this.storage = storage;
    this.id = id;
  }

  /** Reads each page from where the one before has ended. */
  public static Pages following(Parallel.Task<ByteString, ExportPage> pageFrom) {
    return new Pages() {
      private ExportPage last;

      @Override
      public Optional<ExportPage> next() throws BackupException, IOException, InterruptedException {
        if (last != null && last.getNext().isEmpty()) {
          return Optional.empty();
        }
        last = pageFrom.run(last == null ? ByteString.EMPTY : last.getNext());
        return Optional.of(last);
      }
    };
  }

  public Written write(Source group, int filesAtOnce, Pages pages)
      throws BackupException, IOException, InterruptedException {
    List<Manifest.Chunk> chunks = new ArrayList<>();
    List<ByteString> ends = new ArrayList<>();
    long objects = 0;
    try (var files = new Pipeline<Manifest.Chunk>(filesAtOnce)) {
      Optional<ExportPage> page = pages.next();
      for (int number = 1; page.isPresent(); number++) {
        List<ExportPage> gathered = new ArrayList<>();
        for (long bytes = 0; page.isPresent() && bytes < Chunks.CHUNK_BYTES; page = pages.next()) {
          gathered.add(page.get());
          bytes += page.get().getSerializedSize();
          objects += objectsIn(page.get());
        }
        if (page.isPresent()) {
          ends.add(gathered.getLast().getNext());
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
    return new Written(group.with(objects, chunks), ends);
  }

  static long objectsIn(ExportPage page) {
    return page.getHomesCount()
        + page.getPiecesList().stream().filter(ObjectPiece::hasLease).count();
  }

  /** The pages become one file. */
  public Manifest.Chunk store(Source group, int number, List<ExportPage> pages)
      throws BackupException, IOException, InterruptedException {
    String name = Manifest.fileOf(id, group.group(), number);
    BackupStorage place = StorageOptions.partFor(group.jurisdiction(), storage);
    ExportPage.Builder joined = ExportPage.newBuilder();
    pages.forEach(joined::mergeFrom);
    byte[] file = Chunks.compress(joined.clearNext().build().toByteArray());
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

  public void deleteWritten(Exception cause) {
    try {
      for (Map.Entry<String, BackupStorage> file : written.entrySet()) {
        file.getValue().delete(file.getKey());
      }
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
  }
}
