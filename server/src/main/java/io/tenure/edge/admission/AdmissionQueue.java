package io.tenure.edge.admission;

import io.tenure.flow.ConcurrencyLimit;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A {@link ConcurrencyLimit}, and the clients that wait for a place under it.
 *
 * <p>Light clients go before heavy ones, and otherwise they go in order of arrival. But while the
 * oldest is overdue, the newest goes first ("adaptive LIFO"). Some will then be refused anyway, and
 * this way those that are served have hardly waited, and their answers are still wanted.
 */
final class AdmissionQueue {
  final ConcurrencyLimit limit;
  private final SequencedSet<WaitingClient> light = new LinkedHashSet<>();
  private final SequencedSet<WaitingClient> heavy = new LinkedHashSet<>();

  AdmissionQueue(ConcurrencyLimit limit) {
    this.limit = limit;
  }

  boolean isEmpty() {
    return light.isEmpty() && heavy.isEmpty();
  }

  void add(WaitingClient client) {
    peersOf(client).add(client);
    client.queue = this;
  }

  void remove(WaitingClient client) {
    peersOf(client).remove(client);
    client.queue = null;
  }

  /** The client whose turn it is. The queue must not be empty. */
  WaitingClient next(long nowNanos) {
    SequencedSet<WaitingClient> clients = light.isEmpty() ? heavy : light;
    return clients.getFirst().isOverdue(nowNanos) ? clients.getLast() : clients.getFirst();
  }

  private SequencedSet<WaitingClient> peersOf(WaitingClient client) {
    return client.isLight ? light : heavy;
  }
}
