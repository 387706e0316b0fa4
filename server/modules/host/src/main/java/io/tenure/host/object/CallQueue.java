package io.tenure.host.object;

import io.tenure.host.rooms.Subscriptions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The calls that wait for one object. The first is the one that is running, if any is. */
final class CallQueue {
  /** Edges keep well below this, since refusing a socket's call here ends its subscription. */
  static final int MAX_WAITING = 50_000;

  /** So few calls are no queue: nothing is measured, and none is refused. */
  static final int SHORTEST_QUEUE = 8;

  private static final long FORGET_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private final ArrayDeque<Request> waiting = new ArrayDeque<>(1);
  private Backlog backlog;
  private boolean hasGrown;

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  int size() {
    return waiting.size();
  }

  boolean hasSeveral() {
    return waiting.size() > 1;
  }

  /** Joins and signals run no code, and a room or a lock may be waiting for one. */
  boolean hasRoomFor(Request request) {
    return waiting.size() < MAX_WAITING
        && (request.isJoin()
            || request.work instanceof Work.Signalled
            || !isTooLong(request, waiting.size() + 1));
  }

  private boolean isTooLong(Request request, int length) {
    return backlog != null
        && length > SHORTEST_QUEUE
        && backlog.detector.refuses(request.isRecovery(), backlog.delayNanos(length));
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
    while (!waiting.isEmpty() && isTooLong(waiting.getLast(), waiting.size())) {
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

  boolean hasBacklog() {
    return backlog != null;
  }

  int pressure() {
    return backlog == null ? 0 : backlog.detector.pressure(backlog.delayNanos(waiting.size()));
  }

  void add(Request request, long nowNanos) {
    if (backlog != null && waiting.isEmpty() && backlog.idleNanos(nowNanos) > FORGET_AFTER_NANOS) {
      backlog = null;
    }
    request.queuedAt(nowNanos);
    waiting.add(request);
    hasGrown |= waiting.size() > SHORTEST_QUEUE;
  }

  /** Whether it is empty, has measured nothing, and takes little memory. */
  boolean isAsNew() {
    return waiting.isEmpty() && backlog == null && !hasGrown;
  }

  /** Only while no call is running. */
  void addFirst(Request request, long nowNanos) {
    request.queuedAt(nowNanos);
    waiting.addFirst(request);
  }

  Request first() {
    return waiting.element();
  }

  Request served(long turnNanos, long codeNanos, boolean isHostCold, long nowNanos) {
    Request request = waiting.remove();
    if (backlog != null) {
      backlog.served(
          request.queuedNanos(), turnNanos, codeNanos, isHostCold, waiting.size(), nowNanos);
      backlog = waiting.isEmpty() && pressure() == 0 ? null : backlog;
    } else if (waiting.size() > SHORTEST_QUEUE) {
      backlog = new Backlog(waiting.size(), nowNanos);
    }
    return request;
  }

  Stream<Request> stream() {
    return waiting.stream();
  }

  /** Moves these calls to the front, or to just behind the first call if that has to stay. */
  void promote(Predicate<Request> which, boolean keepsFirst) {
    Request first = keepsFirst ? waiting.remove() : null;
    takeOut(which).reversed().forEach(waiting::addFirst);
    if (first != null) {
      waiting.addFirst(first);
    }
  }

  /** Moves these calls to the back, in the given order. */
  void demote(Predicate<Request> which, Comparator<Request> order, boolean keepsFirst) {
    Request first = keepsFirst ? first() : null;
    takeOut(it -> !it.equals(first) && which.test(it)).stream().sorted(order).forEach(waiting::add);
  }

  List<Request> firstFew(int most) {
    return waiting.stream().limit(most).toList();
  }

  void forEach(Consumer<Request> action) {
    waiting.forEach(action);
  }

  /** The predicate sees each call once, in order. */
  List<Request> takeOut(Predicate<Request> which) {
    if (waiting.isEmpty()) {
      return List.of();
    }
    List<Request> taken = waiting.stream().filter(which).toList();
    waiting.removeAll(Set.copyOf(taken));
    return taken;
  }
}
