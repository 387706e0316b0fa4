package io.tenure.raft.log;

import io.tenure.store.kv.DiskException;
import io.tenure.store.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Checks a closed replica's log. */
public final class LogRepair {
  private record Extent(long firstIndex, long nextIndex) {}

  private LogRepair() {}

  /**
   * Whether the log is sound from the entry after the one index on, and has every entry up to the
   * other. If there is damage, the files that hold only earlier entries are deleted, oldest first,
   * until it is gone.
   */
  public static boolean covers(long afterIndex, long upToIndex, Path folder) throws IOException {
    Optional<Extent> extent = extentIfSound(folder);
    while (extent.isEmpty() && deleteOldestUpTo(afterIndex, folder)) {
      extent = extentIfSound(folder);
    }
    return extent
        .filter(log -> log.firstIndex <= afterIndex + 1)
        .filter(log -> upToIndex <= afterIndex || upToIndex < log.nextIndex)
        .isPresent();
  }

  private static Optional<Extent> extentIfSound(Path folder) throws IOException {
    try (Segments segments = new Segments(folder, Long.MAX_VALUE)) {
      segments.load(_ -> {});
      return Optional.of(new Extent(segments.firstIndex(), segments.nextIndex()));
    } catch (DiskException e) {
      if (e.isDamage()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static boolean deleteOldestUpTo(long index, Path folder) throws IOException {
    List<Path> files =
        Folders.list(folder).stream().filter(it -> Segments.firstIndexOf(it).isPresent()).toList();
    if (files.size() < 2 || Segments.firstIndexOf(files.get(1)).getAsLong() > index + 1) {
      return false;
    }
    Files.delete(files.getFirst());
    Folders.sync(folder);
    return true;
  }
}
