package io.tenure.wire;

/** How a group's Raft term shows that an operator has vouched for it. */
public final class Terms {
  /**
   * A false word from an operator leaves terms that nobody here has heard of. Skipping at least so
   * many keeps them from being used again, so that the two histories can be told apart.
   */
  public static final long SKIPPED_BY_VOUCH = 1_000_000;

  /**
   * Terms also rise by a thousand at each restart of a quorum, so they come to be {@link #rounded}
   * to another value without any vouch. From this term on, shards and the map follow that rise, in
   * order to tell it from a skip.
   */
  public static final long FIRST_FOLLOWED = 200_000;

  private Terms() {}

  /** Whether the later of two terms shows the skip that an operator's word causes. */
  public static boolean wasVouchedForBetween(long earlierTerm, long laterTerm) {
    // The skip began at a term that may have been somewhat below the earlier one.
    return laterTerm - earlierTerm > SKIPPED_BY_VOUCH / 2;
  }

  /** A term that elections hardly ever change, but that still shows that skip. */
  public static long rounded(long term) {
    return term - term % (SKIPPED_BY_VOUCH / 4);
  }
}
