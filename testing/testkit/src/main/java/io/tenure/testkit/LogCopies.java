package io.tenure.testkit;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The copies of replicas' recent records in their node's log. A start would mend a damaged record
 * from its copy, so a fault that is meant to last must hit both.
 */
public record LogCopies(Path dataFolder) {
  /** A record begins with the length of the rest, and a checksum. */
  private static final int HEADER_BYTES = 8;

  public Path folder() {
    return dataFolder.resolve("groups").resolve("node-log");
  }

  /** Spoils each copy of the record at this offset of a replica's file, which is still sound. */
  public void spoil(Path file, int offset) throws IOException {
    ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(file));
    for (long at = 0; at <= offset && at + HEADER_BYTES <= records.limit(); ) {
      long header = records.getLong((int) at);
      at += HEADER_BYTES + (header >>> Integer.SIZE);
      if (at > offset) {
        for (Path copies : files()) {
          spoilAll(header, copies);
        }
      }
    }
  }

  private List<Path> files() throws IOException {
    if (Files.notExists(folder())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder())) {
      return files.toList();
    }
  }

  private static void spoilAll(long header, Path copies) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(copies));
    try (var file = new RandomAccessFile(copies.toFile(), "rw")) {
      for (int at = 0; at + HEADER_BYTES <= bytes.limit(); at += Long.BYTES) {
        if (bytes.getLong(at) == header) {
          file.seek(at);
          file.writeLong(header ^ 1);
        }
      }
    }
  }
}
