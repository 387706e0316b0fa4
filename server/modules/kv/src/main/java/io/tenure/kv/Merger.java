package io.tenure.kv;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes one table's merges as its {@link MergePolicy} wants them, and holds up its writes while
 * those are far behind. Any thread may use it.
 */
final class Merger {
  /** For the logs, and for all else that is written during a merge. */
  static final long SPARE_DISK_BYTES = 64 << 20;

  /** Writes wait while level 0 has so many runs. */
  static final int MOST_RUNS = 2 * MergePolicy.MANY_RUNS;

  /** A core merges this much in about ten seconds. */
  private static final long LARGE_BYTES = 1 << 30;

  private static final long PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  /** The table's place on one of the {@link MergingThreads}. */
  private final class Lane {
    final Asides merges;
    private final boolean isForLarge;
    private final AtomicBoolean isQueued = new AtomicBoolean();

    Lane(Executor thread, boolean isForLarge) {
      this.merges = new Asides(thread);
      this.isForLarge = isForLarge;
    }

    void look() {
      if (isQueued.compareAndSet(false, true)) {
        merges.start(this::mergeIfDue);
      }
    }

    private void mergeIfDue() {
      isQueued.set(false);
      StoredRuns runs = database.runs();
      long[] bytes = runs.bytes();
      // The old files go only at the end, and a merge that filled the disk would stop every
      // replica.
      long roomBytes = folder.toFile().getUsableSpace() - SPARE_DISK_BYTES;
      Optional<MergePolicy.Span> due =
          policy
              .choose(bytes, all -> isForLarge == all >= LARGE_BYTES && all <= roomBytes)
              .or(() -> isForLarge ? Optional.empty() : MergePolicy.chooseToRelieve(bytes));
      if (due.isPresent() && runs.tryToMerge(due.get().from(), due.get().to())) {
        Merger.this.look();
      }
    }
  }

  private final Database database;
  private final Path folder;
  private final Headroom.Account room;

  /** Tables differ a little, or all that have like loads would be due together. */
  private final MergePolicy policy = new MergePolicy(new SplittableRandom().nextDouble(8, 12));

  private final Lane small;
  private final Lane large;
  private volatile boolean isClosing;

  Merger(Database database, Path folder, MergingThreads threads, Headroom headroom) {
    this.room = headroom.open(database, folder);
    this.database = database;
    this.folder = folder;
    this.small = new Lane(threads.forSmall(), /* isForLarge= */ false);
    this.large = new Lane(threads.forLarge(), /* isForLarge= */ true);
  }

  /** To be called whenever the table may have a new run. */
  void look() {
    room.look();
    large.look();
    small.look();
  }

  /** Makes a write, once the table has room for a further run, and the disk for a merge. */
  void pace(Runnable write) {
    while (!isClosing && (database.runsInLevelZero() >= MOST_RUNS || room.mustWritesWait())) {
      throwIfAnyFailed();
      look();
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    write.run();
    look();
  }

  boolean isDiskTight() {
    return room.isDiskTight();
  }

  void throwIfAnyFailed() {
    room.work.throwIfAnyFailed();
    small.merges.throwIfAnyFailed();
    large.merges.throwIfAnyFailed();
  }

  /** The first step of closing. No write waits from now on. */
  void letWritesPass() {
    isClosing = true;
  }

  /** Waits for the merges that are under way, so the database should have cut them short. */
  void stop() {
    room.close();
    small.merges.stop();
    large.merges.stop();
  }
}
