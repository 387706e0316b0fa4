package io.tenure.edge.admission;

import io.tenure.edge.admission.WaitingClient.Rank;
import io.tenure.flow.ConcurrencyLimit;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * A {@link ConcurrencyLimit}, and the clients that wait for a place under it.
 *
 * <p>Within a rank the newest goes first. The queue exists only under overload, when some must be
 * refused anyway, and this way those that are served have hardly waited and are still wanted.
 */
final class AdmissionQueue {
  /** One place in so many skips recovery, so that a flood of new names cannot take them all. */
  private static final int PLACES_PER_SKIP = 8;

  final ConcurrencyLimit limit;
  private final Map<Rank, SequencedSet<WaitingClient>> waiting = new EnumMap<>(Rank.class);
  private int length;
  private long placesGiven;

  AdmissionQueue(ConcurrencyLimit limit) {
    this.limit = limit;
    for (Rank rank : Rank.values()) {
      waiting.put(rank, new LinkedHashSet<>());
    }
  }

  boolean isEmpty() {
    return length == 0;
  }

  void add(WaitingClient client) {
    waiting.get(client.rank).add(client);
    client.queue = this;
    length++;
  }

  void remove(WaitingClient client) {
    waiting.get(client.rank).remove(client);
    client.queue = null;
    length--;
  }

  /** Takes out the client whose turn it is. The queue must not be empty. */
  WaitingClient takeNext() {
    boolean isSkip = ++placesGiven % PLACES_PER_SKIP == 0;
    SequencedSet<WaitingClient> recovery = waiting.get(Rank.RECOVERY);
    SequencedSet<WaitingClient> others =
        waiting.get(waiting.get(Rank.LIGHT).isEmpty() ? Rank.HEAVY : Rank.LIGHT);
    boolean isOthersTurn = recovery.isEmpty() || (isSkip && !others.isEmpty());
    WaitingClient next = (isOthersTurn ? others : recovery).getLast();
    remove(next);
    return next;
  }
}
