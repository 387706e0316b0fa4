package io.tenure.torture.cluster;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import io.tenure.testkit.Folders;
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
   * Cuts each file back to somewhere between what was synced and what was written, and returns the
   * bytes lost. Names are spared: a folder that was never synced goes unnoticed.
   */
  public long dropUnsynced(RandomGenerator random) throws IOException {
    // Without extended attributes the shim notes nothing, and every file would look unsynced.
    Files.setAttribute(folder, "user:probe", new byte[1]);
    long lostBytes = 0;
    for (Path path : files()) {
      long size = Files.size(path);
      long synced = syncedBytes(path);
      if (synced < size) {
        long kept = random.nextBoolean() ? synced : random.nextLong(synced, size);
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          file.setLength(kept);
        }
        lostBytes += size - kept;
      }
    }
    return lostBytes;
  }

  /** Ends the newest file of each Raft log in mid-record, and returns how many there were. */
  public int tearLogTails(RandomGenerator random) throws IOException {
    Map<Path, Path> newest = new TreeMap<>();
    for (Path path : files()) {
      if (path.getParent().endsWith("log") && path.toString().endsWith(".log")) {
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
        file.seek(random.nextLong(file.length() - 16));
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
          .sorted()
          .toList();
    }
  }

  private static long syncedBytes(Path path) throws IOException {
    var attributes = Files.getFileAttributeView(path, UserDefinedFileAttributeView.class);
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    if (attributes.list().contains(SYNCED)) {
      attributes.read(SYNCED, bytes);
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
