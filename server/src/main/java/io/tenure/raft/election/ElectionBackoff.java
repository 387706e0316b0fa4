package io.tenure.raft.election;

/**
 * How long a candidate waits for votes. A voter must sync its term and its vote before it answers,
 * and on a slow disk that takes longer than the election time-out. So the wait doubles with each
 * election that this replica stands in, until the group has a leader. It does no I/O.
 */
public final class ElectionBackoff {
  /** The longest wait, in election time-outs. */
  public static final int LONGEST = 8;

  private int factor = 1;
  private long stoodInTerm;

  /** The replica is a candidate in this term. It may be told so more than once. */
  public void stands(long term) {
    if (term != stoodInTerm) {
      stoodInTerm = term;
      factor = Math.min(2 * factor, LONGEST);
    }
  }

  public void hasLeader() {
    factor = 1;
  }

  /** The wait in the next election, in election time-outs. */
  public int factor() {
    return factor;
  }
}
