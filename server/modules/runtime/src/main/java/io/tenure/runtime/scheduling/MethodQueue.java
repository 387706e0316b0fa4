package io.tenure.runtime.scheduling;

import io.tenure.flow.OverloadDetector;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.Turns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The turns of one method that wait for the loop or for a side thread. An object has at most one
 * here. Only the loop touches it.
 *
 * <p>Objects with the same {@link Ticket#habit habit} share a line, and the lines get equal shares
 * of time (start-time fair queueing). The objects of a flood are alike, so they wait behind each
 * other, and an object that is cheaper, or that is called in another rhythm, passes them. Within a
 * line every other turn is that of the oldest call, or a busy object would serve no more calls than
 * one that is seldom called.
 *
 * <p>While the queue is overloaded, calls that have waited too long are refused. They are not
 * refused on arrival: waiting costs nothing, and keeps a crowd from coming back at once.
 */
final class MethodQueue {
  private static final Duration TARGET = Duration.ofMillis(200);
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(4).toNanos();

  private static final class Line {
    final WaitingTurns turns = new WaitingTurns();
    long usedNanos;
    boolean isOldestNext;
  }

  /** An empty line is kept, or a busy object could shed its debt between two turns. */
  private final Map<Integer, Line> lines = new LinkedHashMap<>();

  private final OverloadDetector detector;
  private int calls;

  /** What the line that was served last had used. No line can save up credit by being idle. */
  private long virtualNanos;

  MethodQueue(long nowNanos) {
    detector = new OverloadDetector(TARGET, 0, nowNanos);
  }

  boolean isEmpty() {
    return calls == 0;
  }

  void add(TurnExecution turn, long nowNanos) {
    Line line = lineOf(turn);
    line.usedNanos = Math.max(line.usedNanos, virtualNanos);
    turn.beginWait(nowNanos);
    if (turn.keepsPlace) {
      line.turns.addFirst(turn);
    } else {
      line.turns.addLast(turn);
    }
    calls += turn.ticket().calls();
  }

  /** Takes the turn that is to run next. The queue must not be empty. */
  TurnExecution remove() {
    Line next = null;
    for (Line line : lines.values()) {
      if (!line.turns.isEmpty() && (next == null || line.usedNanos < next.usedNanos)) {
        next = line;
      }
    }
    virtualNanos = next.usedNanos;
    // A long turn is charged only at its end, and its line must not take every thread until then.
    next.usedNanos += CostlyMethods.CHEAP_NANOS;
    detector.served();
    WaitingTurns.Place place = next.isOldestNext ? next.turns.oldest() : next.turns.first();
    next.isOldestNext = !next.isOldestNext;
    return take(next, place);
  }

  void charge(TurnExecution turn, long ranNanos) {
    lineOf(turn).usedNanos += ranNanos;
  }

  void refuseOverdue(long nowNanos) {
    detector.observe(calls, delayNanos(nowNanos), nowNanos);
    if (!detector.isOverloaded()) {
      return;
    }
    List<TurnExecution> overdue = new ArrayList<>();
    for (Line line : lines.values()) {
      while (!line.turns.isEmpty() && isOverdue(line.turns.first().turn(), nowNanos)) {
        overdue.add(take(line, line.turns.first()));
      }
    }
    overdue.forEach(turn -> turn.finish(Turns.REFUSED, 0, nowNanos));
  }

  static boolean isHeldUp(TurnExecution turn, long nowNanos) {
    return turn.waitedNanos(nowNanos) > TARGET.toNanos();
  }

  private static boolean isOverdue(TurnExecution turn, long nowNanos) {
    return turn.ticket().mayBeRefused() && turn.waitedNanos(nowNanos) > LONGEST_WAIT_NANOS;
  }

  /** A call's wait for its object counts too, but only if its turn is held up here as well. */
  private long delayNanos(long nowNanos) {
    long longestNanos = 0;
    for (Line line : lines.values()) {
      TurnExecution first = line.turns.isEmpty() ? null : line.turns.first().turn();
      if (first != null && first.ticket().mayBeRefused() && isHeldUp(first, nowNanos)) {
        longestNanos = Math.max(longestNanos, nowNanos - first.ticket().sinceNanos());
      }
    }
    return longestNanos;
  }

  private TurnExecution take(Line line, WaitingTurns.Place place) {
    TurnExecution turn = line.turns.take(place);
    calls -= turn.ticket().calls();
    return turn;
  }

  /** A turn that cannot be refused must not stand in front of those that can. */
  private Line lineOf(TurnExecution turn) {
    int key = 2 * turn.ticket().habit() + (turn.ticket().mayBeRefused() ? 1 : 0);
    return lines.computeIfAbsent(key, _ -> new Line());
  }
}
