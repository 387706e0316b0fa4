package io.tenure.raft.log;

import static io.tenure.raft.log.BlockWriter.BLOCK_BYTES;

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
   * @param wholeBlocks takes the blocks that the records fill. It is either the file, or a way to
   *     the file that bypasses the system's cache.
   * @param eachSize is told the size of each record, perhaps before that is written
   */
  static void write(
      FileChannel file,
      FileChannel wholeBlocks,
      long offset,
      List<Entry> entries,
      IntConsumer eachSize)
      throws IOException {
    ByteBuffer buffer = BUFFERS.take();
    try {
      var encoder = new RecordEncoder();
      long at = offset;
      // The buffer's blocks are the file's.
      buffer.position((int) (at % BLOCK_BYTES));
      for (Entry entry : entries) {
        eachSize.accept(encoder.prepare(entry));
        while (!encoder.putRest(buffer)) {
          at = empty(buffer, file, wholeBlocks, at);
        }
      }
      empty(buffer, file, wholeBlocks, at);
    } finally {
      BUFFERS.giveBack(buffer);
    }
  }

  /** Returns the offset at which its bytes end. */
  private static long empty(ByteBuffer buffer, FileChannel file, FileChannel wholeBlocks, long at)
      throws IOException {
    int start = (int) (at % BLOCK_BYTES);
    int end = buffer.position();
    int blocksStart = wholeBlocks.equals(file) ? end : Math.min(BlockWriter.endOfBlock(start), end);
    int blocksEnd = Math.max(blocksStart, end & -BLOCK_BYTES);
    writePart(file, buffer.limit(blocksStart).position(start), at - start);
    writePart(wholeBlocks, buffer.limit(blocksEnd), at - start);
    writePart(file, buffer.limit(end), at - start);
    buffer.clear();
    return at - start + end;
  }

  /** Empties a buffer that has been filled. */
  static void writeOut(FileChannel file, ByteBuffer buffer, long offset) throws IOException {
    writePart(file, buffer.flip(), offset);
    buffer.clear();
  }

  /** The offset is that of the buffer's first byte, and not of its position. */
  private static void writePart(FileChannel file, ByteBuffer buffer, long offset)
      throws IOException {
    while (buffer.hasRemaining()) {
      file.write(buffer, offset + buffer.position());
    }
  }
}
