package io.tenure.raft;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Turns the sectors that a disk cannot read into wrong bytes, which checksums find and a {@link
 * Salvage} mends like any other damage. A file with such a sector is replaced by a copy.
 *
 * <p>A disk that fails as a whole, or only now and then, must not cost any data. So a sector counts
 * as bad only if it fails many times, both before and after the disk has synced the copy. And the
 * original is kept, which also keeps the sector from being used again.
 */
public record BadSectors(Path replicaFolder, Reader disk) {
  private static final int SECTOR_BYTES = 512;
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int TRIES = 8;

  /** Not 0, which RocksDB takes for padding. */
  private static final byte FILLER = 0x55;

  /** Fills the array from a file, or throws. */
  public interface Reader {
    void read(RandomAccessFile file, long offset, byte[] bytes) throws IOException;
  }

  /** Reads a file that has no bad sectors. */
  public interface CopyReader {
    void read(Path copy) throws IOException;
  }

  public BadSectors(Path replicaFolder) {
    this(
        replicaFolder,
        (file, offset, bytes) -> {
          file.seek(offset);
          file.readFully(bytes);
        });
  }

  /** Reads all files of a closed replica, and returns those that it has replaced. */
  List<Path> replaceFiles() throws IOException {
    Path copy = replicaFolder.resolve("readable.next");
    Files.deleteIfExists(copy);
    List<Path> files;
    try (Stream<Path> all =
        Files.find(replicaFolder, Integer.MAX_VALUE, (_, it) -> !it.isDirectory())) {
      files = all.sorted().toList();
    }
    List<Path> replaced = new ArrayList<>();
    for (Path path : files) {
      try (var file = new RandomAccessFile(path.toFile(), "r")) {
        if (!isReadable(file) && copyIfBad(file, copy)) {
          keepOriginal(path);
          Folders.rename(copy, path);
          replaced.add(path);
        }
      } finally {
        Files.deleteIfExists(copy);
      }
    }
    return replaced;
  }

  /**
   * For a file that the replica shares with others, and so must not replace: shows the caller a
   * copy of it. Returns false if none of its sectors counts as bad.
   */
  public boolean tryToReadAround(Path path, CopyReader reader) throws IOException {
    Path copy = replicaFolder.resolve("readable.next");
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      if (!copyIfBad(file, copy)) {
        return false;
      }
      keepOriginal(path);
      reader.read(copy);
      return true;
    } finally {
      Files.deleteIfExists(copy);
    }
  }

  private boolean isReadable(RandomAccessFile file) throws IOException {
    for (long offset = 0; offset < file.length(); offset += BLOCK_BYTES) {
      if (!tryToRead(file, offset, arrayFor(file, offset, BLOCK_BYTES), 1)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether it has left sectors out, all of which still fail afterwards. */
  private boolean copyIfBad(RandomAccessFile file, Path copy) throws IOException {
    List<Long> badOffsets = new ArrayList<>();
    try (OutputStream out = Files.newOutputStream(copy)) {
      for (long offset = 0; offset < file.length(); offset += BLOCK_BYTES) {
        byte[] block = arrayFor(file, offset, BLOCK_BYTES);
        if (!tryToRead(file, offset, block, 1)) {
          badOffsets.addAll(readBySector(file, offset, block));
        }
        out.write(block);
      }
    }
    Folders.sync(copy);
    for (long offset : badOffsets) {
      if (tryToRead(file, offset, arrayFor(file, offset, SECTOR_BYTES), TRIES)) {
        return false;
      }
    }
    return !badOffsets.isEmpty();
  }

  /** Returns the offsets of the sectors that have failed. */
  private List<Long> readBySector(RandomAccessFile file, long offset, byte[] block)
      throws IOException {
    List<Long> badOffsets = new ArrayList<>();
    for (int at = 0; at < block.length; at += SECTOR_BYTES) {
      byte[] sector = arrayFor(file, offset + at, SECTOR_BYTES);
      if (!tryToRead(file, offset + at, sector, TRIES)) {
        Arrays.fill(sector, FILLER);
        badOffsets.add(offset + at);
      }
      System.arraycopy(sector, 0, block, at, sector.length);
    }
    return badOffsets;
  }

  private static byte[] arrayFor(RandomAccessFile file, long offset, int mostBytes)
      throws IOException {
    return new byte[(int) Math.min(mostBytes, file.length() - offset)];
  }

  private boolean tryToRead(RandomAccessFile file, long offset, byte[] bytes, int tries) {
    try {
      disk.read(file, offset, bytes);
      return true;
    } catch (IOException _) {
      return tries > 1 && tryToRead(file, offset, bytes, tries - 1);
    }
  }

  private void keepOriginal(Path path) throws IOException {
    Path kept = ReplicaFolders.unreadable(replicaFolder);
    Folders.create(kept);
    Files.createLink(kept.resolve(Folders.list(kept).size() + "-" + path.getFileName()), path);
    Folders.sync(kept);
  }
}
