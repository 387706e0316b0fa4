package io.tenure.raft.snapshot;

import java.time.Duration;

/**
 * Says when a checkpoint is due: after so many bytes of log, but later if a peer is fetching the
 * last one. Each checkpoint truncates the log, so a peer on a slow link would otherwise find the
 * log gone every time it finished. Any thread may use it.
 */
public final class CheckpointSchedule {
  /** What an entry costs in the log beyond its data, roughly. */
  private static final int ENTRY_OVERHEAD_BYTES = 48;

  /** Time for the peer to load the checkpoint and start on the log. */
  private static final long HOLD_AFTER_FETCH_NANOS = Duration.ofSeconds(5).toNanos();

  private final long everyBytes;
  private final long atLatestBytes;
  private long appliedBytes;
  private long heldUntilNanos;
  private boolean underWay;

  public CheckpointSchedule(long everyBytes, long nowNanos) {
    this.everyBytes = everyBytes;
    // A peer that never finishes must not fill this disk.
    this.atLatestBytes = Math.max(8 * everyBytes, 64 << 20);
    this.heldUntilNanos = nowNanos;
  }

  /**
   * Brings the first checkpoint forward. Replicas that apply the same entries would otherwise flush
   * and compact at the same moments for ever, and so would groups that are equally busy.
   */
  public synchronized void stagger(int group, int rank) {
    appliedBytes += everyBytes * (3 * Math.floorMod(rank, 3) + group % 3) / 9;
  }

  public synchronized void applied(int entryBytes) {
    appliedBytes += entryBytes + ENTRY_OVERHEAD_BYTES;
  }

  synchronized void peerIsFetching(long nowNanos) {
    heldUntilNanos = nowNanos + HOLD_AFTER_FETCH_NANOS;
  }

  /** Whether to ask for a checkpoint now. If so, {@link #ended} must follow. */
  public synchronized boolean begin(long nowNanos) {
    boolean held = nowNanos - heldUntilNanos < 0;
    boolean due = !underWay && appliedBytes >= (held ? atLatestBytes : everyBytes);
    underWay |= due;
    return due;
  }

  public synchronized void ended() {
    underWay = false;
  }

  /** A checkpoint, made or installed, holds all that was applied so far. */
  public synchronized void covered() {
    appliedBytes = 0;
  }
}
