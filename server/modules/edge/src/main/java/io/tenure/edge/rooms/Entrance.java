package io.tenure.edge.rooms;

import io.tenure.loop.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The sockets that a room's owner has answered, until they become members.
 *
 * <p>One answer serves all who joined during a round trip, which may be thousands. Upgrading a
 * connection costs about a tenth of a millisecond, so they enter a few at a time, and the loop does
 * its other work in between.
 */
final class Entrance {
  private static final int LEAST_PER_SLICE = 16;

  private final Loop loop;
  private final Membership membership;
  private final Runnable afterSlice;

  /** With whether the object decides on its admission. */
  private final SequencedMap<RoomMember, Boolean> waiting = new LinkedHashMap<>();

  private boolean isScheduled;
  private boolean isInSlice;

  Entrance(Loop loop, Membership membership, Runnable afterSlice) {
    this.loop = loop;
    this.membership = membership;
    this.afterSlice = afterSlice;
  }

  boolean isEmpty() {
    return waiting.isEmpty() && !isInSlice;
  }

  boolean isInSlice() {
    return isInSlice;
  }

  /** The first few enter within this call. {@code afterSlice} is run only for later slices. */
  void add(List<RoomMember> joiners, boolean objectDecides) {
    joiners.forEach(joiner -> waiting.put(joiner, objectDecides));
    letSomeIn(loop.nanoTime());
  }

  void remove(RoomMember member) {
    waiting.remove(member);
  }

  private void letSomeIn(long untilNanos) {
    isInSlice = true;
    for (int count = 0;
        !waiting.isEmpty() && (count < LEAST_PER_SLICE || untilNanos - loop.nanoTime() > 0);
        count++) {
      var first = waiting.pollFirstEntry();
      membership.add(first.getKey(), first.getValue());
    }
    isInSlice = false;
    if (!waiting.isEmpty() && !isScheduled) {
      isScheduled = true;
      long scheduledNanos = loop.nanoTime();
      loop.executeAfterOthers(() -> runSlice(loop.nanoTime() - scheduledNanos));
    }
  }

  /** A busy loop gives a crowd a fifth of its time. */
  private void runSlice(long waitedNanos) {
    isScheduled = false;
    letSomeIn(loop.nanoTime() + waitedNanos / 4);
    afterSlice.run();
  }
}
