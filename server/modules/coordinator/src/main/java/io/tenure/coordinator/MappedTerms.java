package io.tenure.coordinator;

import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Terms;

/** Keeps the term in the map that shows a group's last vouch. */
final class MappedTerms {
  /** The map follows a group's term in such steps, which are ten restarts of a quorum. */
  private static final long STEP_TERMS = 10_000;

  /** A term that is further ahead of the map than this has not risen by restarts. */
  private static final long MOST_RISE_TERMS = 3 * STEP_TERMS;

  private MappedTerms() {}

  /**
   * @param term as the group's leader has reported it, or 0
   */
  static void note(Group.Builder group, long term, int format) {
    long mapped = Math.max(group.getRoundedTerm(), group.getFollowedTerm());
    boolean isFollowed = format >= Formats.SIXTH;
    if (Terms.rounded(term) > mapped && (!isFollowed || term - mapped > MOST_RISE_TERMS)) {
      group.setRoundedTerm(term).clearFollowedTerm();
    } else if (isFollowed && term - mapped >= STEP_TERMS) {
      group.setFollowedTerm(term);
    }
  }
}
