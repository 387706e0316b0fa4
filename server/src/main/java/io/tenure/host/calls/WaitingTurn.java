package io.tenure.host.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.cluster.Context;
import io.tenure.host.Messaging;
import io.tenure.host.Replies;
import io.tenure.host.commit.OutputGate;
import io.tenure.host.object.Activation;
import io.tenure.host.usage.CallTrace;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Call;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A turn that has called another object. Between its runs it holds no thread and uses none of its
 * time limit, but it stays first in its object's queue, so the state that it saw cannot change.
 *
 * <p>A call is output like any other. It leaves only when all earlier turns are durable, and only
 * while the tenancy is valid.
 */
public final class WaitingTurn {
  /** For all of a turn's calls together, unless its own caller has less time. */
  public static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private static final long CHECK_NANOS = Duration.ofMillis(100).toNanos();

  public final CallJournal journal;

  private final Activation activation;
  private final Context context;
  private final Messaging messaging;
  private final String turnKey;
  private final String rivalKey;
  private final String markerKey;
  private final boolean readsByQuorum;
  private final long deadlineNanos;

  /** Null unless the turn's own call is traced. */
  private final CallTrace trace;

  /** The objects that wait for this turn, the outermost first. */
  private final List<String> callers = new ArrayList<>(0);

  /** Null while the turn is not waiting. */
  private Wait wait;

  public WaitingTurn(
      Activation activation,
      Call call,
      CallTrace trace,
      CallJournal journal,
      String turnKey,
      long leftNanos) {
    this.activation = activation;
    this.context = activation.tenancy.shared.context();
    this.messaging = activation.tenancy.shared.messaging();
    this.trace = trace;
    this.journal = journal;
    this.turnKey = turnKey;
    this.rivalKey = call.getRivalKey();
    this.markerKey = call.getMarkerKey();
    this.readsByQuorum = call.getQuorum();
    this.deadlineNanos = context.nanoTime() + leftNanos;
    if (call.hasOrigin() && !call.getOrigin().hasEnvelope()) {
      callers.addAll(call.getOrigin().getWaitingList());
      callers.add(call.getOrigin().getObject());
    }
  }

  /** The object whose answer it is waiting for, or null. */
  public String callee() {
    return wait != null && wait.hasPassedGate ? wait.call.callee() : null;
  }

  /**
   * Makes the call that the journal wants, once this batch has been applied. Calls {@code resume}
   * when the journal has the answer, unless the activation has ended.
   */
  public void callOut(long batch, Runnable resume) {
    Wait started = new Wait(journal.wanted(), resume);
    wait = started;
    messaging.calls.increment();
    List<String> chain = new ArrayList<>(callers);
    chain.add(activation.object);
    int start = chain.indexOf(started.call.callee());
    if (start >= 0) {
      messaging.cycles.increment();
      context
          .loop()
          .execute(() -> started.end(CallAnswer.cycle(chain.subList(start, chain.size()))));
    } else {
      started.scheduleCheck();
      activation.tenancy.hold(batch, started);
    }
  }

  /** One call, over all its attempts. They have the same key. */
  private final class Wait implements OutputGate.Output {
    final ObjectCall call;
    private final Runnable resume;
    private final String key;
    private final String rival;
    private final String marker;
    private final long untilNanos;
    private boolean hasPassedGate;
    private boolean needsAttempt;
    private int checks;
    private String lastTrouble = "";

    Wait(ObjectCall call, Runnable resume) {
      this.call = call;
      this.resume = resume;
      this.key = derivedFrom(turnKey);
      this.rival = derivedFrom(rivalKey);
      this.marker = derivedFrom(markerKey);
      long nowNanos = context.nanoTime();
      Duration left = Duration.ofNanos(deadlineNanos - nowNanos);
      this.untilNanos =
          nowNanos + NANOSECONDS.convert(Collections.min(List.of(call.timeout(), left)));
    }

    /** Another attempt at the turn may have had the rival key, and made this call under that. */
    private String derivedFrom(String own) {
      return own.isEmpty()
          ? ""
          : CallKeys.derive(
              own, activation.object, call.method(), journal.earlierCallsLikeWanted());
    }

    @Override
    public int bytes() {
      return call.arguments().size();
    }

    @Override
    public void send() {
      hasPassedGate = true;
      attempt();
    }

    @Override
    public void abandon() {}

    private boolean isCurrent() {
      return equals(wait) && !activation.isClosed();
    }

    private boolean maySend() {
      return isCurrent() && activation.tenancy.isValid();
    }

    private long leftNanos() {
      return Math.max(0, untilNanos - context.nanoTime());
    }

    private void attempt() {
      needsAttempt = false;
      ObjectOrigin.Builder origin =
          ObjectOrigin.newBuilder()
              .setObject(activation.object)
              .addAllWaiting(callers)
              .setReadOnly(!call.mayWrite());
      Call.Builder attempt =
          Call.newBuilder()
              .setObject(call.callee())
              .setMethod(call.method())
              .setArguments(call.arguments())
              .setKey(key)
              .setRivalKey(rival)
              .setMarkerKey(marker)
              .setQuorum(readsByQuorum)
              .setTimeLeftMillis((int) NANOSECONDS.toMillis(leftNanos()))
              .setOrigin(origin);
      if (trace != null) {
        trace.passOn(attempt);
      }
      messaging.router.route(attempt.build(), this::maySend, this::replied);
    }

    private void replied(Reply reply) {
      CallAnswer answer = Replies.answerIn(reply);
      if (answer != null) {
        end(answer);
      } else {
        lastTrouble = " (" + reply.getValue().toStringUtf8() + ")";
        needsAttempt = true;
      }
    }

    void scheduleCheck() {
      context.loop().after(Math.min(CHECK_NANOS, leftNanos()), this::check);
    }

    private void check() {
      if (!isCurrent()) {
        return;
      }
      if (leftNanos() < MILLISECONDS.toNanos(1)) {
        end(new CallAnswer.Failed(CallAnswer.TIMEOUT, "it did not answer in time" + lastTrouble));
        return;
      }
      // At each of the first checks, and then less often, so as not to press a callee in trouble.
      if (++checks <= 4 || checks % 4 == 0) {
        if (needsAttempt) {
          attempt();
        } else if (hasPassedGate) {
          new DeadlockProbe(activation, this::maySend).start(call.callee());
        }
      }
      scheduleCheck();
    }

    void end(CallAnswer answer) {
      if (isCurrent()) {
        wait = null;
        journal.answer(answer);
        resume.run();
      }
    }
  }
}
