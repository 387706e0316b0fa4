package io.tenure.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.List;

/** The group's replicated log. */
@FunctionalInterface
public interface Log {
  /**
   * Asks for an entry to be appended, without waiting for it. Entries that commit do so in the
   * order proposed, but any may be dropped without a word: whoever needs one asks again.
   */
  void propose(ByteString entry);

  /** The same, for an entry that is encoded straight into the array that the log then keeps. */
  default void propose(MessageLite entry) {
    propose(entry.toByteString());
  }

  /**
   * From now on an entry may wait for a small part of a commit's time, if it can then share the
   * packets and syncs of another group's.
   */
  default void letEntriesWaitForCompany() {}

  /**
   * A time, by the machine's loop, at which this replica already had every entry that it has
   * applied or is applying. The present always qualifies. Leases rest on this never being too
   * early.
   */
  default long lastArrivalNanos(long nowNanos) {
    return nowNanos;
  }

  /**
   * The table holds users' data, so the replica is to be <em>scrubbed</em> now and then: its files
   * are rewritten without what has been deleted or replaced. It is scrubbed soon if this number is
   * higher than at its last scrub.
   */
  default void keepScrubbed(long round) {}

  /**
   * Names the member that should lead whenever the first in the map's order cannot, or with an
   * empty string leaves that to the map. A leader hands over to a newly named one without delay.
   * Replicas that name different members would pass the lead to and fro, so go by what the log
   * says.
   */
  default void nameStandIn(String node) {}

  /** For how long the oldest message for this replica's machine has been waiting. */
  default long messageWaitNanos() {
    return 0;
  }

  /** What the wall clocks of the other replicas show now, as far as a leader has heard. */
  default List<Long> peersWallMillis() {
    return List.of();
  }
}
