package io.tenure.schedules.cluster;

import io.tenure.kv.Folders;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.testkit.LogCopies;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A node's data folder, and earlier copies of all of it. A killed process never closes its files or
 * gives up their locks, so every start gets a fresh copy of the folder under a new name.
 */
public final class Disk {
  /** The folder as it was at one instant. */
  public record Backup(Path folder, long takenNanos) {}

  private static final Duration SLOW_SYNC = Duration.ofMillis(400);
  private static final int NEAR_THE_END_BYTES = 2000;

  int slowdowns;

  /** Null unless every sync is to take exactly this long. */
  Duration exactSync;

  final OpenFiles openFiles = new OpenFiles();
  Overwrites overwrites = new Overwrites();
  private final Path home;
  private final Duration usualSync;
  private final RandomGenerator random;
  private SyncedSizes syncedSizes = new SyncedSizes();
  private final List<Backup> backups = new ArrayList<>();
  private Path folder;
  private int foldersMade;

  Disk(Path home, Duration usualSync, RandomGenerator random) {
    this.usualSync = usualSync;
    this.random = random;
    this.home = home;
    this.folder = nextFolder();
  }

  public List<Backup> backups() {
    return List.copyOf(backups);
  }

  /** The node may be running, since none of its threads moves meanwhile. */
  public Backup backUp() {
    backups.add(new Backup(copyOf(folder), Clock.nowNanos()));
    return backups.getLast();
  }

  public void discard(Backup backup) {
    backups.remove(backup);
    delete(backup.folder());
  }

  public void restore(Backup backup) {
    replaceWith(copyOf(backup.folder()));
  }

  public void wipe() {
    replaceWith(nextFolder());
  }

  /** Damages the newest file of each replica's log, near its end. The node may be running. */
  public void flipABitInEachLog() {
    try {
      for (Path replica : Folders.list(folder.resolve("groups"))) {
        if (Files.isDirectory(replica.resolve("log"))) {
          flipABitIn(Folders.list(replica.resolve("log")).getLast());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flipABitIn(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (bytes.length > 0) {
      int offset = random.nextInt(Math.max(0, bytes.length - NEAR_THE_END_BYTES), bytes.length);
      new LogCopies(folder).spoil(file, offset);
      bytes[offset] ^= 1;
      Files.write(file, bytes, StandardOpenOption.WRITE);
    }
  }

  /** The size of its logs and checkpoints, which is the most that a peer may have to be sent. */
  public long replicatedBytes() {
    return replicatedBytes(folder.toFile());
  }

  private static long replicatedBytes(File file) {
    File[] children =
        file.listFiles(child -> !List.of("table", "node-log").contains(child.getName()));
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(Disk::replicatedBytes).sum();
  }

  boolean isSlow() {
    return slowdowns > 0;
  }

  /** Blocks for as long as the sync takes. */
  void sync(Path file) throws IOException {
    var atStart = SyncedSizes.stateOf(file);
    var covered = overwrites.of(file);
    long usualNanos = (isSlow() ? SLOW_SYNC : usualSync).toNanos();
    Duration drawn = Duration.ofNanos(random.nextLong(usualNanos / 2, usualNanos * 2));
    Scheduler.sleep(exactSync != null ? exactSync : drawn);
    overwrites.synced(covered);
    var atEnd = SyncedSizes.stateOf(file);
    if (atStart.isPresent() && atEnd.isPresent()) {
      syncedSizes.synced(file, atStart.get(), atEnd.get());
    }
  }

  /** Returns how many bytes were lost. */
  long dropUnsynced() {
    return overwrites.dropUnsynced(random) + syncedSizes.dropUnsynced(random);
  }

  Path mount() {
    replaceWith(copyOf(folder));
    return folder;
  }

  private void replaceWith(Path next) {
    openFiles.closeAll();
    delete(folder);
    folder = next;
    syncedSizes = new SyncedSizes();
    overwrites = new Overwrites();
  }

  private Path nextFolder() {
    return home.resolve(Integer.toString(foldersMade++));
  }

  private Path copyOf(Path original) {
    Path copy = nextFolder();
    try {
      copy(original, copy);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return copy;
  }

  private static void copy(Path from, Path to) throws IOException {
    if (Files.isDirectory(from)) {
      Files.createDirectories(to);
      for (Path child : Folders.list(from)) {
        copy(child, to.resolve(child.getFileName()));
      }
    } else {
      try {
        Files.copy(from, to);
      } catch (NoSuchFileException _) {
        // The folder is yet to be made, or RocksDB has just deleted a file that it had given up.
      }
    }
  }

  private static void delete(Path path) {
    try {
      Folders.delete(path);
    } catch (IOException _) {
      // RocksDB was deleting there too. Whatever is left goes when the schedule ends.
    }
  }
}
