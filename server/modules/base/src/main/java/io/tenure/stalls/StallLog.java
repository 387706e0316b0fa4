package io.tenure.stalls;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest records, in a file and its predecessor. They are written on a thread of their own,
 * since the disk may be what has stalled, and are dropped if too many are waiting.
 */
final class StallLog implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(StallLog.class);
  private static final int MOST_WAITING = 64;

  private final Path file;
  private final long fullBytes;
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          SECONDS,
          new ArrayBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().name("stall-log").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  StallLog(Path file, long fullBytes) {
    this.file = file;
    this.fullBytes = fullBytes;
  }

  void append(String record) {
    writer.execute(() -> write(record));
  }

  /** Waits for the records that were accepted. */
  @Override
  public void close() {
    writer.close();
  }

  private void write(String record) {
    try {
      if (Files.exists(file) && Files.size(file) >= fullBytes) {
        Files.move(file, file.resolveSibling(file.getFileName() + ".1"), REPLACE_EXISTING);
      }
      Files.writeString(file, record, CREATE, APPEND);
    } catch (IOException e) {
      log.debug("Could not record a stall in {}", file, e);
    }
  }
}
