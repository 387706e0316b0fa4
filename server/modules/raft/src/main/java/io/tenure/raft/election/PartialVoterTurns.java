package io.tenure.raft.election;

/**
 * Makes two partial voters take turns at being elected. Each is in only one of the two sets of a
 * change of voters.
 *
 * <p>A pre-vote that is granted to a partial voter raises the term. So two that ask at once spoil
 * each other's elections, and holding back for one round trip is not enough. The one with the lower
 * name goes first, and the other is silent for several time-outs. The first may be unable to win,
 * so it gives way in its turn when the other asks again. Only speed depends on this.
 */
final class PartialVoterTurns {
  private static final int TIMEOUTS_PER_TURN = 3;

  private final long timeoutNanos;
  private long askedNanos;
  private long turnBeganNanos;
  private long silentUntilNanos;

  PartialVoterTurns(long timeoutNanos, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    askedNanos = nowNanos - TIMEOUTS_PER_TURN * timeoutNanos;
    turnBeganNanos = askedNanos;
    silentUntilNanos = askedNanos;
  }

  void asked(long nowNanos) {
    if (isATurnAgo(askedNanos, nowNanos)) {
      turnBeganNanos = nowNanos;
    }
    askedNanos = nowNanos;
  }

  /**
   * The rival has asked, with a log that is no lower. Returns whether this one now falls silent.
   */
  boolean givesWay(boolean hasLowerName, long nowNanos) {
    boolean hasHadItsTurn =
        !isATurnAgo(askedNanos, nowNanos) && isATurnAgo(turnBeganNanos, nowNanos);
    boolean goesSecond = !hasLowerName && isATurnAgo(silentUntilNanos, nowNanos);
    if (isGivingWay(nowNanos) || !(hasHadItsTurn || goesSecond)) {
      return false;
    }
    // Two that give way at the same moment must not return together.
    silentUntilNanos = nowNanos + (TIMEOUTS_PER_TURN + (hasLowerName ? 0 : 1)) * timeoutNanos;
    return true;
  }

  boolean isGivingWay(long nowNanos) {
    return nowNanos - silentUntilNanos < 0;
  }

  private boolean isATurnAgo(long nanos, long nowNanos) {
    return nowNanos - nanos >= TIMEOUTS_PER_TURN * timeoutNanos;
  }
}
