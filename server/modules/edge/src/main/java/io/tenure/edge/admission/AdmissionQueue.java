package io.tenure.edge.admission;

import io.tenure.flow.OverloadDetector;
import io.tenure.flow.Window;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Limits the calls that one lane keeps open to something that is overloaded, and holds the clients
 * that wait for a place. The limit is a {@link Window} whose round is a second, so a delay that
 * jumps about from answer to answer does not shake it.
 *
 * <p>Clients that are alike wait in one line, and a free place goes to the line that holds the
 * fewest. So a flood competes with itself, whether it is of one method, of some objects or of some
 * connections, and no line is shut out by another.
 *
 * <p>Within a line they go in order of arrival. But while the oldest is overdue, the newest goes
 * first ("adaptive LIFO"). Some will then be refused anyway, and this way those that are served
 * have hardly waited, and their answers are still wanted. One that is overdue comes last of all.
 */
final class AdmissionQueue {
  /** A line of light clients may hold so many times the places of a line of heavy ones. */
  private static final int LIGHT_WEIGHT = 8;

  private static final double ROUND_NANOS = Duration.ofSeconds(1).toNanos();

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

    private boolean isAllOverdue(long nowNanos) {
      return clients.getFirst().isOverdue(nowNanos) && clients.getLast().isOverdue(nowNanos);
    }
  }

  private final Window limit;
  private final long createdNanos;
  private final Map<Likeness, Line> lines = new HashMap<>();

  /** The lines that are not empty. */
  private final SequencedSet<Line> occupied = new LinkedHashSet<>();

  private final Map<String, Integer> clientsByObject = new HashMap<>();

  private int open;
  private long adjustedNanos;
  private long fullNanos;
  private long pressedNanos;

  /** With {@code leastSize} calls open, refusing more would be no cure. */
  AdmissionQueue(int leastSize, long nowNanos) {
    limit = new Window(leastSize, Integer.MAX_VALUE);
    createdNanos = nowNanos;
    adjustedNanos = nowNanos;
    fullNanos = nowNanos;
    pressedNanos = nowNanos;
  }

  double room() {
    return limit.size() - open;
  }

  boolean hasRoom(long nowNanos) {
    fullNanos = room() > 0 ? fullNanos : nowNanos;
    return room() > 0;
  }

  void countOpen(int change) {
    open += change;
  }

  /**
   * A call has been served. If it is older than this limit it was never counted, and half of its
   * place is added now. So the limit starts at half the number of calls that the lane had open.
   */
  void served(long callStartedNanos) {
    if (callStartedNanos - createdNanos < 0) {
      limit.openTo(limit.size() + 0.5);
    }
  }

  void adjust(int pressure, long nowNanos) {
    double load = (double) pressure / OverloadDetector.ON_TARGET;
    // A limit that is not being reached has no evidence that a larger one would do.
    if (load > 1 || nowNanos - fullNanos < ROUND_NANOS) {
      limit.steer(load, Math.min(1, (nowNanos - adjustedNanos) / ROUND_NANOS));
    }
    adjustedNanos = nowNanos;
    pressedNanos = pressure > 0 ? nowNanos : pressedNanos;
  }

  /** It is dropped once it has had no pressure and has held nothing back for a round. */
  boolean isNeeded(long nowNanos) {
    return !isEmpty() || Math.min(nowNanos - fullNanos, nowNanos - pressedNanos) < ROUND_NANOS;
  }

  boolean isEmpty() {
    return occupied.isEmpty();
  }

  /** False if it is empty. */
  boolean isAllOverdue(long nowNanos) {
    return !isEmpty() && occupied.stream().allMatch(line -> line.isAllOverdue(nowNanos));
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

  /** The client whose turn it is, which is overdue only if all are. The queue must not be empty. */
  WaitingClient next(long nowNanos) {
    Line next = null;
    for (Line line : occupied) {
      if (!line.isAllOverdue(nowNanos)) {
        line.passedOver++;
        next = next == null || line.burden() < next.burden() ? line : next;
      }
    }
    if (next == null) {
      return occupied.getFirst().clients.getFirst();
    }
    next.passedOver = 0;
    SequencedSet<WaitingClient> clients = next.clients;
    return clients.getFirst().isOverdue(nowNanos) ? clients.getLast() : clients.getFirst();
  }
}
