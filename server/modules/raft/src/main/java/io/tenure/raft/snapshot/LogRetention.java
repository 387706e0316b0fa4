package io.tenure.raft.snapshot;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Says how much log a leader keeps for followers that are catching up, or silent.
 *
 * <p>Making a checkpoint deletes the log up to the checkpoint before it. So the next one is put off
 * while a follower that makes progress has not yet got past the last one. That also keeps the last
 * one in place while it is being fetched. The log that is kept begins shortly before the follower's
 * position and moves on with it, so a follower whose link is faster than the writes always arrives.
 *
 * <p>No log is kept for others once it is larger than the free space on the disk. A full disk would
 * stop one of the two replicas that are left.
 *
 * <p>It does no I/O and reads no clock, and any thread may use it.
 */
public final class LogRetention {
  /**
   * While a link that is faster than the writes carries a checkpoint, the log grows by less than
   * the checkpoint's size. It grows by as much again while a disk that is faster than the writes
   * checks it. The rest is for pauses. A follower that needs more must not fill this disk.
   */
  private static final int MOST_LOG_PER_CHECKPOINT_BYTE = 4;

  /** A small shard's transfer is ruled by round trips and retries, and not by its size. */
  private static final long ALWAYS_ALLOWED_BYTES = 64 << 20;

  /** This takes about a second, so no log is kept to spare it. */
  private static final long QUICKLY_COPIED_BYTES = 64 << 20;

  private static final int ALWAYS_ALLOWED_INTERVALS = 8;
  private static final long LEAST_PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final class Follower {
    long savedIndex;
    boolean isBehind;
    long behindSinceNanos;
    long progressedNanos;

    void progressed(long nowNanos) {
      if (!isBehind) {
        isBehind = true;
        behindSinceNanos = nowNanos;
      }
      progressedNanos = nowNanos;
    }

    /**
     * A silent follower is waited for as long as it has been at work, since that is what giving up
     * would waste. So one that pauses again and again is in the end waited for, however long its
     * pauses are, and one that dies early costs little.
     */
    boolean isAwaited(long nowNanos) {
      long patienceNanos = Math.max(LEAST_PATIENCE_NANOS, progressedNanos - behindSinceNanos);
      return isBehind && nowNanos - progressedNanos < patienceNanos;
    }
  }

  private final long alwaysAllowedBytes;
  private final Map<String, Follower> followers = new HashMap<>();
  private long checkpointIndex;
  private long checkpointBytes;
  private long earlierAppliedIndex;
  private long leastSavedIndex = Long.MAX_VALUE;
  private long freeBytes = Long.MAX_VALUE;

  /**
   * @param intervalBytes how much log usually lies between two checkpoints
   */
  public LogRetention(long intervalBytes) {
    alwaysAllowedBytes = Math.max(ALWAYS_ALLOWED_INTERVALS * intervalBytes, ALWAYS_ALLOWED_BYTES);
  }

  /** This is now the replica's last checkpoint, whether it was made, fetched or found on disk. */
  public synchronized void checkpointed(long index, long sizeBytes) {
    checkpointIndex = index;
    checkpointBytes = sizeBytes;
  }

  public synchronized void noteFreeBytes(long bytes) {
    freeBytes = bytes;
  }

  /** The peer is fetching or checking a checkpoint. */
  synchronized void fetching(String peer, long nowNanos) {
    Follower follower = followers.computeIfAbsent(peer, _ -> new Follower());
    // It may have lost its disk, and with it all that it had acknowledged.
    follower.savedIndex = 0;
    follower.progressed(nowNanos);
  }

  /**
   * To be called a few times a second.
   *
   * @param acknowledged the last entry that each peer has acknowledged since the last call
   */
  public synchronized void observe(
      Map<String, Long> acknowledged, long appliedIndex, long nowNanos) {
    acknowledged.forEach(
        (peer, index) -> {
          Follower follower = followers.computeIfAbsent(peer, _ -> new Follower());
          follower.savedIndex = index;
          if (index >= earlierAppliedIndex) {
            follower.isBehind = false;
          } else {
            follower.progressed(nowNanos);
          }
        });
    earlierAppliedIndex = appliedIndex;
  }

  /** Takes the last entry that each peer is known to have. A follower has its leader's word. */
  public synchronized void notePeers(Collection<Long> savedIndexes) {
    leastSavedIndex = savedIndexes.stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /**
   * Whether the next checkpoint would cost a silent peer a copy of the table, where the log is far
   * less to send. Its group survives no further loss until it has caught up. See
   * journal/bugs/short-pause-costs-a-whole-table.md.
   */
  synchronized boolean isWorthKeeping(long logBytes) {
    return leastSavedIndex < checkpointIndex
        && checkpointBytes > QUICKLY_COPIED_BYTES
        && logBytes < Math.min(checkpointBytes / 2, freeBytes);
  }

  /** Whether the next checkpoint must wait, given how much log follows the last one. */
  synchronized boolean holdsBack(long logBytes, long nowNanos) {
    return logBytes < Math.max(alwaysAllowedBytes, MOST_LOG_PER_CHECKPOINT_BYTE * checkpointBytes)
        && logBytes < freeBytes
        && followers.values().stream()
            .anyMatch(it -> it.savedIndex <= checkpointIndex && it.isAwaited(nowNanos));
  }
}
