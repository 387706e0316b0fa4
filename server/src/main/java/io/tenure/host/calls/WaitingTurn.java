package io.tenure.host.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.cluster.Context;
import io.tenure.host.Messaging;
import io.tenure.host.Replies;
import io.tenure.host.Request;
import io.tenure.host.calls.CallHistory.Source;
import io.tenure.host.commit.OutputGate;
import io.tenure.host.object.Activation;
import io.tenure.host.usage.CallTrace;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Call;
import io.tenure.wire.CallLog;
import io.tenure.wire.MessageId;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A turn that has called another object. Between its runs it holds no thread and uses none of its
 * time limit, but it stays first in its object's queue, so the state that it saw cannot change.
 *
 * <p>A call is output like any other. It leaves only when all earlier turns are durable, and only
 * while the tenancy is valid and no backup holds messages back.
 */
public final class WaitingTurn {
  /** For all of a turn's calls together, unless its own caller has less time. */
  public static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private static final long CHECK_NANOS = Duration.ofMillis(100).toNanos();

  /** A call that was given less time may have timed out although its callee is sound. */
  private static final long FAIR_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  public final CallJournal journal;

  private final Activation activation;
  private final Context context;
  private final Messaging messaging;
  private final String turnKey;
  private final String rivalKey;
  private final String markerKey;
  private final boolean readsByQuorum;
  private final boolean isSavedWork;
  private final long deadlineNanos;
  private final Replay replay;
  private final CallHistory history;
  private final AnswerRelease release;

  /** Null unless the turn's own call is traced. */
  private final CallTrace trace;

  /** The objects that wait for this turn, the outermost first. */
  private final List<String> callers = new ArrayList<>(0);

  /** Null while the turn is not waiting. */
  private Wait wait;

  private boolean hasUnansweredCall;
  private boolean hasTimedOutCall;

