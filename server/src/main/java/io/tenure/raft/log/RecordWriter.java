package io.tenure.raft.log;

import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.function.IntConsumer;

/** Writes records into one of a replica's own files, one right behind the other. */
final class RecordWriter {
  private static final BufferPool BUFFERS = new BufferPool(256 << 10, 16);

  private RecordWriter() {}

  /**
   * It does not sync them.
   *
   * @param eachSize is told the size of each record, perhaps before that is written
   */
  static void write(FileChannel file, long offset, List<Entry> entries, IntConsumer eachSize)
      throws IOException {
    ByteBuffer buffer = BUFFERS.take();
    try {
      var encoder = new RecordEncoder();
      long at = offset;
      for (Entry entry : entries) {
        eachSize.accept(encoder.prepare(entry));
        while (!encoder.putRest(buffer)) {
          at += writeOut(file, buffer, at);
        }
      }
      writeOut(file, buffer, at);
    } finally {
      BUFFERS.giveBack(buffer);
    }
  }

  /** Empties a buffer that has been filled, and returns how many bytes it had. */
  static int writeOut(FileChannel file, ByteBuffer buffer, long offset) throws IOException {
    int bytes = buffer.flip().limit();
    while (buffer.hasRemaining()) {
      file.write(buffer, offset + buffer.position());
    }
    buffer.clear();
    return bytes;
  }
}
