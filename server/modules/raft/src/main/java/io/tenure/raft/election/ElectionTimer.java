package io.tenure.raft.election;

/**
 * Decides when a replica asks for pre-votes and when it stands, so that two seldom stand at once.
 *
 * <p>Random time-outs split the vote whenever two fall within a round trip of each other, which at
 * 150 ms is often. Here replicas take turns by rank, and one that grants a pre-vote holds back.
 * Only speed depends on this, never safety. It does no I/O and reads no clock.
 */
public final class ElectionTimer {
  /** A rank whose turn comes a whole time-out after the first. */
  public static final int LAST_RANK = 10;

  private final long timeoutNanos;
  private final long perRankNanos;
  private final long askEveryNanos;

  /** Enough for the asker's pre-vote to return and its request for a vote to arrive. */
  private final long holdNanos;

  /** An asker that can send but not receive asks for ever, and must not hold others for ever. */
  private final long holdAtMostEveryNanos;

  private final PartialVoterTurns turns;

  private long quietSinceNanos;
  private long askedAtNanos;
  private long heldAtNanos;

  /** Home asks at once. If there is a leader already, the answer is no and nothing is disturbed. */
  public ElectionTimer(long timeoutNanos, boolean isHome, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    this.perRankNanos = timeoutNanos / LAST_RANK;
    this.askEveryNanos = timeoutNanos / 5;
    this.holdNanos = timeoutNanos * 3 / 5;
    this.holdAtMostEveryNanos = 3 * holdNanos;
    this.turns = new PartialVoterTurns(timeoutNanos, nowNanos);
    quietSinceNanos = isHome ? nowNanos - timeoutNanos : nowNanos;
    forgetElection(nowNanos);
  }

  /** It heard from a leader, is one, or has just given a vote. */
  public void contented(long nowNanos) {
    quietSinceNanos = nowNanos;
    forgetElection(nowNanos);
  }

  /**
   * The leader has stepped down, so there is no need to wait out its silence. A quarter of the
   * time-out is left, in which every replica wakes up in time for its turn.
   */
  public void leaderResigned(long nowNanos) {
    quietSinceNanos = nowNanos - Math.max(quietNanos(nowNanos), timeoutNanos * 3 / 4);
  }

  /** It granted a pre-vote. If both had asked, only the one that ranks lower gives way. */
  public void granted(int ownRank, int askerRank, long nowNanos) {
    boolean goesFirst = ownRank < askerRank && nowNanos - askedAtNanos < holdNanos;
    if (!goesFirst && nowNanos - heldAtNanos >= holdAtMostEveryNanos) {
      heldAtNanos = nowNanos;
    }
  }

  /** Instead of {@link #granted}, if both this replica and the asker are partial voters. */
  public void grantedToRival(boolean hasLowerName, long nowNanos) {
    if (turns.givesWay(hasLowerName, nowNanos)) {
      heldAtNanos = nowNanos;
    }
  }

  /** Whether to ask for pre-votes now. If so, it counts as having asked. */
  public boolean takeTurn(int ownRank, long nowNanos) {
    boolean due =
        quietNanos(nowNanos) >= timeoutNanos + ownRank * perRankNanos
            && nowNanos - askedAtNanos >= askEveryNanos
            && !isResting(ownRank, nowNanos)
            && mayStand(nowNanos);
    if (due) {
      askedAtNanos = nowNanos;
      turns.asked(nowNanos);
    }
    return due;
  }

  /**
   * The last rank is that of partial voters, which are in only one of two sets. Two that have
   * missed the end of their change raise each other's terms as they ask, and so depose each leader
   * that calls them. So each rests for a third of the time, which is long enough for an election to
   * overtake them.
   */
  private boolean isResting(int ownRank, long nowNanos) {
    return ownRank == LAST_RANK
        && (quietNanos(nowNanos) / (4 * timeoutNanos) % 3 == 2 || turns.isGivingWay(nowNanos));
  }

  /** Whether a pre-vote granted to this replica still counts. */
  public boolean mayStand(long nowNanos) {
    return isLeaderless(nowNanos) && nowNanos - heldAtNanos >= holdNanos;
  }

  public boolean isLeaderless(long nowNanos) {
    return quietNanos(nowNanos) >= timeoutNanos;
  }

  public long quietNanos(long nowNanos) {
    return nowNanos - quietSinceNanos;
  }

  private void forgetElection(long nowNanos) {
    askedAtNanos = nowNanos - holdAtMostEveryNanos;
    heldAtNanos = askedAtNanos;
  }
}
