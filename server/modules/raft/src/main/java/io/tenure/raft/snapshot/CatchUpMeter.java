package io.tenure.raft.snapshot;

import io.tenure.raft.CatchUp;
import io.tenure.raft.CatchUp.Stage;
import java.time.Duration;
import java.util.Optional;

/**
 * Tells whether a follower is behind, and whether it is getting anywhere. It does no I/O and reads
 * no clock.
 */
final class CatchUpMeter {
  /** A follower is behind if it has not applied what it knew to be committed so long ago. */
  private static final long ALLOWED_LAG_NANOS = Duration.ofSeconds(2).toNanos();

  /** RocksDB reports no progress as it checks. It is taken to be stuck if it is this slow. */
  private static final long SLOWEST_CHECK_BYTES_PER_SECOND = 1 << 20;

  private long committedIndex;
  private long goalIndex;
  private long goalSetNanos;
  private CatchUp current;
  private long behindSinceNanos;
  private long progressedNanos;

  Optional<CatchUp> catchUp() {
    return Optional.ofNullable(current);
  }

  void heardOfCommit(long index) {
    committedIndex = Math.max(committedIndex, index);
  }

  void observeFetching(long fetchedBytes, long totalBytes, long nowNanos) {
    observe(Stage.FETCHING_CHECKPOINT, fetchedBytes, totalBytes, Duration.ZERO, nowNanos);
  }

  void observeChecking(long totalBytes, long nowNanos) {
    Duration allowed = Duration.ofSeconds(totalBytes / SLOWEST_CHECK_BYTES_PER_SECOND);
    observe(Stage.CHECKING_CHECKPOINT, totalBytes, totalBytes, allowed, nowNanos);
  }

  void observeLog(long appliedIndex, long nowNanos) {
    boolean isGoalOld = nowNanos - goalSetNanos > ALLOWED_LAG_NANOS;
    boolean isGoalReached = appliedIndex >= goalIndex;
    if (appliedIndex >= committedIndex || (isGoalReached && !isGoalOld)) {
      current = null;
    } else if (current != null || (!isGoalReached && isGoalOld)) {
      observe(Stage.APPLYING_LOG, appliedIndex, committedIndex, Duration.ZERO, nowNanos);
    }
    if (isGoalReached) {
      goalIndex = committedIndex;
      goalSetNanos = nowNanos;
    }
  }

  private void observe(Stage stage, long done, long total, Duration allowed, long nowNanos) {
    if (current == null) {
      behindSinceNanos = nowNanos;
    }
    if (current == null || current.stage() != stage || done > current.done()) {
      progressedNanos = nowNanos;
    }
    long idleNanos = Math.max(0, nowNanos - progressedNanos - allowed.toNanos());
    current =
        new CatchUp(
            stage,
            done,
            total,
            Duration.ofNanos(nowNanos - behindSinceNanos),
            Duration.ofNanos(idleNanos));
  }
}
