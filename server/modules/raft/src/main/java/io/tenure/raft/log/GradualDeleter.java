package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the space of deleted files back a little at a time. A disk that is told to free much at
 * once keeps every sync waiting meanwhile, those of other groups too. So a file is held open while
 * it loses its name, and then cut down. Whatever fails here, the space is still freed.
 */
public final class GradualDeleter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GradualDeleter.class);
  private static final long STEP_BYTES = 2 << 20;
  private static final long REST_NANOS = Duration.ofMillis(8).toNanos();

  private final Map<Path, FileChannel> held = new HashMap<>();

  /**
   * Call this before the file is deleted. One that has a second name is left alone, and the caller
   * must see to it that none is given later.
   */
  public synchronized void hold(Path file) {
    try {
      if (Files.size(file) > STEP_BYTES && Files.getAttribute(file, "unix:nlink").equals(1)) {
        held.put(file, FileChannel.open(file, WRITE));
      }
    } catch (IOException e) {
      LOG.debug("Could not hold {}", file, e);
    }
  }

  /** Cuts down those files that have been deleted by now, which takes a while. */
  public synchronized void shred() {
    held.forEach(
        (file, channel) -> {
          try {
            for (long bytes = Files.notExists(file) ? channel.size() : 0; bytes > 0; ) {
              // A cut within a block would have that block read and written.
              bytes = (bytes - 1) & -STEP_BYTES;
              channel.truncate(bytes);
              LockSupport.parkNanos(REST_NANOS);
            }
          } catch (IOException e) {
            LOG.debug("Could not shred {}", file, e);
          }
        });
  }

  @Override
  public synchronized void close() {
    for (FileChannel channel : held.values()) {
      try {
        channel.close();
      } catch (IOException e) {
        LOG.debug("Could not close a deleted file", e);
      }
    }
  }
}
