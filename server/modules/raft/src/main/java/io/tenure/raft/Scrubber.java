package io.tenure.raft;

import io.tenure.kv.Folders;
import io.tenure.kv.RocksTable;
import io.tenure.kv.TableScrub;
import io.tenure.raft.log.LogSurvey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rids one replica's files of all that was deleted or replaced before some entry, whether or not
 * the replica is busy. It does so twice within the store's deadline, and soon after a purge.
 *
 * <p>The table's files are rewritten, and ordinary checkpoints are made until the log and the
 * checkpoint begin after that entry. A scrub counts only once the old files are seen to be gone.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long POLL_NANOS = Duration.ofMillis(250).toNanos();

  /** A follower that is behind by more than this has to fetch the whole table. */
  private static final Duration BETWEEN_CHECKPOINTS = Duration.ofMinutes(1);

  private static final Duration BETWEEN_CHECKPOINTS_OF_A_PURGE = Duration.ofSeconds(2);

  /** However many purges there are, a table is being rewritten for them for a tenth of the time. */
  private static final int REST_PER_REWRITE = 9;

  private final Engine engine;
  private final Path folder;
  private final Duration deadline;
  private final AtomicBoolean isAtWork = new AtomicBoolean();

  /** It rises when a peer's checkpoint comes, of which the last scrub says nothing. */
  private volatile int installs;

  /** Null until it has been read. */
  private volatile ScrubMark mark;

  private volatile long restedNanos;

  Scrubber(Engine engine) {
    this.engine = engine;
    this.folder = engine.context.folder();
    this.deadline = engine.context.shared().settings().eraseWithin();
    this.restedNanos = engine.nanoTime();
  }

  ScrubMark mark() {
    return mark == null ? ScrubMark.UNKNOWN : mark;
  }

  /** For the raft loop. A replica that is behind may not have the deletions yet. */
  void tick(boolean isUpToDate) {
    if (engine.proposals.scrubRound >= 0
        && (mark == null || (isUpToDate && isDue()))
        && isAtWork.compareAndSet(false, true)) {
      engine.context.shared().background().execute(this::work);
    }
  }

  private boolean isDue() {
    ScrubMark last = mark();
    boolean wasClockSetBack = last.millis() > System.currentTimeMillis();
    return engine.nanoTime() - restedNanos >= 0
        && (last.isOlderThan(deadline.dividedBy(2)) || wasClockSetBack || isBehindPurges());
  }

  private boolean isBehindPurges() {
    return engine.proposals.scrubRound > mark().round();
  }

  /** To be called before a peer's checkpoint is put in place. It waits for the disk. */
  synchronized void forget() throws IOException {
    installs++;
    mark = null;
    ScrubMark.deleteIn(folder);
  }

  private void work() {
    try {
      if (mark == null) {
        load();
      } else {
        scrub();
      }
    } catch (IOException | RuntimeException e) {
      restedNanos = engine.nanoTime() + Duration.ofSeconds(5).toNanos();
      if (!engine.latch.isBlown()) {
        LOG.warn("Group {}: could not scrub its files: {}", engine.context.group(), e.toString());
      }
    } finally {
      isAtWork.set(false);
    }
  }

  /** Files that have come from a peer or an earlier release are due soon, but not all at once. */
  private synchronized void load() throws IOException {
    Optional<ScrubMark> saved = ScrubMark.in(folder);
    long soonMillis =
        ThreadLocalRandom.current().nextLong(deadline.toMillis() / 32, deadline.toMillis() / 16);
    long millis = System.currentTimeMillis() - deadline.toMillis() / 2 + soonMillis;
    mark = saved.orElse(new ScrubMark(0, millis));
    if (saved.isEmpty() && !engine.latch.isBlown()) {
      mark.saveIn(folder);
    }
  }

  private void scrub() throws IOException {
    var attempt = new Attempt();
    if (attempt.rewriteTable() && attempt.cutLog()) {
      synchronized (this) {
        if (attempt.isValid()) {
          attempt.result.saveIn(folder);
          mark = attempt.result;
        }
      }
    }
  }

  private interface Condition {
    boolean holds() throws IOException;
  }

  /** Each step returns false if the replica has stopped, or has been given another table. */
  private final class Attempt {
    private final int installsAtStart = installs;
    private final RocksTable table = engine.applier.table();
    final ScrubMark result = new ScrubMark(engine.proposals.scrubRound, System.currentTimeMillis());

    /** It is read after the round, and so covers the entry that gave that. */
    private final long lastIndex = table.appliedIndex();

    private final long nodeFiles = engine.context.shared().log().retireFiles();

    boolean isValid() {
      return !engine.latch.isBlown()
          && installs == installsAtStart
          && table.equals(engine.applier.table());
    }

    boolean rewriteTable() throws IOException {
      engine.endLogFileSoon();
      TableScrub scrub = table.beginScrub();
      boolean isDone = await(scrub::tryToFinish);
      long restNanos = Math.min(REST_PER_REWRITE * scrub.rewritingNanos(), deadline.toNanos() / 8);
      restedNanos = engine.nanoTime() + restNanos;
      return isDone;
    }

    /** One checkpoint may have been under way, so only the second has the new files for certain. */
    boolean cutLog() throws IOException {
      for (int made = 0; made < 2 || !isLogCut(); made++) {
        long lastNanos = engine.nanoTime();
        boolean isFirst = made == 0;
        long before = newestCheckpoint();
        engine.endLogFileSoon();
        if (!await(() -> isFirst || engine.nanoTime() - lastNanos >= pauseNanos())
            || !await(() -> newestCheckpoint() > before || askForCheckpoint())) {
          return false;
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
      engine.execute(this::dropDownloadsIfLeading);
      return await(this::areOtherCopiesGone);
    }

    private void dropDownloadsIfLeading() {
      if (engine.raft.leads()) {
        engine.transfers.followsTheLog();
      }
    }

    private boolean askForCheckpoint() {
      var _ = engine.checkpointer.tryToBringForward();
      return false;
    }

    private long pauseNanos() {
      Duration pause = isBehindPurges() ? BETWEEN_CHECKPOINTS_OF_A_PURGE : BETWEEN_CHECKPOINTS;
      return Math.min(pause.toNanos(), deadline.toNanos() / 32);
    }

    private long newestCheckpoint() {
      return engine.checkpointer.folder.newest().index();
    }

    private boolean isLogCut() throws IOException {
      return LogSurvey.firstIndexIn(folder.resolve("log")) > lastIndex;
    }

    /** An older checkpoint stays for as long as a peer is fetching it. */
    private boolean areOtherCopiesGone() throws IOException {
      return engine.context.shared().log().areGoneThrough(nodeFiles)
          && Folders.list(folder.resolve("checkpoints")).size() == 1
          && Files.notExists(folder.resolve("incoming"));
    }

    private boolean await(Condition condition) throws IOException {
      while (isValid() && !condition.holds()) {
        LockSupport.parkNanos(POLL_NANOS);
      }
      return isValid();
    }
  }
}
