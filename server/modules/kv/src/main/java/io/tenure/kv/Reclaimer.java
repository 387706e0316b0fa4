package io.tenure.kv;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of one table's deleted and replaced rows, by merging all of its files.
 *
 * <p>The {@link Merger} would keep those rows until ten times as much had been written again. A
 * merge rewrites every row that stays. It is therefore made only for a fair share of the table, and
 * the smaller that share is, the longer the rest before it. journal/freeing-the-disk.md has the
 * reasons. Only the node's reclaiming thread uses this.
 */
final class Reclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
  private static final double LEAST_DEAD_SHARE = 0.05;

  /** Replaced rows count only from this share on, or a table of counters would never have rest. */
  private static final double LEAST_REPLACED_SHARE = 0.5;

  /**
   * Rows may have been replaced once the files are so many times as large as at the last survey.
   */
  private static final double GROWTH_PER_SURVEY = 1.5;

  private static final long LEAST_DEAD_BYTES = 4 << 20;
  private static final long LEAST_REST_NANOS = Duration.ofMinutes(3).toNanos();

  /** So surveys of a table that keeps deleting take little of a core, unless they are slow. */
  private static final int REST_PER_SURVEY = 400;

  private static final long LONGEST_SURVEY_REST_NANOS = Duration.ofMinutes(2).toNanos();

  private final RocksTable table;
  private final Database database;
  private final Path folder;

  /** A smaller table is not surveyed for its growth. That costs more than the space is worth. */
  private final long smallBytes;

  private long surveyedDeletions = -1;
  private long surveyedBytes;

  /** A survey weighs only files, so it is repeated once the latest tombstones may be in one. */
  private boolean awaitsFlush;

  private long surveyedNanos;
  private long surveyRestNanos;
  private double deadShare;

  /** These may still need the dead rows, and a merge would then keep them. */
  private Set<Snapshot> olderSnapshots = Set.of();

  private boolean hasFlushed;
  private boolean hasWarnedOfRoom;
  private long mergeEndedNanos;

  /** 0 before the first merge. */
  private long mergeTookNanos;

  private long freedBytes;

  Reclaimer(RocksTable table, Database database, Path folder, long smallBytes) {
    this.smallBytes = smallBytes;
    this.table = table;
    this.database = database;
    this.folder = folder;
  }

  /** Does what is due, which may take minutes. */
  RocksTable.Reclaimed run(long nowNanos, Executor merger) {
    table.limitLag();
    long deletions = database.deletingWrites();
    boolean maySurvey = surveyRestNanos == 0 || nowNanos - surveyedNanos >= surveyRestNanos;
    boolean hasDeleted = deletions != surveyedDeletions;
    long bytes = database.lastingBytes();
    surveyedBytes = awaitsFlush ? surveyedBytes : Math.min(surveyedBytes, bytes);
    boolean hasChanged =
        hasDeleted
            || (awaitsFlush && bytes != surveyedBytes)
            || (bytes > smallBytes && bytes > GROWTH_PER_SURVEY * surveyedBytes);
    if (hasChanged && maySurvey && hasRested(LEAST_REST_NANOS, nowNanos)) {
      awaitsFlush = hasDeleted;
      surveyedDeletions = deletions;
      survey(nowNanos);
    }
    if (isMergeDue(nowNanos) && hasRoom()) {
      merge(nowNanos, merger);
    }
    return new RocksTable.Reclaimed(deletions, freedBytes, table.expiredBytes());
  }

  private void survey(long nowNanos) {
    long startedNanos = System.nanoTime();
    boolean wasWorthwhile = isWorthwhile();
    surveyedBytes = database.lastingBytes();
    DeadShare.Shares dead =
        surveyedBytes < LEAST_DEAD_BYTES ? DeadShare.Shares.NONE : database.deadShares();
    deadShare = dead.deleted() + (dead.replaced() >= LEAST_REPLACED_SHARE ? dead.replaced() : 0);
    if (!wasWorthwhile) {
      // Otherwise it might wait for ever, in a table that always has some snapshot open.
      olderSnapshots = table.openSnapshots();
    }
    hasFlushed = false;
    surveyedNanos = nowNanos;
    surveyRestNanos =
        Math.min(LONGEST_SURVEY_REST_NANOS, REST_PER_SURVEY * (System.nanoTime() - startedNanos));
  }

  private boolean isWorthwhile() {
    return deadShare >= LEAST_DEAD_SHARE && deadShare * database.lastingBytes() >= LEAST_DEAD_BYTES;
  }

  /** A table spends no greater share of its time on merges than each frees of its space. */
  private boolean isMergeDue(long nowNanos) {
    return isWorthwhile()
        && hasRested((long) (mergeTookNanos * (1 / deadShare - 1)), nowNanos)
        && table.openSnapshots().stream().noneMatch(olderSnapshots::contains);
  }

  private boolean hasRested(long restNanos, long nowNanos) {
    return mergeTookNanos == 0 || nowNanos - mergeEndedNanos >= restNanos;
  }

  /**
   * The old files go only at the end, and a merge that filled the disk would stop every replica.
   */
  private boolean hasRoom() {
    double liveBytes = (1 - deadShare) * database.lastingBytes();
    long neededBytes = (long) (1.25 * liveBytes) + Merger.SPARE_DISK_BYTES;
    boolean hasRoom = folder.toFile().getUsableSpace() >= neededBytes;
    if (!hasRoom && !hasWarnedOfRoom) {
      LOG.warn(
          "The space of the deleted rows in {} can be freed only once its disk has {} MiB free",
          folder,
          neededBytes >> 20);
    }
    hasWarnedOfRoom = !hasRoom;
    return hasRoom;
  }

  private void merge(long nowNanos, Executor merger) {
    if (!hasFlushed) {
      table.flush();
      hasFlushed = true;
    }
    long startedNanos = System.nanoTime();
    long beforeBytes = database.lastingBytes();
    if (WriteBehind.await(
        CompletableFuture.supplyAsync(() -> database.runs().tryToMergeAll(), merger))) {
      mergeTookNanos = Math.max(1, System.nanoTime() - startedNanos);
      mergeEndedNanos = nowNanos + mergeTookNanos;
      deadShare = 0;
      long afterBytes = database.lastingBytes();
      freedBytes += Math.max(0, beforeBytes - afterBytes);
      LOG.info(
          "Merged {} to drop its dead rows: from {} MiB to {} MiB, in {} ms",
          folder,
          beforeBytes >> 20,
          afterBytes >> 20,
          Duration.ofNanos(mergeTookNanos).toMillis());
    }
  }
}
