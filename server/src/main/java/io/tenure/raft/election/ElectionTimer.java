package io.tenure.raft.election;

import java.time.Duration;

/**
 * Decides when a replica asks for pre-votes and when it stands, so that two seldom stand at once.
 *
 * <p>Random time-outs split the vote whenever two fall within a round trip of each other, which at
 * 150 ms is often. Here replicas take turns by rank, and one that grants a pre-vote holds back.
 * Only speed depends on this, never safety. It does no I/O and reads no clock.
 */
public final class ElectionTimer {
  public static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(1);
  private static final long TIMEOUT_NANOS = ELECTION_TIMEOUT.toNanos();
  private static final long PER_RANK_NANOS = Duration.ofMillis(100).toNanos();

  /** A rank whose turn comes a whole time-out after the first. */
  public static final int LAST_RANK = (int) (TIMEOUT_NANOS / PER_RANK_NANOS);

  private static final long ASK_EVERY_NANOS = Duration.ofMillis(200).toNanos();

  /** Enough for the asker's pre-vote to return and its request for a vote to arrive. */
  private static final long HOLD_NANOS = Duration.ofMillis(600).toNanos();

  /** An asker that can send but not receive asks for ever, and must not hold others for ever. */
  private static final long HOLD_AT_MOST_EVERY_NANOS = 3 * HOLD_NANOS;

  private long quietSinceNanos;
  private long askedAtNanos;
  private long heldAtNanos;

  /** Home asks at once. If there is a leader already, the answer is no and nothing is disturbed. */
  public ElectionTimer(boolean isHome, long nowNanos) {
    quietSinceNanos = isHome ? nowNanos - TIMEOUT_NANOS : nowNanos;
    forgetElection(nowNanos);
  }

  /** It heard from a leader, is one, or has just given a vote. */
  public void contented(long nowNanos) {
    quietSinceNanos = nowNanos;
    forgetElection(nowNanos);
  }

  /** It granted a pre-vote. If both had asked, only the one that ranks lower gives way. */
  public void granted(int ownRank, int askerRank, long nowNanos) {
    boolean goesFirst = ownRank < askerRank && nowNanos - askedAtNanos < HOLD_NANOS;
    if (!goesFirst && nowNanos - heldAtNanos >= HOLD_AT_MOST_EVERY_NANOS) {
      heldAtNanos = nowNanos;
    }
  }

  /** Whether to ask for pre-votes now. If so, it counts as having asked. */
  public boolean takeTurn(int ownRank, long nowNanos) {
    boolean due =
        quietNanos(nowNanos) >= TIMEOUT_NANOS + ownRank * PER_RANK_NANOS
            && nowNanos - askedAtNanos >= ASK_EVERY_NANOS
            && mayStand(nowNanos);
    if (due) {
      askedAtNanos = nowNanos;
    }
    return due;
  }

  /** Whether a pre-vote granted to this replica still counts. */
  public boolean mayStand(long nowNanos) {
    return isLeaderless(nowNanos) && nowNanos - heldAtNanos >= HOLD_NANOS;
  }

  public boolean isLeaderless(long nowNanos) {
    return quietNanos(nowNanos) >= TIMEOUT_NANOS;
  }

  public long quietNanos(long nowNanos) {
    return nowNanos - quietSinceNanos;
  }

  private void forgetElection(long nowNanos) {
    askedAtNanos = nowNanos - HOLD_AT_MOST_EVERY_NANOS;
    heldAtNanos = askedAtNanos;
  }
}
