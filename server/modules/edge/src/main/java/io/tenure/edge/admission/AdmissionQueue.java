package io.tenure.edge.admission;

import io.tenure.flow.ConcurrencyLimit;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * A {@link ConcurrencyLimit}, and the clients that wait for a place under it.
 *
 * <p>Clients that are alike wait in one line, and a free place goes to the line that holds the
 * fewest. So a flood competes with itself, whether it is of one method, of some objects or of some
 * connections, and no line is shut out by another.
 *
 * <p>Within a line they go in order of arrival. But while the oldest is overdue, the newest goes
 * first ("adaptive LIFO"). Some will then be refused anyway, and this way those that are served
 * have hardly waited, and their answers are still wanted.
 */
final class AdmissionQueue {
  /** A line of light clients may hold so many times the places of a line of heavy ones. */
  private static final int LIGHT_WEIGHT = 8;

  /**
   * @param isAlone nobody else was waiting for its object when it came
   * @param badLuck those who have had the same wait apart, so that it does not repeat itself
   */
  private record Likeness(int methodBucket, boolean isLight, boolean isAlone, int badLuck) {}

  static final class Line {
    private final int weight;
    private final SequencedSet<WaitingClient> clients = new LinkedHashSet<>();

    /** How many open calls have come from it. */
    int places;

    /**
     * How many places have gone to others since it last got one. So even a limit of 1 is shared.
     */
    private int passedOver;

    private Line(Likeness likeness) {
      weight = likeness.isLight() ? 1 : LIGHT_WEIGHT;
    }

    private int burden() {
      return (places + 1) * weight - passedOver;
    }
  }

  final ConcurrencyLimit limit;
  private final Map<Likeness, Line> lines = new HashMap<>();

  /** The lines that are not empty. */
  private final SequencedSet<Line> occupied = new LinkedHashSet<>();

  private final Map<String, Integer> clientsByObject = new HashMap<>();

  AdmissionQueue(ConcurrencyLimit limit) {
    this.limit = limit;
  }

  boolean isEmpty() {
    return occupied.isEmpty();
  }

  void add(WaitingClient client) {
    boolean isAlone = clientsByObject.merge(client.object, 1, Integer::sum) == 1;
    var likeness = new Likeness(client.methodBucket, client.isLight, isAlone, client.badLuck);
    client.line = lines.computeIfAbsent(likeness, Line::new);
    client.line.clients.add(client);
    client.queue = this;
    occupied.add(client.line);
  }

  void remove(WaitingClient client) {
    clientsByObject.compute(client.object, (_, count) -> count == 1 ? null : count - 1);
    client.line.clients.remove(client);
    client.queue = null;
    if (client.line.clients.isEmpty()) {
      occupied.remove(client.line);
    }
  }

  /** The client whose turn it is. The queue must not be empty. */
  WaitingClient next(long nowNanos) {
    Line next = occupied.getFirst();
    for (Line line : occupied) {
      line.passedOver++;
      next = line.burden() < next.burden() ? line : next;
    }
    next.passedOver = 0;
    SequencedSet<WaitingClient> clients = next.clients;
    return clients.getFirst().isOverdue(nowNanos) ? clients.getLast() : clients.getFirst();
  }
}
