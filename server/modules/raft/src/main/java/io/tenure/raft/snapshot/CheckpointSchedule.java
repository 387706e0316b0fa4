package io.tenure.raft.snapshot;

import java.util.function.BooleanSupplier;

/**
 * Says when a checkpoint is due: after so many bytes or entries of log, or early to free space,
 * unless {@link LogRetention} holds it back for a follower. Any thread may use it.
 */
public final class CheckpointSchedule {
  /** What an entry costs in the log beyond its data, roughly. */
  private static final int ENTRY_OVERHEAD_BYTES = 48;

  /**
   * A start reads every entry since the last checkpoint, even those that the table has. Small ones
   * take nearly as long as large ones, and an idle shard would gather two million renewals.
   */
  private static final int MOST_ENTRIES = 50_000;

  private final long everyBytes;
  private final LogRetention retention;
  private long appliedBytes;
  private long appliedEntries;
  private boolean underWay;
  private boolean isWantedEarly;

  public CheckpointSchedule(long everyBytes, LogRetention retention) {
    this.everyBytes = everyBytes;
    this.retention = retention;
  }

  /**
   * Brings the first checkpoint forward. Replicas that apply the same entries would otherwise flush
   * and compact at the same moments for ever, and so would groups that are equally busy.
   */
  public synchronized void stagger(int group, int rank) {
    long ninths = 3L * Math.floorMod(rank, 3) + group % 3;
    appliedBytes += everyBytes * ninths / 9;
    appliedEntries += MOST_ENTRIES * ninths / 9;
  }

  public synchronized void applied(int entryBytes) {
    appliedBytes += entryBytes + ENTRY_OVERHEAD_BYTES;
    appliedEntries++;
  }

  /**
   * Makes a checkpoint due, and returns whether it did. There must be an entry since the last one.
   */
  public synchronized boolean tryToBringForward(BooleanSupplier hasNewEntries) {
    isWantedEarly = !underWay && hasNewEntries.getAsBoolean();
    return isWantedEarly;
  }

  /** Whether to ask for a checkpoint now. If so, {@link #ended} must follow. */
  public synchronized boolean begin(long nowNanos) {
    boolean isLong = appliedBytes >= everyBytes && !retention.isWorthKeeping(appliedBytes);
    boolean due =
        !underWay
            && (isWantedEarly || isLong || appliedEntries >= MOST_ENTRIES)
            && !retention.holdsBack(appliedBytes, nowNanos);
    underWay |= due;
    isWantedEarly &= !due;
    return due;
  }

  /** Keeps checkpoints from beginning, unless one has. If true, {@link #ended} must follow. */
  public synchronized boolean tryToSuspend() {
    boolean wasIdle = !underWay;
    underWay = true;
    return wasIdle;
  }

  public synchronized void ended() {
    underWay = false;
  }

  /** A checkpoint, made or installed, holds all that was applied so far. */
  public synchronized void covered() {
    appliedBytes = 0;
    appliedEntries = 0;
    isWantedEarly = false;
  }
}
