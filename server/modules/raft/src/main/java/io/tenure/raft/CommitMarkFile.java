package io.tenure.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tenure.raft.election.CommittedEntries.Mark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Notes about once a second how much of a replica's log is committed, which Raft forgets at a
 * restart. The file is never synced, and may be old, torn or missing: the replica then knows less,
 * and nothing else depends on it. Only the raft loop calls this.
 */
final class CommitMarkFile {
  private static final long SAVE_EVERY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int CONTENT_BYTES = 2 * Long.BYTES;

  private final Path file;
  private final Executor background;
  private final AtomicBoolean isSaving = new AtomicBoolean();
  private long savedIndex;
  private long savedNanos;

  CommitMarkFile(Path replicaFolder, Executor background, long nowNanos) {
    this.file = replicaFolder.resolve("meta").resolve("committed");
    this.background = background;
    this.savedNanos = nowNanos;
  }

  /**
   * The saved mark, unless the log has other entries in place of the marked ones. It gets those if
   * damage has cut it short, and an operator has let the group go on without what was cut off.
   */
  Mark loadFor(long lastIndex, LongUnaryOperator termAt) {
    Mark mark = load();
    long index = mark.within(lastIndex).index();
    if (mark.rulesOut(index, termAt.applyAsLong(index))) {
      savedIndex = 0;
      return Mark.NONE;
    }
    return mark;
  }

  /** How much a replica that is not running had noted as committed. */
  static long indexIn(Path replicaFolder) {
    return new CommitMarkFile(replicaFolder, Runnable::run, 0).load().index();
  }

  Mark load() {
    try {
      byte[] bytes = Files.readAllBytes(file);
      if (bytes.length == CONTENT_BYTES + Integer.BYTES) {
        ByteBuffer fields = ByteBuffer.wrap(bytes);
        var mark = new Mark(fields.getLong(), fields.getLong());
        if (fields.getInt() == checksum(bytes)) {
          savedIndex = mark.index();
          return mark;
        }
      }
    } catch (IOException _) {
      // It has not been written yet.
    }
    return Mark.NONE;
  }

  /** If the mark is saved, the same thread then runs the work that this thread supplies. */
  void saveIfDue(Mark mark, long nowNanos, Supplier<Runnable> alongWithIt) {
    if (mark.index() > savedIndex
        && nowNanos - savedNanos >= SAVE_EVERY_NANOS
        && !isSaving.getAndSet(true)) {
      savedIndex = mark.index();
      savedNanos = nowNanos;
      Runnable work = alongWithIt.get();
      background.execute(() -> save(mark, work));
    }
  }

  private void save(Mark mark, Runnable alongWithIt) {
    ByteBuffer fields = ByteBuffer.allocate(CONTENT_BYTES + Integer.BYTES);
    fields.putLong(mark.index()).putLong(mark.highestTerm()).putInt(checksum(fields.array()));
    try {
      // In place, since some file systems flush a file that is truncated or renamed.
      Files.write(file, fields.array(), CREATE, WRITE);
      alongWithIt.run();
    } catch (IOException _) {
      // The log's next write will show what is wrong with the disk.
    } finally {
      isSaving.set(false);
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, CONTENT_BYTES);
    return (int) crc.getValue();
  }
}
