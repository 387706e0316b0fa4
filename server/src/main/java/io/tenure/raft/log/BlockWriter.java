package io.tenure.raft.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.tenure.raft.core.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.zip.CRC32C;

/**
 * Writes records over whole blocks of a file, and syncs them. Where the system allows, that is one
 * call which bypasses its cache. One thread at a time may use it.
 */
final class BlockWriter implements Closeable {
  /** What a disk or a cache may write as a whole, and so may destroy as the power fails. */
  static final int BLOCK_BYTES = 4096;

  static final int BUFFER_BYTES = 1 << 20;

  private static final byte[] ZEROS = new byte[BLOCK_BYTES];
  private static final Queue<ByteBuffer> IDLE_BUFFERS = new ArrayBlockingQueue<>(32);
  private static final Optional<OpenOption> DIRECT = directOption();

  private final FileChannel file;
  private final boolean syncsAsItWrites;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer buffer;
  private long bufferOffset;

  private BlockWriter(FileChannel file, boolean syncsAsItWrites) {
    this.file = file;
    this.syncsAsItWrites = syncsAsItWrites;
  }

  /**
   * @param isDirect whether to try to bypass the cache
   * @param isLong whether a write may be longer than the buffer. It is then synced only at its end.
   */
  static BlockWriter open(Path path, boolean isDirect, boolean isLong) throws IOException {
    if (isDirect) {
      try {
        return isLong
            ? new BlockWriter(FileChannel.open(path, WRITE, DIRECT.orElseThrow()), false)
            : new BlockWriter(FileChannel.open(path, WRITE, DIRECT.orElseThrow(), DSYNC), true);
      } catch (IOException | UnsupportedOperationException _) {
        // The file system refuses. Any other trouble shows again below.
      }
    }
    return new BlockWriter(FileChannel.open(path, WRITE), false);
  }

  /** Whether direct writes to this file work. */
  static boolean canBeDirect(Path path) {
    try (BlockWriter writer = open(path, DIRECT.isPresent(), false)) {
      return writer.syncsAsItWrites && BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  /**
   * Only Linux promises that a write with {@code O_DSYNC} has left the disk's own cache. The option
   * is looked up, since the compiler warns of any use of its class.
   */
  private static Optional<OpenOption> directOption() {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return Optional.of((OpenOption) options.getField("DIRECT").get(null))
          .filter(_ -> System.getProperty("os.name").equals("Linux"));
    } catch (ReflectiveOperationException _) {
      return Optional.empty();
    }
  }

  static int endOfBlock(int offset) {
    return (offset + BLOCK_BYTES - 1) & -BLOCK_BYTES;
  }

  /** Puts the records at the first offset and zeros up to the second, and returns once synced. */
  void write(List<Entry> entries, long generation, int startOffset, int endOffset)
      throws IOException {
    buffer = takeBuffer();
    bufferOffset = startOffset;
    try {
      for (Entry entry : entries) {
        put(entry, generation);
      }
      while (bufferOffset + buffer.position() < endOffset) {
        makeRoom(1);
        long missingBytes = endOffset - bufferOffset - buffer.position();
        buffer.put(
            ZEROS, 0, Math.clamp(missingBytes, 0, Math.min(BLOCK_BYTES, buffer.remaining())));
      }
      writeOut(buffer.position());
      if (!syncsAsItWrites) {
        file.force(false);
      }
    } catch (IOException e) {
      cutBack(startOffset);
      throw e;
    } finally {
      IDLE_BUFFERS.offer(buffer.clear());
      buffer = null;
    }
  }

  private static ByteBuffer takeBuffer() {
    ByteBuffer idle = IDLE_BUFFERS.poll();
    return idle != null
        ? idle
        : ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES)
            .alignedSlice(BLOCK_BYTES)
            .order(LITTLE_ENDIAN);
  }

  private void put(Entry entry, long generation) throws IOException {
    if (generation == Generation.OLD_FORM) {
      put(ByteString.copyFrom(LogRecord.encode(entry, generation)));
      return;
    }
    checksum.reset();
    makeRoom(LogRecord.HEADER_BYTES);
    LogRecord.putHeader(buffer, entry, generation);
    addToChecksum(LogRecord.HEADER_BYTES);
    put(entry.data());
    makeRoom(Integer.BYTES);
    buffer.putInt((int) checksum.getValue());
  }

  private void put(ByteString bytes) throws IOException {
    for (int at = 0; at < bytes.size(); ) {
      makeRoom(1);
      int count = Math.min(bytes.size() - at, buffer.remaining());
      bytes.substring(at, at + count).copyTo(buffer);
      addToChecksum(count);
      at += count;
    }
  }

  private void addToChecksum(int lastBytes) {
    int end = buffer.position();
    checksum.update(buffer.limit(end).position(end - lastBytes));
    buffer.limit(buffer.capacity());
  }

  private void makeRoom(int bytes) throws IOException {
    if (buffer.remaining() < bytes) {
      writeOut(buffer.position() & -BLOCK_BYTES);
    }
  }

  /** Keeps what follows these bytes in the buffer. */
  private void writeOut(int bytes) throws IOException {
    int end = buffer.position();
    buffer.position(0).limit(bytes);
    while (buffer.hasRemaining()) {
      file.write(buffer, bufferOffset + buffer.position());
    }
    bufferOffset += bytes;
    buffer.limit(end).compact();
  }

  /** Otherwise the next start could read from memory what never reached the disk. */
  private void cutBack(int offset) {
    try {
      file.truncate(offset);
    } catch (IOException _) {
      // The next start saves the file again.
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
