package io.tenure.torture.cluster;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import io.tenure.testkit.Folders;
import io.tenure.testkit.LogCopies;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can happen to the data folder of a node that is not running. */
public record Disk(Path folder) {
  private static final String SYNCED = "synced";
  private static final String ID = "id";
  private static final int SECTOR_BYTES = 512;

  public void wipe() {
    Folders.emptied(folder);
  }

  public void backUp() throws IOException {
    copy(folder, backup());
  }

  public void restore() throws IOException {
    copy(backup(), folder);
  }

  /**
   * Undoes or tears each overwrite that was not synced, and cuts each file back to somewhere
   * between what was synced and what was written. Returns the bytes lost. Names are spared: a
   * folder that was never synced goes unnoticed.
   */
  public long dropUnsynced(RandomGenerator random) throws IOException {
    // Without extended attributes the shim notes nothing, and every file would look unsynced.
    Files.setAttribute(folder, "user:probe", new byte[1]);
    long lostBytes = 0;
    for (Path path : files()) {
      lostBytes += undoOverwrites(path, random);
      long size = Files.size(path);
      long synced = noted(path, SYNCED);
      if (synced < size) {
        long kept = random.nextBoolean() ? synced : random.nextLong(synced, size);
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          file.setLength(kept);
        }
        lostBytes += size - kept;
      }
    }
    Folders.emptied(formerContents());
    return lostBytes;
  }

  private long undoOverwrites(Path path, RandomGenerator random) throws IOException {
    long id = noted(path, ID);
    if (id == 0 || Files.notExists(formerContents())) {
      return 0;
    }
    long lostBytes = 0;
    try (Stream<Path> all = Files.list(formerContents());
        var file = new RandomAccessFile(path.toFile(), "rw")) {
      for (Path kept : all.sorted().toList().reversed()) {
        String[] name = kept.getFileName().toString().split("-", -1);
        if (Long.parseLong(name[0]) == id) {
          lostBytes += undo(file, Long.parseLong(name[2]), Files.readAllBytes(kept), random);
        }
      }
    }
    return lostBytes;
  }

  /** Either none of a write has reached the disk, or any of its sectors may have. */
  private static long undo(
      RandomAccessFile file, long offset, byte[] former, RandomGenerator random)
      throws IOException {
    boolean isTorn = random.nextBoolean();
    long bytes = Math.min(former.length, file.length() - offset);
    long lostBytes = 0;
    for (int at = 0; at < bytes; at += SECTOR_BYTES) {
      if (!isTorn || random.nextBoolean()) {
        int count = (int) Math.min(SECTOR_BYTES, bytes - at);
        file.seek(offset + at);
        file.write(former, at, count);
        lostBytes += count;
      }
    }
    return lostBytes;
  }

  /** Where the shim keeps what unsynced writes have replaced. */
  private Path formerContents() {
    return folder.resolve(".unsynced");
  }

  private static boolean isOfRaftLog(Path path) {
    return path.getParent().endsWith("log") && path.toString().endsWith(".log");
  }

  /**
   * Ends the newest file of each Raft log in mid-record, and returns how many there were. The
   * node's log would mend them, so it is lost too, with the entries that only it had.
   */
  public int tearLogTails(RandomGenerator random) throws IOException {
    Folders.emptied(new LogCopies(folder).folder());
    Map<Path, Path> newest = new TreeMap<>();
    for (Path path : files()) {
      if (isOfRaftLog(path)) {
        newest.put(path.getParent(), path);
      }
    }
    for (Path path : newest.values()) {
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(Math.max(0, file.length() - random.nextInt(1, 300)));
        file.seek(file.length());
        file.write(noise(random.nextBoolean() ? 0 : random.nextInt(1, 100), random));
      }
    }
    return newest.size();
  }

  /** Overwrites a few bytes in a few of the files that hold logs and tables, and returns those. */
  public List<Path> corrupt(RandomGenerator random) throws IOException {
    List<Path> candidates =
        files().stream()
            .filter(path -> path.toString().endsWith(".log") || path.toString().endsWith(".sst"))
            .filter(path -> path.toFile().length() > 100)
            .toList();
    List<Path> victims =
        random.ints(3, 0, candidates.size()).distinct().mapToObj(candidates::get).toList();
    for (Path path : victims) {
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        long offset = random.nextLong(file.length() - 16);
        if (isOfRaftLog(path)) {
          new LogCopies(folder).spoil(path, (int) offset);
        }
        file.seek(offset);
        file.write(noise(16, random));
      }
    }
    return victims.stream().map(folder::relativize).toList();
  }

  private Path backup() {
    return folder.resolveSibling("backup");
  }

  /** Damage to the record of stalls would test nothing, and take the place of damage that does. */
  private List<Path> files() throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(path -> !path.getFileName().toString().startsWith("stalls.log"))
          .filter(path -> !path.startsWith(formerContents()))
          .sorted()
          .toList();
    }
  }

  private static long noted(Path path, String name) throws IOException {
    var attributes = Files.getFileAttributeView(path, UserDefinedFileAttributeView.class);
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    if (attributes.list().contains(name)) {
      attributes.read(name, bytes);
    }
    return bytes.getLong(0);
  }

  private static byte[] noise(int length, RandomGenerator random) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static void copy(Path from, Path to) throws IOException {
    Folders.emptied(to);
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), COPY_ATTRIBUTES);
      }
    }
  }
}
