package io.tenure.host.object;

import io.tenure.host.Request;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.wire.Priority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The calls that wait for one object. The first is the one that is running, if any is. */
final class CallQueue {
  /** Edges keep well below this, since refusing a socket's call here ends its subscription. */
  static final int MAX_WAITING = 50_000;

  /** So few calls are no queue: nothing is measured, and none is refused. */
  static final int SHORTEST_QUEUE = 8;

  private static final long FORGET_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private final ArrayDeque<Request> waiting = new ArrayDeque<>(1);
  private Backlog backlog;

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  int size() {
    return waiting.size();
  }

  boolean hasSeveral() {
    return waiting.size() > 1;
  }

  /** A join runs no code, and a room that could not make it would miss its events. */
  boolean hasRoomFor(Request request) {
    return waiting.size() < MAX_WAITING
        && (request.isJoin() || !isTooLong(request.call.getPriority(), waiting.size() + 1));
  }

  private boolean isTooLong(Priority priority, int length) {
    return backlog != null
        && length > SHORTEST_QUEUE
        && backlog.detector.refuses(priority, backlog.delayNanos(length));
  }

  /**
   * Takes out what piled up before the overload was known. It is always the newest calls, so none
   * that a socket sent later is left to run.
   */
  List<Request> takeExcess() {
    if (backlog == null || !backlog.detector.isOverloaded()) {
      return List.of();
    }
    List<Request> excess = new ArrayList<>();
    while (!waiting.isEmpty() && isTooLong(waiting.getLast().call.getPriority(), waiting.size())) {
      excess.add(waiting.removeLast());
    }
    excess.reversed().stream().filter(Request::isJoin).forEach(waiting::add);
    return excess.reversed().stream().filter(request -> !request.isJoin()).toList();
  }

  /**
   * Takes out the calls that are past their deadline, and with them the later calls of the same
   * sockets. If the news of a dropped call were lost, it would be sent again and run after those.
   */
  List<Request> takeExpired(Request running, long nowNanos) {
    if (waiting.stream().noneMatch(request -> request.isExpired(nowNanos))) {
      return List.of();
    }
    Set<Subscriptions.Id> broken = new HashSet<>();
    return takeOut(
        request -> {
          Subscriptions.Id subscription = request.subscription();
          boolean isTaken =
              !request.equals(running)
                  && (request.isExpired(nowNanos) || broken.contains(subscription));
          if (isTaken && subscription != null) {
            broken.add(subscription);
          }
          return isTaken;
        });
  }

  int pressure() {
    return backlog == null ? 0 : backlog.detector.pressure(backlog.delayNanos(waiting.size()));
  }

  void add(Request request, long nowNanos) {
    if (backlog != null && waiting.isEmpty() && backlog.idleNanos(nowNanos) > FORGET_AFTER_NANOS) {
      backlog = null;
    }
    request.queuedNanos = nowNanos;
    waiting.add(request);
  }

  /** Only while no call is running. */
  void addFirst(Request request, long nowNanos) {
    request.queuedNanos = nowNanos;
    waiting.addFirst(request);
  }

  Request first() {
    return waiting.element();
  }

  Request served(long turnNanos, long codeNanos, long nowNanos) {
    Request request = waiting.remove();
    if (backlog != null) {
      backlog.served(request.queuedNanos, turnNanos, codeNanos, waiting.size(), nowNanos);
      backlog = waiting.isEmpty() && pressure() == 0 ? null : backlog;
    } else if (waiting.size() > SHORTEST_QUEUE) {
      backlog = new Backlog(waiting.size(), nowNanos);
    }
    return request;
  }

  List<Request> toList() {
    return List.copyOf(waiting);
  }

  List<Request> firstFew(int most) {
    return waiting.stream().limit(most).toList();
  }

  void forEach(Consumer<Request> action) {
    waiting.forEach(action);
  }

  /** The predicate sees each call once, in order. */
  List<Request> takeOut(Predicate<Request> which) {
    List<Request> taken = waiting.stream().filter(which).toList();
    waiting.removeAll(Set.copyOf(taken));
    return taken;
  }
}
