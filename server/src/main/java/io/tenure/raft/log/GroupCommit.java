package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.WRITE;

import io.tenure.kv.DiskException;
import io.tenure.loop.Stopwatch;
import io.tenure.raft.FailureLatch;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Syncs a log's appends. A leader's are kept apart by its {@link Slack}, so that entries share
 * them.
 *
 * <p>On a slow disk an entry would wait for the sync before its own, and so pay up to twice. There
 * a follower's syncs overlap instead: JRaft is told that the entry is saved, and its
 * acknowledgement is held back by {@link #afterAll}.
 *
 * <p>One thread at a time may begin syncs or wait for them.
 */
public final class GroupCommit {
  private static final int MOST_AT_ONCE = 4;

  /** So much is worth a sync of its own, and may have more behind it. */
  private static final int LARGE_WRITE_BYTES = 512 << 10;

  private final FailureLatch latch;
  private final Executor background;
  private final LongSupplier intervalNanos;
  private final BooleanSupplier mayOverlap;
  private final long slowNanos;
  private final Queue<CompletableFuture<Void>> latest = new ArrayDeque<>();
  private volatile CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
  private volatile long begunNanos;
  private volatile long tookNanos;
  private long turnNanos = System.nanoTime();

  /**
   * @param mayOverlap true only while nothing but an acknowledgement says that an entry is saved
   * @param slow how long a sync must take for the next to be worth another thread
   */
  public GroupCommit(
      FailureLatch latch,
      Executor background,
      LongSupplier intervalNanos,
      BooleanSupplier mayOverlap,
      Duration slow) {
    this.latch = latch;
    this.background = background;
    this.intervalNanos = intervalNanos;
    this.mayOverlap = mayOverlap;
    this.slowNanos = slow.toNanos();
  }

  /** Waits until a write of this size is due. */
  void awaitTurn(long bytes) {
    long waitNanos = turnNanos + intervalNanos.getAsLong() - System.nanoTime();
    if (waitNanos > 0 && bytes < LARGE_WRITE_BYTES) {
      LockSupport.parkNanos(waitNanos);
    }
    turnNanos = System.nanoTime();
  }

  /** Syncs what has been written to the file from this offset on, or begins to. */
  void sync(Path path, FileChannel file, long offset) throws IOException {
    if (tookNanos < slowNanos || !mayOverlap.getAsBoolean()) {
      force(file, offset);
      awaitAll();
      return;
    }
    if (latest.size() == MOST_AT_ONCE) {
      latest.remove().join();
    }
    // The kernel reports a failed write once to each open file, so each sync needs its own.
    FileChannel own = FileChannel.open(path, WRITE);
    begunNanos = System.nanoTime();
    all =
        CompletableFuture.allOf(
            all, CompletableFuture.runAsync(() -> forceAndClose(own, offset), background));
    latest.add(all);
  }

  /** Runs this once all that has been written is on disk, or the fuse has blown. */
  public void afterAll(Runnable action) {
    all.thenRun(action);
  }

  /** Returns whether all is well. */
  boolean awaitAll() {
    all.join();
    return !latch.isBlown();
  }

  boolean isStuck() {
    return !all.isDone() && System.nanoTime() - begunNanos > Stopwatch.STUCK_NANOS;
  }

  private void forceAndClose(FileChannel file, long offset) {
    try (file) {
      force(file, offset);
    } catch (IOException e) {
      latch.blow(DiskException.of(e));
    }
  }

  private void force(FileChannel file, long offset) throws IOException {
    long startedNanos = System.nanoTime();
    try {
      file.force(false);
    } catch (IOException e) {
      cutBack(file, offset);
      throw e;
    }
    tookNanos = System.nanoTime() - startedNanos;
  }

  /** Otherwise the next start could read from memory what never reached the disk. */
  private static void cutBack(FileChannel file, long offset) {
    try {
      file.truncate(offset);
    } catch (IOException _) {
      // The next start writes the file again.
    }
  }
}
