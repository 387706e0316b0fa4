package io.tenure.host.object;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import io.tenure.host.calls.CallingTurn;
import io.tenure.host.calls.Participant;
import io.tenure.host.reply.Replies;
import io.tenure.wire.MessageIds;
import io.tenure.wire.Status;
import io.tenure.wire.TransactionId;
import io.tenure.wire.TurnAge;
import java.time.Duration;
import java.util.Comparator;
import java.util.function.Predicate;

/**
 * Orders the calls of an object that transactions contend for, so that none waits for ever.
 *
 * <p>The object's <em>holder</em> is the transaction that has locked it, or whose turn waits there
 * for a call of its own. A call of a younger transaction waits for the holder. A call of an older
 * one <em>wounds</em> it: the holder is aborted, and starts afresh with the age that it had. So
 * every wait is for an older transaction, and there can be no cycle. A holder that has prepared, or
 * that is gathering votes, is spared, because it waits for no further lock.
 */
record WoundWait(Activation activation, TurnRunner runner, CallQueue waiting) {
  private static final Comparator<TurnAge> OLDEST_FIRST =
      comparingLong(TurnAge::getSinceMillis).thenComparingLong(TurnAge::getTieBreaker);

  /**
   * A call that is about to time out is told why so much sooner, or a fifth of its time if that is
   * less. It covers the time to the next check, the way to another region and back, a commit, and a
   * caller whose clock has run fast during the wait.
   */
  private static final long WARNING_NANOS = Duration.ofMillis(800).toNanos();

  /** Whether the call belongs to the holder or would wound it. Such a call is never shed. */
  boolean passesQueue(Request request) {
    return request.call.getOrigin().hasAge() && (isOfLockHolder(request) || wounds(request));
  }

  boolean isOfLockHolder(Request request) {
    return activation.isLocked() && isOf(request, activation.participant().holder());
  }

  /** A call that has an age has joined the queue. */
  void arrived(Request request) {
    activation.tenancy.shared.messaging().ageClock.catchUpWith(ageOf(request).getSinceMillis());
    Participant participant = activation.participant();
    boolean isOfHolder = isOfLockHolder(request);
    if ((isOfHolder && participant.isPrepared())
        || participant.hasLostStepOf(request.call.getOrigin().getTransaction())) {
      waiting.takeOut(request::equals).forEach(it -> it.reply(Replies.aborted()));
    } else if (isOfHolder) {
      waiting.promote(request::equals, runner.isInMidTurn());
    } else if (wounds(request)) {
      woundFor(request);
    }
  }

  /** A call has left a step, or a turn is about to wait for a call of its own. */
  void holderChanged() {
    if (activation.isLocked()) {
      waiting.promote(this::isOfLockHolder, runner.isInMidTurn());
    }
    TurnAge holder = woundableAge();
    if (holder != null) {
      long nowNanos = activation.tenancy.nanoTime();
      waiting.stream()
          .filter(it -> it.call.getOrigin().hasAge() && !it.isExpired(nowNanos))
          .min(comparing(WoundWait::ageOf, OLDEST_FIRST))
          .filter(oldest -> OLDEST_FIRST.compare(ageOf(oldest), holder) < 0)
          .ifPresent(this::woundFor);
    }
  }

  /**
   * All that has waited for a lock, and takes none, runs before the next. Then the oldest call gets
   * it.
   */
  void unlocked() {
    Predicate<Request> locks = it -> it.work instanceof Work.Step && !it.isReadOnly();
    waiting.demote(locks, comparing(WoundWait::ageOf, OLDEST_FIRST), runner.isInMidTurn());
  }

  /**
   * Refuses the transaction's calls, except one whose code is running or whose state is being
   * loaded.
   */
  void endCallsOf(TransactionId transaction) {
    if (!waiting.isEmpty() && isOf(waiting.first(), transaction)) {
      runner.callOuts().interrupt();
    }
    Request running = runner.isInMidTurn() ? waiting.first() : null;
    waiting
        .takeOut(it -> isOf(it, transaction) && !it.equals(running))
        .forEach(it -> it.reply(Replies.aborted()));
  }

  /** Gives up the calls that will not get the object in time, so that their callers learn why. */
  void giveUpHopelessCalls(long nowNanos) {
    waiting.forEach(
        request -> {
          long leftNanos = request.leftNanos(nowNanos);
          if (request.call.getOrigin().hasAge()
              && !request.isInMidTurn()
              && !isOfLockHolder(request)
              && leftNanos < Math.min(WARNING_NANOS, (nowNanos - request.queuedNanos()) / 4)) {
            activation.tenancy.shared.messaging().lockTimeouts.increment();
            request.giveUp(Replies.contended(Status.CALLEE_TIMED_OUT, activation.object));
          }
        });
  }

  private boolean wounds(Request request) {
    TurnAge holder = woundableAge();
    if (holder == null) {
      return false;
    }
    int order = OLDEST_FIRST.compare(ageOf(request), holder);
    if (!activation.isLocked()) {
      return order < 0;
    }
    TransactionId held = activation.participant().holder();
    TransactionId own = request.call.getOrigin().getTransaction().getId();
    // A root has one attempt at a time. And a call of equal age from another root comes from the
    // holder's own independent call, which is made only if the holder has no use for this lock.
    return own.getRoot().equals(held.getRoot())
        ? MessageIds.isAfter(own.getAttempt(), held.getAttempt())
        : order <= 0;
  }

  /** Null if there is no holder, or it has to be spared. */
  private TurnAge woundableAge() {
    if (activation.isLocked()) {
      return activation.participant().isPrepared() ? null : activation.participant().holdersAge();
    }
    CallingTurn turn = waiting.isEmpty() ? null : waiting.first().calls();
    return turn != null && turn.mayBeWounded() ? turn.age() : null;
  }

  /** A turn whose code is running goes on, and meets the older call when it next has to wait. */
  private void woundFor(Request older) {
    activation.tenancy.shared.messaging().conflicts.increment();
    runner.callOuts().interrupt();
    if (activation.isLocked()) {
      endCallsOf(activation.participant().holder());
      activation.participant().dropSteps();
    }
    waiting.promote(older::equals, runner.isInMidTurn());
  }

  private static boolean isOf(Request request, TransactionId transaction) {
    return request.work instanceof Work.Step
        && request.call.getOrigin().getTransaction().getId().equals(transaction);
  }

  private static TurnAge ageOf(Request request) {
    return request.call.getOrigin().getAge();
  }
}
