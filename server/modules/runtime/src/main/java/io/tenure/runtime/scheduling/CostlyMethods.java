package io.tenure.runtime.scheduling;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Keeps the turns of costly methods out of the loop's queue of tasks. Only the loop touches it.
 *
 * <p>A turn of a few milliseconds is too short for the {@link Watchdog}, but a thousand of them
 * would hold up every message and every other object for seconds. So once a method's turns take
 * longer than {@link #CHEAP_NANOS} on average, they wait in a {@link MethodQueue}. Such methods
 * share the time equally, and all of them together share it with the loop's other work.
 */
final class CostlyMethods {
  static final long CHEAP_NANOS = 250_000;

  private static final long COSTLY_DEBT_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * A method may also have a fifth of the loop's time. On a host that is cold or short of cores no
   * turn is cheap, and putting them all behind its other work would leave little time for any.
   */
  private static final int FREE_PARTS = 5;

  /** That holds while all turns together take under half, since a flood may use many methods. */
  private static final int FREE_PARTS_OF_ALL = 2;

  private static final long LONGEST_ROUND_NANOS = Duration.ofMillis(500).toNanos();

  private static final class Method {
    final MethodQueue waiting;

    /** By how much its latest turns together were not cheap (a leaky bucket). */
    long debtNanos;

    long usedNanos;
    long lastRanNanos;

    Method(long nowNanos) {
      waiting = new MethodQueue(nowNanos);
      lastRanNanos = nowNanos;
    }
  }

  private final Loop loop;
  private final Executor next;
  private final Consumer<TurnExecution> run;
  private final Map<String, Method> methods = new HashMap<>();

  /** Those that have turns waiting. The one that has used the least time is served next. */
  private final Set<Method> ready = new LinkedHashSet<>();

  /** What the method that was served last had used. None can save up credit by being idle. */
  private long virtualNanos;

  /** A method's debt, but for the turns of all methods together. */
  private long commonDebtNanos;

  private long lastRanNanos;
  private boolean isStepDue;
  private boolean isInStep;
  private long roundLeftNanos;

  /**
   * @param next has the loop run one task before those that are waiting, but after its timers
   * @param run runs a turn at once, and does not return if the loop has left this thread
   */
  CostlyMethods(Loop loop, Executor next, Consumer<TurnExecution> run) {
    this.next = next;
    this.loop = loop;
    this.run = run;
    this.lastRanNanos = loop.nanoTime();
  }

  /** Takes the turn, unless it may run at once. */
  boolean defer(TurnExecution turn) {
    Method method = methods.isEmpty() ? null : methods.get(turn.kind());
    if (method == null || method.debtNanos <= COSTLY_DEBT_NANOS) {
      return false;
    }
    method.waiting.add(turn, loop.nanoTime());
    method.usedNanos = Math.max(method.usedNanos, virtualNanos);
    ready.add(method);
    askForRound();
    return true;
  }

  /** To be told of every turn that has run on the loop to its end. */
  void ran(TurnExecution turn, long nanos) {
    Method method = methods.isEmpty() ? null : methods.get(turn.kind());
    if (method == null) {
      if (nanos <= CHEAP_NANOS) {
        return;
      }
      method = new Method(loop.nanoTime());
      methods.put(turn.kind(), method);
    }
    long nowNanos = loop.nanoTime();
    commonDebtNanos =
        debtAfter(commonDebtNanos, nanos, (nowNanos - lastRanNanos) / FREE_PARTS_OF_ALL);
    long freeNanos =
        commonDebtNanos > COSTLY_DEBT_NANOS ? 0 : (nowNanos - method.lastRanNanos) / FREE_PARTS;
    method.debtNanos = debtAfter(method.debtNanos, nanos, freeNanos);
    method.lastRanNanos = nowNanos;
    lastRanNanos = nowNanos;
    method.usedNanos += nanos;
    method.waiting.charge(turn, nanos);
    if (method.debtNanos == 0 && method.waiting.isEmpty()) {
      methods.remove(turn.kind());
    }
  }

  /** A turn that has met a pause counts for little. */
  private static long debtAfter(long debtNanos, long turnNanos, long freeNanos) {
    long excessNanos = Math.min(turnNanos, 2 * Watchdog.TICK_NANOS) - CHEAP_NANOS - freeNanos;
    return Math.clamp(debtNanos + excessNanos, 0, 2 * COSTLY_DEBT_NANOS);
  }

  /** The loop has moved to a new thread, perhaps in the middle of a round. */
  void resume() {
    isInStep = false;
    askForRound();
  }

  private void askForRound() {
    if (!isStepDue && !isInStep && !ready.isEmpty()) {
      isStepDue = true;
      long askedNanos = loop.nanoTime();
      loop.execute(() -> beginRound(loop.nanoTime() - askedNanos));
    }
  }

  /** A round lasts as long as the other work did that came before it, and for one turn at least. */
  private void beginRound(long otherWorkNanos) {
    roundLeftNanos = Math.clamp(otherWorkNanos, CHEAP_NANOS, LONGEST_ROUND_NANOS);
    step();
  }

  /** Each turn is a task of its own, so that timers and urgent messages need not wait for all. */
  private void step() {
    isStepDue = false;
    isInStep = true;
    long startedNanos = loop.nanoTime();
    TurnExecution turn = takeTurn();
    if (turn != null) {
      run.accept(turn);
    }
    isInStep = false;
    roundLeftNanos -= loop.nanoTime() - startedNanos;
    if (!ready.isEmpty() && roundLeftNanos > 0) {
      isStepDue = true;
      next.execute(this::step);
    } else {
      askForRound();
    }
  }

  /** Null if all of the next method's turns have been refused. */
  private TurnExecution takeTurn() {
    Method method = Collections.min(ready, Comparator.comparingLong(it -> it.usedNanos));
    virtualNanos = method.usedNanos;
    method.waiting.refuseOverdue(loop.nanoTime());
    TurnExecution turn = method.waiting.isEmpty() ? null : method.waiting.remove();
    if (method.waiting.isEmpty()) {
      ready.remove(method);
    }
    return turn;
  }
}
