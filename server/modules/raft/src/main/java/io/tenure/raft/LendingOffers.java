package io.tenure.raft;

import java.util.HashSet;
import java.util.Set;

/**
 * The parts of a {@link FormerLog} that one peer has been offered while its own log stayed the
 * same. Each is named by the index of the entry before it.
 *
 * <p>Silence does not show that two logs fail to meet, since an offer may be slow or lost, and its
 * receiver may have paused. Only the peer's refusal of every offer does.
 */
final class LendingOffers {
  private final Set<Long> made = new HashSet<>();
  private final Set<Long> unanswered = new HashSet<>();
  private boolean areAllMade;

  /**
   * @param wasSent false if the former log has nothing to send there
   * @param nextIndex that of the offer which follows if this one fails
   */
  void made(long index, boolean wasSent, long nextIndex) {
    if (made.add(index) && wasSent) {
      unanswered.add(index);
    }
    areAllMade = made.contains(nextIndex);
  }

  void declined(long index) {
    unanswered.remove(index);
  }

  boolean haveAllFailed() {
    return areAllMade && unanswered.isEmpty();
  }
}
