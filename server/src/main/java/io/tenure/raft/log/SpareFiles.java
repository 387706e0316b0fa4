package io.tenure.raft.log;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Files that a busy log has dropped, and will soon overwrite. They lie in a folder of their own,
 * which every start empties. Any thread may use this.
 */
final class SpareFiles {
  /** For how long the entries in a dropped file may stay readable, in each of its two roles. */
  static final long KEEP_NANOS = Duration.ofMinutes(1).toNanos();

  /** A checkpoint drops about four files. */
  private static final int MOST_FILES = 6;

  /** Counted for the process, since a closed log may still be deleting a file. */
  private static final AtomicLong FILES_KEPT = new AtomicLong();

  /** All of its entries come before this index. */
  private record Spare(Path path, long nextIndex, long keptNanos) {}

  private final Path folder;
  private final Queue<Spare> spares = new ArrayDeque<>();

  SpareFiles(Path folder) {
    this.folder = folder;
  }

  /** A name for a file that is being made, and is of no use after a crash. */
  Path scratchFile() throws IOException {
    return Files.createDirectories(folder).resolve("next");
  }

  /** Moves the file of a closed segment here, unless that would be of no use. */
  boolean tryToKeep(Segment dropped, long nowNanos) throws IOException {
    // Whoever has linked to the file must not see it change.
    if (count() >= MOST_FILES || !Files.getAttribute(dropped.path, "unix:nlink").equals(1)) {
      return false;
    }
    Path path =
        Files.createDirectories(folder)
            .resolve(dropped.firstIndex + "-" + FILES_KEPT.incrementAndGet());
    Folders.rename(dropped.path, path);
    // Otherwise a crash could bring the old name back, with new contents.
    Folders.sync(dropped.path.getParent());
    synchronized (this) {
      spares.add(new Spare(path, dropped.nextIndex(), nowNanos));
    }
    return true;
  }

  private synchronized int count() {
    return spares.size();
  }

  /**
   * Gives that name to a spare file, if there is one whose entries cannot pass for the new ones.
   */
  boolean tryToMoveTo(Path path, long firstIndex) throws IOException {
    Spare spare;
    synchronized (this) {
      spare = spares.isEmpty() || spares.peek().nextIndex > firstIndex ? null : spares.remove();
    }
    if (spare != null) {
      Folders.rename(spare.path, path);
      Folders.sync(folder);
    }
    return spare != null;
  }

  /** Takes a while. */
  void deleteExpired(long nowNanos) throws IOException {
    List<Path> expired = new ArrayList<>();
    synchronized (this) {
      while (!spares.isEmpty() && nowNanos - spares.peek().keptNanos >= KEEP_NANOS) {
        expired.add(spares.remove().path);
      }
    }
    try (var deleter = new GradualDeleter()) {
      for (Path path : expired) {
        deleter.hold(path);
        Files.deleteIfExists(path);
      }
      deleter.shred();
    }
  }

  void deleteAll() throws IOException {
    synchronized (this) {
      spares.clear();
    }
    Folders.delete(folder);
  }
}
