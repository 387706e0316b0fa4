package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Writes whole blocks of a file, and syncs them. Where the system allows, that is one call which
 * bypasses its cache. One thread at a time may use it.
 */
final class BlockWriter implements Closeable {
  /** What a disk or a cache may write as a whole, and so may destroy as the power fails. */
  static final int BLOCK_BYTES = 4096;

  private static final Optional<OpenOption> DIRECT = directOption();

  private final FileChannel file;
  private final boolean syncsAsItWrites;

  private BlockWriter(FileChannel file, boolean syncsAsItWrites) {
    this.file = file;
    this.syncsAsItWrites = syncsAsItWrites;
  }

  /**
   * @param isDirect whether to try to bypass the cache
   */
  static BlockWriter open(Path path, boolean isDirect) throws IOException {
    if (isDirect) {
      try {
        return new BlockWriter(FileChannel.open(path, WRITE, DIRECT.orElseThrow(), DSYNC), true);
      } catch (IOException | UnsupportedOperationException _) {
        // The file system refuses. Any other trouble shows again below.
      }
    }
    return new BlockWriter(FileChannel.open(path, WRITE), false);
  }

  /** For a file that {@link #canBeDirect}. It takes only whole blocks, and does not sync them. */
  static FileChannel openUncached(Path path) throws IOException {
    return FileChannel.open(path, WRITE, DIRECT.orElseThrow());
  }

  /** Whether direct writes to this file work. */
  static boolean canBeDirect(Path path) {
    try (BlockWriter writer = open(path, DIRECT.isPresent())) {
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

  /** Returns once the blocks that the buffer has been filled with are on disk. */
  void write(ByteBuffer blocks, int offset) throws IOException {
    RecordWriter.writeOut(file, blocks, offset);
    if (!syncsAsItWrites) {
      file.force(false);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
