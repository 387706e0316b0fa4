package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files of logs that may hold bytes which a failed sync has left only in memory. Linux marks
 * such pages clean, so a later sync succeeds without writing them. They have to be written again.
 *
 * <p>Like those pages, this list outlasts a replica's restarts. Any thread may use it.
 */
final class FailedSyncs {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final Set<Path> FILES = ConcurrentHashMap.newKeySet();

  private FailedSyncs() {}

  static void note(Path path) {
    FILES.add(path);
  }

  /** Once this returns, whatever can be read from the file is on the disk, or will be synced. */
  static void writeAgainIfNoted(Path path) throws IOException {
    if (!FILES.contains(path)) {
      return;
    }
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      ByteBuffer bytes = ByteBuffer.allocate(BUFFER_BYTES);
      for (long start = 0; file.read(bytes.clear(), start) > 0; start += bytes.limit()) {
        bytes.flip();
        while (bytes.hasRemaining()) {
          file.write(bytes, start + bytes.position());
        }
      }
      file.force(false);
    }
    FILES.remove(path);
  }
}