  public WaitingTurn(
      Activation activation, Request request, CallJournal journal, String turnKey, long leftNanos) {
    Call call = request.call;
    this.activation = activation;
    this.context = activation.tenancy.shared.context();
    this.messaging = activation.tenancy.shared.messaging();
    this.trace = request.trace;
    this.journal = journal;
    this.turnKey = turnKey;
    this.rivalKey = call.getRivalKey();
    this.markerKey = call.getMarkerKey();
    this.readsByQuorum = call.getQuorum();
    this.isSavedWork = request.isSavedWork();
    this.replay = new Replay(request, journal, messaging.process);
    this.history = replay.history;
    this.release = new AnswerRelease(activation.tenancy, activation.object);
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

  /** Whether a call of the turn may have changed its callee, or any object beyond. */
  public boolean mayHaveChangedOthers() {
    return history.mayHaveChangedOthers() || replay.hasAppliedCalls();
  }

  /** Whether a run that has ended so is to be thrown away, and followed by another. */
  public boolean runsAgainAfter(Outcome outcome) {
    return replay.runsAgainAfter(outcome, hasTimedOutCall);
  }

  /** The outcome of the last run, or a failure if that broke a rule of calls. */
  public Outcome checked(Outcome outcome) {
    return replay.checked(outcome);
  }

  CallLog.Builder log() {
    return replay.log();
  }

  /** Whether a call of this attempt had a fair wait, and nothing is known of what became of it. */
  public boolean hasUnansweredCall() {
    return hasUnansweredCall;
  }

  /** For an attempt that has not returned. */
  WriteBarrier.Setback setbackOf(Outcome outcome) {
    if (!mayHaveChangedOthers()) {
      return WriteBarrier.Setback.HARMLESS;
    } else if (hasUnansweredCall) {
      return WriteBarrier.Setback.UNANSWERED;
    }
    return outcome instanceof Outcome.Unavailable || history.mayRecover()
        ? WriteBarrier.Setback.OBSTACLE
        : WriteBarrier.Setback.OWN_FAILURE;
  }

  /** Whether the wanted call is of a method that writes, as far as this host's jars can tell. */
  public boolean wantsToWrite() {
    ObjectCall call = journal.wanted();
    String type = call.callee().substring(0, call.callee().indexOf('/'));
    return call.mayWrite() && !messaging.typeNamed(type).readOnlyMethods().contains(call.method());
  }

  /** The turn has ended in this batch, and no further attempt at it will run. */
  public void settled(long batch) {
    if (isSavedWork) {
      activation.tenancy.hold(batch, release);
    }
  }

  /**
   * Decides on the call that the journal wants, and adds it to the log if it is to be sent. Returns
   * false if the turn has to run again instead.
   */
  public boolean prepareCall(Runnable resume) {
    Wait next = new Wait(journal.wanted(), resume);
    boolean writes = wantsToWrite();
    next.ownAnswer = replay.loggedAnswerTo(next.id, next.key, writes);
    if (next.ownAnswer != null) {
      next.source = Source.LOG;
    } else if (writes) {
      switch (replay.admit(next.id)) {
        case SEND -> {}
        case REFUSE -> {
          next.ownAnswer = SubstitutionCheck.REFUSAL;
          next.source = Source.REFUSAL;
        }
        case RUN_AGAIN -> {
          return false;
        }
      }
    }
    wait = next;
    return true;
  }

  /**
   * Makes the prepared call, once this batch has been applied. The turn is resumed when the journal
   * has the answer, unless the activation has ended.
   */
  public void callOut(long batch) {
    Wait started = wait;
    messaging.calls.increment();
    List<String> chain = new ArrayList<>(callers);
    chain.add(activation.object);
    int start = chain.indexOf(started.call.callee());
    if (started.ownAnswer != null) {
      Reply reply =
          started.source == Source.LOG
              ? Reply.newBuilder().setIsReadOnly(!wantsToWrite()).build()
              : Reply.newBuilder().setStatus(Status.KEY_REUSED).build();
      context.loop().execute(() -> started.end(started.ownAnswer, reply));
    } else if (start >= 0) {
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
    private final CallId id;
    private final String key;
    private final String rival;
    private final String marker;
    private final MessageId number =
        MessageId.newBuilder()
            .setEpoch(activation.epoch())
            .setNumber(++messaging.lastCallNumber)
            .build();
    private final long untilNanos;
    private final boolean isFairWait;

    /** Null unless the call is answered without asking its callee. */
    private CallAnswer ownAnswer;

    private Source source = Source.CALLEE;
    private boolean hasPassedGate;
    private boolean needsAttempt;

    /** The callee's owner has found the key unused, and has had no room for the call. */
    private boolean wasRefused;

    private int checks;
    private String lastTrouble = "";

    Wait(ObjectCall call, Runnable resume) {
      this.call = call;
      this.resume = resume;
      this.id = CallId.of(call, journal.earlierCallsLikeWanted());
      this.key = derivedFrom(turnKey);
      this.rival = derivedFrom(rivalKey);
      this.marker = derivedFrom(markerKey);
      long nowNanos = context.nanoTime();
      Duration left = Duration.ofNanos(deadlineNanos - nowNanos);
      this.untilNanos =
          nowNanos + NANOSECONDS.convert(Collections.min(List.of(call.timeout(), left)));
      this.isFairWait = untilNanos - nowNanos >= FAIR_WAIT_NANOS;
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
      // If the call has timed out at the gate, the journal may be in use by the turn's next run.
      if (isCurrent()) {
        hasPassedGate = true;
        attempt();
      }
    }

    @Override
    public void abandon() {}

    private boolean isCurrent() {
      return equals(wait) && !activation.isClosed();
    }

    private boolean mayProbe() {
      return isCurrent() && activation.tenancy.isValid();
    }

    /** The callee's snapshot must not have a call from a turn that the caller's snapshot lacks. */
    private boolean maySend() {
      return mayProbe() && !activation.tenancy.holdsMessages();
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
              .setReadOnly(!call.mayWrite())
              .setCallNumber(number)
              .setUnorderedFingerprint(id.fingerprint())
              .setIsSavedWork(isSavedWork)
              .setInsists(history.insistsOn(id))
              .addAllClockReadings(journal.clockReadings());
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
        if (reply.getEpoch() != 0 && !reply.getIsReadOnly()) {
          release.add(call.callee(), key, reply.getValue().size());
        }
        hasTimedOutCall |= isCurrent() && reply.getStatus() == Status.CALLEE_TIMED_OUT;
        hasUnansweredCall |= isCurrent() && reply.getHasUnansweredCall();
        end(answer, reply);
      } else {
        wasRefused |= reply.getStatus() == Status.OVERLOADED && reply.getEpoch() != 0;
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
        hasTimedOutCall = true;
        hasUnansweredCall |= isFairWait && !wasRefused;
        end(new CallAnswer.Failed(CallAnswer.TIMEOUT, "it did not answer in time" + lastTrouble));
        return;
      }
      // At each of the first checks, and then less often, so as not to press a callee in trouble.
      if (++checks <= 4 || checks % 4 == 0) {
        if (needsAttempt) {
          attempt();
        } else if (hasPassedGate) {
          new DeadlockProbe(activation, this::mayProbe).start(call.callee());
        }
      }
      scheduleCheck();
    }

    void end(CallAnswer answer) {
      end(answer, Reply.getDefaultInstance());
    }

    private void end(CallAnswer answer, Reply reply) {
      if (isCurrent()) {
        wait = null;
        replay.answered(id, answer, reply, source);
        resume.run();
      }
    }
  }
}
