package io.tenure.raft;

import io.tenure.kv.Folders;
import io.tenure.loop.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Whether a node's disk takes writes. An idle replica would find out only at the next election,
 * when its group needs it. So this writes a small file now and then. Once any replica has had
 * trouble, it does so every second until that succeeds. Any thread may use it.
 */
public final class WriteCheck {
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long ROUTINE_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int ROUTINE_BYTES = 4 << 10;

  /** A replica that fails on a full disk frees a little, which must not pass for room. */
  private static final int BYTES = 256 << 10;

  private final Path file;
  private boolean isDoubted;
  private boolean hasWritten;
  private volatile boolean isWriting;
  private volatile boolean hasFailed;
  private volatile long begunNanos;

  WriteCheck(Path folder) {
    this.file = folder.resolve("write-check");
  }

  /** A replica has failed, or its log is stuck. */
  synchronized void doubt() {
    isDoubted = true;
  }

  synchronized void tick(long nowNanos, Executor background) {
    boolean isInTrouble = isDoubted || hasFailed;
    long pauseNanos = isInTrouble ? PAUSE_NANOS : ROUTINE_PAUSE_NANOS;
    if (!isWriting && (!hasWritten || nowNanos - begunNanos >= pauseNanos)) {
      isDoubted = false;
      hasWritten = true;
      begunNanos = nowNanos;
      isWriting = true;
      background.execute(() -> write(isInTrouble ? BYTES : ROUTINE_BYTES));
    }
  }

  /** Whether the last write has failed, or is stuck. */
  boolean cannotSave(long nowNanos) {
    return hasFailed || (isWriting && nowNanos - begunNanos > Stopwatch.STUCK_NANOS);
  }

  private void write(int bytes) {
    try {
      try {
        Folders.sync(Files.write(file, new byte[bytes]));
      } finally {
        Files.deleteIfExists(file);
      }
      hasFailed = false;
    } catch (IOException _) {
      hasFailed = true;
    } finally {
      isWriting = false;
    }
  }
}
