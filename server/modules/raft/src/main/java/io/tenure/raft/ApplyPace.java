package io.tenure.raft;

import io.tenure.loop.Beat;
import io.tenure.loop.Loop;
import java.time.Duration;

/**
 * Decides when a machine is woken for entries that have been committed. Nobody waits for a follower
 * to apply, and much of the cost is in waking up to cold caches. So a follower is woken once a
 * beat, which all groups share, unless much is waiting. Only the raft loop calls this, unless
 * stated.
 */
final class ApplyPace {
  static final Beat BEAT = Beat.atMost(Duration.ofMillis(100).toNanos());
  static final long MOST_WAITING_BYTES = 1 << 20;

  private final Loop raftLoop;
  private final Runnable wake;
  private volatile boolean isFollowing;
  private boolean isTimerSet;
  private long restUntilNanos;

  ApplyPace(Loop raftLoop, Runnable wake) {
    this.raftLoop = raftLoop;
    this.wake = wake;
    this.restUntilNanos = raftLoop.nanoTime();
  }

  /** A replica without a leader may be about to lead, and must then have applied its log. */
  void follows(boolean hasAnotherLeader) {
    isFollowing = hasAnotherLeader;
  }

  /** If so, applying goes ahead of the node's other work. Any thread may ask. */
  boolean isUrgent(long waitingBytes) {
    return !isFollowing || waitingBytes >= MOST_WAITING_BYTES;
  }

  void committed(long waitingBytes) {
    if (isUrgent(waitingBytes)) {
      wake.run();
    } else if (!isTimerSet) {
      long restNanos = restUntilNanos - raftLoop.nanoTime();
      if (restNanos > 0) {
        isTimerSet = true;
        raftLoop.after(restNanos, this::endRest);
      } else {
        endRest();
      }
    }
  }

  private void endRest() {
    isTimerSet = false;
    restUntilNanos = BEAT.firstAfter(raftLoop.nanoTime());
    wake.run();
  }
}
