package io.tenure.wire;

/** How a group's Raft term shows that an operator has vouched for it. */
public final class Terms {
  /**
   * A false word from an operator leaves terms that nobody here has heard of. Skipping at least so
   * many keeps them from being used again, so that the two histories can be told apart.
   */
  public static final long SKIPPED_BY_VOUCH = 1_000_000;

  private Terms() {}

  /** A term that elections hardly ever change, but that still shows that skip. */
  public static long rounded(long term) {
    return term - term % (SKIPPED_BY_VOUCH / 4);
  }
}
