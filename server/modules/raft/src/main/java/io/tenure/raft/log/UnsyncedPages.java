package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Bytes that a failed sync has left only in memory. Linux marks such pages clean, so a later sync
 * succeeds without writing them. They outlast the process, and nothing shows which they are.
 */
final class UnsyncedPages {
  private static final int BUFFER_BYTES = 1 << 16;

  private UnsyncedPages() {}

  /** Once this returns, the next sync covers whatever can be read from the file. */
  static void writeAgain(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      ByteBuffer bytes = ByteBuffer.allocate(BUFFER_BYTES);
      for (long start = 0; file.read(bytes.clear(), start) > 0; start += bytes.limit()) {
        bytes.flip();
        while (bytes.hasRemaining()) {
          file.write(bytes, start + bytes.position());
        }
      }
    }
  }
}
