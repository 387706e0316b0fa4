package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.WRITE;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the {@link NodeLog}. Usually two take turns.
 *
 * <p>A file is reused only once every replica has synced its records of that file in its own. If
 * one could not, or the file is an earlier process's, it is kept until those replicas' {@link Tag}s
 * are revoked, and is then deleted. Any thread may use this, but only one takes files.
 */
final class NodeFiles {
  private static final Logger LOG = LoggerFactory.getLogger(NodeFiles.class);

  /** What has not been overwritten for so long is cut off, since it may have deleted rows. */
  static final long STALE_NANOS = Duration.ofSeconds(30).toNanos();

  /** It belongs to one lap, or is free. */
  static final class File {
    final Path path;
    final boolean isDirect;
    private long freedNanos;
    private long cutNanos;

    /** How far it has been overwritten since it was last cut. */
    private int reachedBytes;

    private File(Path path, boolean isDirect, long nowNanos) {
      this.path = path;
      this.isDirect = isDirect;
      this.cutNanos = nowNanos;
    }
  }

  private record Kept(Path path, List<Tag> tags) {}

  private final Path folder;
  private final Predicate<Path> canBeDirect;
  private long lastNumber;
  private boolean isFolderSynced;

  // These are guarded by this object's lock, which is never held while a disk is waited for.
  private final Deque<File> free = new ArrayDeque<>();
  private final List<Kept> kept = new ArrayList<>();
  private long lastRetiredNumber;

  /** No replica may be running. It changes nothing on disk. */
  NodeFiles(Path folder, Predicate<Path> canBeDirect) throws IOException {
    this.folder = folder;
    this.canBeDirect = canBeDirect;
    List<Tag> tags = new ArrayList<>();
    if (Folders.exists(folder)) {
      for (Path replica : Folders.list(folder.getParent())) {
        if (Character.isDigit(replica.getFileName().toString().charAt(0))) {
          tags.addAll(Tag.allIn(replica));
        }
      }
    }
    for (Path path : LogSurvey.filesIn(folder)) {
      lastNumber = Segments.firstIndexOf(path).orElseThrow();
      kept.add(new Kept(path, tags));
    }
  }

  /** Takes the file that was used last, so that any which are not needed grow stale. */
  Lap beginLap(long nowNanos) throws IOException {
    File file;
    synchronized (this) {
      file = free.pollLast();
    }
    Path path = file == null ? createFile() : file.path;
    try {
      if (file == null) {
        Folders.sync(folder);
        file = new File(path, canBeDirect.test(path), nowNanos);
      }
      return new Lap(file, nowNanos);
    } catch (IOException e) {
      keep(path, List.of());
      throw e;
    }
  }

  private Path createFile() throws IOException {
    if (!isFolderSynced || !Folders.isFolder(folder)) {
      Folders.create(folder);
      isFolderSynced = true;
    }
    return Files.createFile(Segments.fileIn(folder, nextNumber()));
  }

  private synchronized long nextNumber() {
    return ++lastNumber;
  }

  /**
   * Has the lap's replicas save their backlogs, and frees its file. They do so one by one, so that
   * a sync of the node's log never queues behind many of theirs. No write of it may be under way.
   */
  void endLap(Lap lap, long nowNanos) {
    List<Tag> tags =
        lap.logs.stream().map(QueuedLog::tagUnlessSaved).filter(Objects::nonNull).toList();
    try {
      lap.close();
      if (tags.isEmpty() && !lap.hasFailed()) {
        cutIfDue(lap.file, lap.usedBytes(), nowNanos);
        synchronized (this) {
          if (numberOf(lap.file.path) > lastRetiredNumber) {
            lap.file.freedNanos = nowNanos;
            free.add(lap.file);
            return;
          }
        }
      }
    } catch (IOException e) {
      LOG.debug("Could not free {}", lap.file.path, e);
    }
    keep(lap.file.path, tags);
  }

  /** Returns the number of the last file that is not to be used again. */
  synchronized long retireAll() {
    while (!free.isEmpty()) {
      keep(free.removeFirst().path, List.of());
    }
    lastRetiredNumber = lastNumber;
    return lastRetiredNumber;
  }

  boolean areGoneThrough(long number) throws IOException {
    return LogSurvey.filesIn(folder).stream().allMatch(path -> numberOf(path) > number);
  }

  private static long numberOf(Path file) {
    return Segments.firstIndexOf(file).orElseThrow();
  }

  private synchronized void keep(Path path, List<Tag> tags) {
    kept.add(new Kept(path, tags));
  }

  private static void cutIfDue(File file, int usedBytes, long nowNanos) throws IOException {
    file.reachedBytes = Math.max(file.reachedBytes, usedBytes);
    if (nowNanos - file.cutNanos >= STALE_NANOS) {
      try (FileChannel channel = FileChannel.open(file.path, WRITE)) {
        channel.truncate(file.reachedBytes);
      }
      file.reachedBytes = 0;
      file.cutNanos = nowNanos;
    }
  }

  /** Deletes the files that nobody needs, and that have not been reused for a while. */
  void deleteStale(long nowNanos) {
    List<Kept> candidates;
    synchronized (this) {
      while (!free.isEmpty() && nowNanos - free.getFirst().freedNanos >= STALE_NANOS) {
        keep(free.removeFirst().path, List.of());
      }
      candidates = List.copyOf(kept);
      kept.clear();
    }
    for (Kept file : candidates) {
      if (!file.tags.stream().allMatch(Tag::isRevoked) || !tryToDelete(file.path)) {
        keep(file.path, file.tags);
      }
    }
  }

  private static boolean tryToDelete(Path path) {
    try (var deleter = new GradualDeleter()) {
      deleter.hold(path);
      Files.deleteIfExists(path);
      deleter.shred();
      return true;
    } catch (IOException e) {
      LOG.debug("Could not delete {}", path, e);
      return false;
    }
  }
}
