package io.tenure.host.trial;

import io.tenure.host.calls.CallingTurn;
import io.tenure.host.object.Habits;
import io.tenure.host.object.Quarantine;
import io.tenure.host.object.Request;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.Timeouts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * The reads of one name that was never written. They run on empty state, one at a time, and only
 * while this host {@linkplain HeldName holds the name}.
 */
final class Trial {
  /** Time to try a second replica. After that the edge may have better luck with another host. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(1500).toNanos();

  private static final int MOST_WAITING = 10_000;

  private final Trials trials;
  private final String object;
  private final ArrayDeque<Request> waiting = new ArrayDeque<>(1);

  /** Null only while nothing waits or runs. */
  private HeldName held;

  private long askedNanos;
  private long patienceNanos;

  /** So many of the waiting reads came before the lease was asked for. */
  private int confirmed;

  private boolean isRunning;

  Trial(Trials trials, String object) {
    this.trials = trials;
    this.object = object;
  }

  void offer(Request request) {
    if (waiting.size() == MOST_WAITING) {
      request.reply(Replies.error(Status.OVERLOADED, "the object has too many calls waiting"));
      return;
    }
    waiting.add(request);
    if (held == null) {
      take();
    }
  }

  private void take() {
    Timeouts timeouts = trials.timeouts();
    held = new HeldName(trials.context, trials.homes, object, trials.tenancyFor(object), timeouts);
    patienceNanos = Math.max(PATIENCE_NANOS, timeouts.tenancyNanos());
    askedNanos = trials.context.nanoTime();
    confirmed = waiting.size();
    held.take(
        home -> {
          if (home == 0) {
            runNext();
          } else {
            giveUp().forEach(request -> trials.found.accept(request, home));
          }
        });
  }

  void tick() {
    if (isRunning) {
      held.renewIfDue();
    } else if (!held.isGranted() && trials.context.nanoTime() - askedNanos > patienceNanos) {
      trials.ranOutOfPatience();
      giveUp().forEach(request -> request.reply(Status.NOT_HERE));
    }
  }

  private List<Request> giveUp() {
    List<Request> left = List.copyOf(waiting);
    waiting.clear();
    endLease();
    return left;
  }

  private void endLease() {
    held.release();
    held = null;
    if (waiting.isEmpty()) {
      trials.ended(object);
    } else {
      take();
    }
  }

  private void runNext() {
    while (!isRunning && !waiting.isEmpty() && mayStart(waiting.element())) {
      confirmed = Math.max(0, confirmed - 1);
      start(waiting.remove());
    }
    if (!isRunning) {
      endLease();
    }
  }

  /** A quorum read relies on no clock, so it needs an answer to a question that followed it. */
  private boolean mayStart(Request request) {
    return held.isValid() && !held.hasHadItsShare() && (confirmed > 0 || !request.call.getQuorum());
  }

  private void start(Request request) {
    request.bind(trials.types.apply(object));
    Optional<Outcome> refusal = trials.quarantineRefusal(object);
    if (request.isExpired(trials.context.nanoTime())) {
      request.reply(Replies.expired());

    } else if (!request.isReadOnly()) {
      // The jar was reloaded while the directory was asked, and a write here would be lost.
      request.reply(Status.NOT_HERE);
    } else if (refusal.isPresent()) {
      request.reply(Replies.of(refusal.get()));
    } else {
      run(request);
    }
  }

  private void run(Request request) {
    isRunning = true;
    HeldName lease = held;
    ObjectType.Instance instance = request.type().newInstance(object);
    Turn turn = Turn.onEmptyState();
    turn.runFor(request, trials.context);
    if (request.call.getOrigin().hasTransaction()) {
      turn.replay(request.firstJournal());
    }
    trials.turns.run(
        request.kind(),
        new Ticket(Habits.UNKNOWN, trials.context.nanoTime(), 1, /* mayBeRefused= */ true),
        () ->
            lease.isValid()
                ? request.runThrough(
                    trials.messaging.gate,
                    () -> instance.run(request.call.getMethod(), request.arguments(), turn))
                : turn.callOff(),
        outcome -> {
          instance.discard();
          ran(request, outcome, turn);
        },
        () -> ran(request, Quarantine.UNSTOPPABLE, Turn.onEmptyState()));
  }

  private void ran(Request request, Outcome outcome, Turn turn) {
    isRunning = false;
    if (outcome instanceof Outcome.Harmed harm) {
      trials.strike(object, harm);
      request.reply(Replies.of(outcome));
    } else if (turn.wasCalledOff() || !held.isValid()) {
      request.reply(Status.NOT_HERE);
    } else if (turn.wantedCall() != null) {
      // Only an object with an ordinary lease may call another.
      request.reply(Status.NEEDS_HOME);
    } else {
      Reply.Builder reply = Replies.of(outcome);
      if (request.call.hasOrigin()) {
        reply.setKnowsTime(request.knowsTime(turn.callJournal()));
      }
      if (request.call.getOrigin().hasTransaction()) {
        reply.setProgress(CallingTurn.progressOf(request, null, turn.callJournal()));
      }
      request.reply(Replies.ifRoom(reply, trials.context.outbox(), request.edge));
    }
    runNext();
  }
}
