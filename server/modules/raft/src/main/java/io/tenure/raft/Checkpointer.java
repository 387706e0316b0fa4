package io.tenure.raft;

import io.tenure.kv.RocksTable;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.log.GradualDeleter;
import io.tenure.raft.snapshot.CheckpointFiles;
import io.tenure.raft.snapshot.CheckpointFolder;
import io.tenure.raft.snapshot.CheckpointSchedule;
import io.tenure.raft.snapshot.LogRetention;
import io.tenure.raft.snapshot.SpareSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gives a replica its next checkpoint, made or fetched, one at a time. Each is safe on disk before
 * Raft hears of it, and so before any of the log goes. Any thread may use this.
 */
public final class Checkpointer implements AutoCloseable {
  private static final int STOP_SECONDS = 10;
  private static final int MEASURE_DISK_EVERY_BYTES = 4 << 20;

  public final CheckpointFolder folder;
  public final LogRetention retention;
  final CheckpointSchedule schedule;
  private final Engine engine;
  private volatile CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);

  /** Only the applier uses it. */
  private long unmeasuredBytes;

  Checkpointer(Engine engine) {
    long checkpointBytes = engine.context.shared().settings().checkpointBytes();
    this.engine = engine;
    this.folder = new CheckpointFolder(engine.context.folder().resolve("checkpoints"));
    this.retention = new LogRetention(checkpointBytes);
    this.schedule = new CheckpointSchedule(checkpointBytes, retention);
  }

  /** Returns the newest on disk. */
  Checkpoint open() throws IOException {
    Checkpoint newest = folder.open();
    if (newest.index() > 0) {
      schedule.covered();
      noteSizeOf(newest);
    }
    return newest;
  }

  /** For the applier, which may wait for the disk. */
  void applied(int entryBytes) {
    schedule.applied(entryBytes);
    unmeasuredBytes += entryBytes;
    if (unmeasuredBytes >= MEASURE_DISK_EVERY_BYTES) {
      unmeasuredBytes = 0;
      retention.noteFreeBytes(
          SpareSpace.bytesForPeers(engine.context.folder(), engine.applier.table()));
    }
  }

  /** To be called from time to time too, since one that was held back needs no further entry. */
  void beginIfDue() {
    if (schedule.begin(engine.nanoTime())) {
      engine.applier.prepareCheckpoint(this::begin);
    }
  }

  boolean tryToBringForward() {
    return schedule.tryToBringForward(() -> engine.lastApplied() > folder.newest().index());
  }

  /** The flush runs while entries are applied, so the files may hold more than they stand for. */
  private void begin(RocksTable table, Checkpoint checkpoint) {
    schedule.covered();
    if (checkpoint.index() <= folder.newest().index()) {
      schedule.ended();
      return;
    }
    var done = new CompletableFuture<Void>();
    saved = done;
    engine.context.shared().background().execute(() -> make(table, checkpoint, done));
  }

  private void make(RocksTable table, Checkpoint checkpoint, CompletableFuture<Void> done) {
    try (var olderFiles = new GradualDeleter()) {
      if (!engine.latch.isBlown()) {
        folder.add(checkpoint, made -> CheckpointFiles.write(table, made, checkpoint), olderFiles);
        noteSizeOf(checkpoint);
        engine.context.checkpoints().incrementAndGet();
        engine.execute(() -> end(checkpoint));
        done.complete(null);
        olderFiles.shred();
      }
    } catch (Throwable thrown) {
      engine.latch.blow(thrown);
    } finally {
      done.complete(null);
    }
  }

  /** If this is true, {@link #install} must follow. */
  public boolean tryToMakeWayForOneFetched() {
    return schedule.tryToSuspend();
  }

  /**
   * Waits for the disk. The table is replaced later.
   *
   * @param then runs on the raft loop, once Raft has the checkpoint
   */
  public void install(Checkpoint checkpoint, CheckpointFolder.Filling filling, Runnable then)
      throws IOException {
    engine.scrubber.forget();
    Path files;
    try (var olderFiles = new GradualDeleter()) {
      files = folder.add(checkpoint, filling, olderFiles);
    }
    noteSizeOf(checkpoint);
    engine.applier.install(
        checkpoint,
        files,
        () -> {
          schedule.covered();
          engine.execute(
              () -> {
                end(checkpoint);
                then.run();
              });
        });
  }

  private void end(Checkpoint checkpoint) {
    engine.raft.checkpointed(checkpoint);
    schedule.ended();
  }

  private void noteSizeOf(Checkpoint checkpoint) throws IOException {
    retention.checkpointed(checkpoint.index(), CheckpointFiles.sizeBytes(folder.of(checkpoint)));
  }

  /** Does the work while no checkpoint can be made. Returns false instead if one is under way. */
  boolean tryBetweenCheckpoints(Runnable work) {
    if (!schedule.tryToSuspend()) {
      return false;
    }
    try {
      work.run();
      return true;
    } finally {
      schedule.ended();
    }
  }

  /** Waits for one that is being made, so that the next start has the files to itself. */
  @Override
  public void close() {
    saved.copy().completeOnTimeout(null, STOP_SECONDS, TimeUnit.SECONDS).join();
  }
}
