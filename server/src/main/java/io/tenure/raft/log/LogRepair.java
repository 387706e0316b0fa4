package io.tenure.raft.log;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/** Checks a closed replica's log. */
public final class LogRepair {
  private record Extent(long firstIndex, long nextIndex, long lastTerm) {}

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

  /** The last entry's term, or 0 if the log does not show it. Empty if there never was an entry. */
  public static OptionalLong lastTerm(Path folder) throws IOException {
    Optional<Extent> extent = extentIfSound(folder);
    return extent.filter(log -> log.nextIndex == 1).isPresent()
        ? OptionalLong.empty()
        : OptionalLong.of(extent.map(Extent::lastTerm).orElse(0L));
  }

  private static Optional<Extent> extentIfSound(Path folder) throws IOException {
    try (Segments segments = new Segments(folder, Long.MAX_VALUE)) {
      AtomicLong lastTerm = new AtomicLong();
      segments.load(entry -> lastTerm.set(entry.getId().getTerm()));
      return Optional.of(new Extent(segments.firstIndex(), segments.nextIndex(), lastTerm.get()));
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
