package io.tenure.host.object;

import io.tenure.flow.Pressure;
import io.tenure.host.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The calls that wait for one object. The first is the one that is running, if any is. */
final class CallQueue {
  static final int MAX_WAITING = 20_000;

  /** Edges hold back at {@link Pressure#FULL}, so these are for calls already on their way. */
  private static final int REFUSE_AT = 3 * Pressure.FULL;

  /** A refusal is to be quick, so a call that has waited this long is served instead... */
  private static final long LATEST_REFUSAL_NANOS = Duration.ofMillis(400).toNanos();

  /** ...unless its whole wait would be so long that the edge might take it for lost. */
  private static final long HOPELESS_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * An edge gives a call up after ten seconds, and a backlog needs the rest of them to judge the
   * pace. Without this limit, what a flood queued during a catch-up would excuse it for minutes.
   */
  private static final long LONGEST_EXCUSED_WAIT_NANOS = Duration.ofMillis(8500).toNanos();

  /** A host that has no time to spare gets over a failover sooner if its busiest objects refuse. */
  private static final int MOST_EXCUSED = 64;

  private final ArrayDeque<Request> waiting = new ArrayDeque<>(1);
  private Backlog backlog;

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean hasRoomFor(Request request) {
    return waiting.size() < MAX_WAITING && (request.isJoin() || !isSwamped());
  }

  private boolean isSwamped() {
    return backlog != null && backlog.percentWith(waiting.size()) >= REFUSE_AT;
  }

  /**
   * What piled up before the queue was known to stand. It is always the newest calls, so none that
   * a socket sent later is left to run.
   */
  List<Request> takeExcess(long nowNanos) {
    if (backlog == null || backlog.percentWith(waiting.size()) < REFUSE_AT + Pressure.FULL) {
      return List.of();
    }
    List<Request> excess = new ArrayList<>();
    while (isSwamped() && mayRefuseLast(nowNanos)) {
      excess.add(waiting.removeLast());
    }
    excess.reversed().stream().filter(Request::isJoin).forEach(waiting::add);
    return excess.reversed().stream().filter(request -> !request.isJoin()).toList();
  }

  private boolean mayRefuseLast(long nowNanos) {
    long waitedNanos = nowNanos - waiting.getLast().queuedNanos;
    return waitedNanos < LATEST_REFUSAL_NANOS
        || waitedNanos + backlog.nanosToServe(waiting.size()) > HOPELESS_NANOS;
  }

  int pressure() {
    return backlog == null ? 0 : backlog.percent();
  }

  void add(Request request, long nowNanos) {
    request.queuedNanos = nowNanos;
    waiting.add(request);
  }

  Request first() {
    return waiting.element();
  }

  Request served(long nowNanos) {
    Request request = waiting.remove();
    if (backlog != null) {
      if (request.call.getCatchingUp()
          && waiting.size() <= MOST_EXCUSED
          && nowNanos - request.queuedNanos <= LONGEST_EXCUSED_WAIT_NANOS) {
        // After a failover each turn waits for those of thousands of other objects.
        backlog.distrustPace(nowNanos);
      }
      backlog.served(waiting.size(), nowNanos);
      backlog = waiting.isEmpty() && backlog.percent() == 0 ? null : backlog;
    } else if (waiting.size() > Backlog.SHORTEST_QUEUE) {
      backlog = new Backlog(nowNanos);
    }
    return request;
  }

  void forEach(Consumer<Request> action) {
    waiting.forEach(action);
  }

  List<Request> takeOut(Predicate<Request> which) {
    List<Request> taken = waiting.stream().filter(which).toList();
    waiting.removeAll(Set.copyOf(taken));
    return taken;
  }
}
