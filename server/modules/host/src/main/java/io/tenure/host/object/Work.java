package io.tenure.host.object;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.cluster.Context;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.alarms.StepAlarms;
import io.tenure.host.calls.KeptAnswers;
import io.tenure.host.idempotency.StrangersKeys;
import io.tenure.host.idempotency.UsualSpelling;
import io.tenure.host.outbox.DeadLetterWork;
import io.tenure.host.outbox.IncomingMessage;
import io.tenure.host.outbox.OutboxDispatcher;
import io.tenure.host.reply.Replies;
import io.tenure.host.rooms.RawCall;
import io.tenure.host.turn.ClosedSockets;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.RawSocketRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.payload.StreamCalls;
import io.tenure.payload.YjsCalls;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.SqlEngine;
import io.tenure.runtime.Sweeps;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.Call;
import io.tenure.wire.EraseRequest;
import io.tenure.wire.Erased;
import io.tenure.wire.Formats;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.Status;
import io.tenure.wire.Transaction;
import io.tenure.wire.TransactionState;
import io.tenure.wire.TurnKeys;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The kinds of work that take a turn at an object. Each reads and writes only the {@link Turn} that
 * it is given. The {@link TurnRunner} alone loads state, runs the object's code and commits.
 *
 * <p>A turn has up to three parts: {@link #prepare}, the object's code, and {@link #record}. The
 * first two are repeated, on a new {@code Turn}, whenever state had to be loaded or another object
 * called.
 */
public sealed interface Work {

  /**
   * Decides whether the object's code runs, and writes what has to come before that.
   *
   * @throws TurnState.NotLoaded if state has to be fetched first
   */
  Start prepare(Request request, Activation activation, Turn turn);

  /** What is run, on whichever thread, if {@link #prepare} says so. */
  default Supplier<Outcome> code(Request request, Activation activation, Turn turn) {
    return activation.live().code(activation.type(), request, turn);
  }

  /**
   * Adds what has to be saved with the outcome, and may change the reply. Unless the code has
   * returned, the turn is an empty one, and cannot be read.
   */
  default void record(
      Request request, Activation activation, Turn turn, Outcome outcome, Reply.Builder reply) {}

  default OutboxAllowance outboxAllowance(Request request) {
    return OutboxAllowance.forCallFrom(request.call.getOrigin());
  }

  default Arguments arguments(Request request) {
    return request.arguments();
  }

  /**
   * Whether it is tried until it takes effect, as an alarm, a hook or a message is, or was called
   * by such work.
   */
  default boolean isSaved(Request request) {
    return request.call.getOrigin().getIsSavedWork();
  }

  /**
   * Whether a retry has to take the recorded failure of an independent call as it is. Only hooks,
   * alarms and their callees need not. They are tried again after a throw and may keep their keys,
   * so they would fail for ever.
   */
  default boolean keepsIndependentFailures(Request request) {
    return switch (this) {
      case Planned _, Ring _ -> false;
      case Deliver _ -> true;
      default -> !isSaved(request) || request.call.getOrigin().getKeepsIndependentFailures();
    };
  }

  /** Whether saved work that has ended so is never tried again. */
  default boolean isOverAfter(Outcome outcome) {
    return outcome instanceof Outcome.Returned;
  }

  /** How the turn ends if it comes to a call of another object. Null if it may call. */
  default Outcome refusalOfCalls() {
    return null;
  }

  /** The same, for an independent call that may write, be it the turn's own or a callee's. */
  default Outcome refusalOfIndependentCalls() {
    return null;
  }

  /** The keys that are the same in every attempt at this turn, on any host. They may be empty. */
  default TurnKeys keys(Request request) {
    if (request.standInKey() != null) {
      return TurnKeys.newBuilder().setKey(request.standInKey()).build();
    }
    return keysIn(request.needsKeyCheck() ? request.call : Call.getDefaultInstance());
  }

  /** The keys from which those of its independent calls follow. */
  default TurnKeys independentKeys(Request request) {
    String ofSender = StrangersKeys.keyOfSender(request);
    if (ofSender != null) {
      return only(ofSender);
    }
    return request.usualSpelling == null ? keys(request) : keysIn(UsualSpelling.keysOf(request));
  }

  /** See {@link Request#hasChainedKeys}. */
  default boolean hasChainedKeys(Request request, boolean ifUndecided) {
    if (request.call.hasOrigin()) {
      return request.call.getOrigin().getHasChainedKeys();
    }
    KeyRecord earlier = request.earlierAttempt();
    return earlier.getMayHaveChangedOthers() ? earlier.getHasChainedKeys() : ifUndecided;
  }

  private static TurnKeys keysIn(Call call) {
    return TurnKeys.newBuilder()
        .setKey(call.getKey())
        .setRivalKey(call.getRivalKey())
        .setMarkerKey(call.getMarkerKey())
        .build();
  }

  private static TurnKeys only(String key) {
    return TurnKeys.newBuilder().setKey(key).build();
  }

  private static Outcome noResult() {
    return new Outcome.Returned(ByteString.copyFromUtf8("null"));
  }

  private static Start runUnlessQuarantined(Request request, Activation activation) {
    if (activation.isUnhindered()) {
      return Start.RUN_CODE;
    }
    Optional<Outcome> refusal = activation.quarantineRefusal().or(activation::presenceRefusal);
    return refusal.isPresent()
        ? new Start.End(refusal.get())
        : runAfterFirstPresence(request, activation);
  }

  /** For a message or a socket, which would take a failure as final. */
  private static Start runOrPostpone(Request request, Activation activation) {
    return activation.quarantineRefusal().isPresent()
        ? Start.answer(Replies.error(Status.POSTPONED, "the object is quarantined"))
        : runAfterFirstPresence(request, activation);
  }

  /**
   * All of an object's code passes here. The first change of presence makes an object forget
   * things, so only a turn that the last owner had begun may come before it.
   */
  private static Start runAfterFirstPresence(Request request, Activation activation) {
    if (!activation.awaitsFirstPresence()
        || (request.alarm() != null && request.alarm().isOnlyForInterrupted())
        || (request.work instanceof Planned(TurnPlan plan) && plan.precedesAllCode())) {
      return Start.RUN_CODE;
    }
    return new Start.End(
        Outcome.notRun(
            activation
                .presenceRefusal()
                .map(Outcome.Failed::detail)
                .orElse("the object's onPresence has to run first")));
  }

  /** A method that a client or a plain call asks for, or a hook for sockets. */
  enum Invoke implements Work {
    METHOD;

    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      Reply.Builder mistake = request.mistake();
      if (mistake == null && request.isForOwnMethod()) {
        return runUnlessQuarantined(request, activation);
      } else if (mistake == null
          && WebAccess.needsExistingObject(request)
          && !activation.live().exists(turn)) {
        return Start.answer(WebAccess.noSuchObject());
      } else if (mistake == null
          && request.call.getMethod().equals(Methods.CONNECT)
          && !request.type().hasHook(ObjectType.CONNECT_HOOK)) {
        // A deploy has removed the hook since the socket joined.
        return new Start.End(noResult());
      } else if (mistake == null) {
        return request.call.getMethod().equals(Methods.CONNECT)
            ? runOrPostpone(request, activation)
            : runUnlessQuarantined(request, activation);
      }
      // Another jar may have the method, and a socket's call must not apply behind its next one.
      return request.call.hasOrder() && mistake.getStatus() == Status.UNKNOWN_METHOD
          ? Start.recorded(mistake, request, activation)
          : Start.answer(mistake);
    }
  }

  /** A raw socket's admission, message or close, or the upkeep of its stream. */
  record Raw(RawCall call) implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      Reply.Builder reply =
          request.mistake() != null
              ? request.mistake()
              : call.prepare(activation, activation.rawSockets(), request.subscription(), turn);
      if (reply != null) {
        return Start.answer(reply);
      }
      return call.isConnect()
          ? runOrPostpone(request, activation)
          : runUnlessQuarantined(request, activation);
    }

    @Override
    public Arguments arguments(Request request) {
      return call.argumentsFrom(request.arguments());
    }

    @Override
    public void record(
        Request request, Activation activation, Turn turn, Outcome outcome, Reply.Builder reply) {
      call.record(activation.rawSockets(), turn, outcome, reply);
    }
  }

  /** A call in another object's transaction. Its changes are not committed, but kept as a step. */
  record Step(StepAlarms alarms) implements Work {
    public Step() {
      this(new StepAlarms());
    }

    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      Transaction transaction = request.call.getOrigin().getTransaction();
      if (request.mistake() != null) {
        return Start.answer(request.mistake());
      } else if (activation.participant().hasLostStepOf(transaction)) {
        return Start.answer(Replies.aborted());
      } else if (activation.isLocked() && !request.isReadOnly()) {
        alarms.readStored(turn);
      }
      activation.participant().beginCall(transaction, turn, /* mayWrite= */ !request.isReadOnly());
      return runUnlessQuarantined(request, activation);
    }

    @Override
    public void record(
        Request request, Activation activation, Turn turn, Outcome outcome, Reply.Builder reply) {
      alarms.restoreKeysIn(turn);
    }

    @Override
    public TurnKeys independentKeys(Request request) {
      Transaction transaction = request.call.getOrigin().getTransaction();
      return transaction.hasCalleeKeys() ? transaction.getCalleeKeys() : keys(request);
    }
  }

  /** It runs no code. An edge learns the number of the last event, and may subscribe. */
  record Join() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      if (request.mistake() != null) {
        return Start.answer(request.mistake());
      }
      Reply.Builder reply = Replies.ok().setLastEvent(turn.lastEvent());
      long lastGone = activation.live().lastDeletedEvent();
      boolean isYjs = request.type().isYjsRoom() || YjsCalls.isBuiltIn(request.call.getObject());
      reply.setLastDeletedEvent(isYjs ? Sweeps.lastDeletedEvent(turn, lastGone) : lastGone);
      reply.setAdmitsSockets(request.type().hasHook(ObjectType.CONNECT_HOOK));
      if (request.call.hasSubscribe()) {
        reply.setHasSentToSockets(turn.hasSentToSockets());
        reply.setCloses(
            ClosedSockets.missedBy(request.call.getSubscribe(), turn).forLane(request.edge));
        if (!activation
            .tenancy
            .shared
            .subscriptions()
            .start(request.edge, request.call, activation)) {
          return Start.answer(Replies.NO_MEMORY.toBuilder());
        }
        reply.setSubscribed(true).addAllReadOnlyMethods(request.type().readOnlyMethods());
        reply.addAllReadOnlyMethods(request.type().isYjsRoom() ? YjsCalls.READS : List.of());
        reply.setWantsIds(request.type().hasHook(ObjectType.PRESENCE_HOOK));
      }
      return Start.answer(reply);
    }
  }

  /** It runs no code, and so works for an object that is quarantined or cannot read its state. */
  record Delete() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      var left = request.type().rowsLeftByDeletion(turn);
      turn.deleteObject();
      left.forEach(turn::put);
      if (activation.rawSocketsOrNull() != null) {
        RawSocketRows.voidStreams(turn);
      }
      new RestoreRows(turn).discardUpload();
      return new Start.End(noResult());
    }
  }

  /** See {@link Methods#ERASE}. */
  record Erase() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      EraseRequest asked;
      try {
        asked = EraseRequest.parseFrom(request.call.getArguments());
      } catch (InvalidProtocolBufferException _) {
        return Start.answer(Replies.error(Status.BAD_REQUEST, "this is not a request to erase"));
      }
      Erased erased =
          new Erasure(turn, () -> new Delete().prepare(request, activation, turn)).serve(asked);
      return new Start.End(new Outcome.Returned(ByteString.copyFromUtf8(erased.toJson())));
    }
  }

  /** It is recorded under its key, so that a delayed copy cannot end a later quarantine. */
  record EndQuarantine() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      activation.live().setQuarantine(Quarantine.NONE, turn);
      return new Start.End(noResult());
    }
  }

  /** An operator lists, discards or resends dead letters. */
  record DeadLetters() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      return Start.answer(new DeadLetterWork(activation, request.call).prepare(turn));
    }
  }

  /** An operator uploads a piece of a state that is to replace the object's. */
  record Restore() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {

      var rows = new RestoreRows(turn);
      Context context = activation.tenancy.shared.context();
      Reply.Builder reply =
          rows.serve(
              request.call.getArguments(),
              activation.tenancy,
              context.loop().wallMillis(),
              activation.live(),
              request.type());
      activation.live().isBeingRestored = rows.isDecided();
      return Start.answer(reply);
    }
  }

  /** An operator reads the object's database. That passes a quarantine, and earns no strike. */
  record QueryDatabase() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      return Start.RUN_CODE;
    }

    @Override
    public Supplier<Outcome> code(Request request, Activation activation, Turn turn) {
      return () -> SqlEngine.INSTALLED.orElseThrow().query(request.call.getArguments(), turn);
    }
  }

  /** The first of the object's alarms that is due, if any is. */
  record Ring(AlarmAttempt alarm) implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      try {
        if (activation.tenancy.shared.holdsSavedWork() || !alarm.choose(turn)) {
          return Start.answer(Replies.ok());
        }
      } catch (AlarmTable.Damaged damage) {
        return Start.answer(Replies.error(Status.OBJECT_FAILED, damage.getMessage()));
      }
      if (alarm.isAnotherThanBefore()) {
        request.beginAnotherTurn();
      }
      alarm.removeIn(turn);
      if (isSweep()) {
        new RestoreRows(turn).noteSweep(activation.live());
        return Start.RUN_CODE;
      }
      Start start =
          request.type().hasHook(ObjectType.ALARM_HOOK)
              ? runUnlessQuarantined(request, activation)
              : new Start.End(new Outcome.Failed("this jar has no onAlarm for it"));
      alarm.setRunsCode(start instanceof Start.RunCode);
      return start;
    }

    @Override
    public Supplier<Outcome> code(Request request, Activation activation, Turn turn) {
      if (!isSweep()) {
        return Work.super.code(request, activation, turn);
      }
      var moment =
          new Sweeps.Moment(
              activation.wallMillis(),
              activation.live().lastDeletedEvent(),
              hasSixthFormat(activation));
      return () -> Sweeps.run(turn, moment);
    }

    private static boolean hasSixthFormat(Activation activation) {
      return activation.tenancy.shared.context().layout().map().getFormat() >= Formats.SIXTH;
    }

    boolean marksSweep(Activation activation) {
      return isSweep() && hasSixthFormat(activation);
    }

    private boolean isSweep() {
      return alarm.name().equals(AlarmTable.SWEEP);
    }

    @Override
    public void record(
        Request request, Activation activation, Turn turn, Outcome outcome, Reply.Builder reply) {
      HostContext shared = activation.tenancy.shared;
      if (outcome.isAttempt() && marksSweep(activation)) {
        turn.markAsSweep();
      }
      if (!outcome.isAttempt()) {
        alarm.holdBackIn(turn);
      } else if (outcome instanceof Outcome.Unavailable(_, boolean hasCalledOut, _)
          && hasCalledOut) {
        alarm.awaitCalleeIn(turn, shared.context().random().nextDouble());
      } else if (!(outcome instanceof Outcome.Returned)) {
        boolean renewsKey =
            !(outcome instanceof Outcome.Unavailable)
                && alarm.runsCode()
                && (request.calls() == null || request.calls().startsAfreshIn(turn));
        alarm.postponeIn(turn, shared.context().random().nextDouble(), renewsKey);
      }
    }

    @Override
    public Arguments arguments(Request request) {
      return alarm.arguments();
    }

    @Override
    public boolean isSaved(Request request) {
      return true;
    }

    @Override
    public TurnKeys keys(Request request) {
      return only(alarm.callKey());
    }

    @Override
    public TurnKeys independentKeys(Request request) {
      return only(alarm.independentCallKey());
    }

    @Override
    public boolean hasChainedKeys(Request request, boolean ifUndecided) {
      return alarm.callKey().isEmpty() ? ifUndecided : alarm.hasChainedKeys();
    }
  }

  /** A message from another object. */
  record Deliver(IncomingMessage message) implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      Reply.Builder reply = message.prepare(turn, request.mistake());
      return reply != null ? Start.answer(reply) : runOrPostpone(request, activation);
    }

    @Override
    public OutboxAllowance outboxAllowance(Request request) {
      return message.outboxAllowance();
    }

    @Override
    public void record(
        Request request, Activation activation, Turn turn, Outcome outcome, Reply.Builder reply) {
      if (isOverAfter(outcome)) {
        message.record(turn, outcome, reply);
      }
    }

    @Override
    public boolean isSaved(Request request) {
      return true;
    }

    @Override
    public boolean isOverAfter(Outcome outcome) {
      return !(outcome instanceof Outcome.Unavailable);
    }

    @Override
    public TurnKeys keys(Request request) {
      return only(message.callKey());
    }

    @Override
    public boolean hasChainedKeys(Request request, boolean ifUndecided) {
      return request.call.getOrigin().getEnvelope().getHasChainedKeys();
    }
  }

  /** Another object will not repeat some of its calls. See {@link KeptAnswers}. */
  record Release() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      KeptAnswers.release(request.call, activation, turn);
      return Start.answer(Replies.ok());
    }

    @Override
    public boolean isSaved(Request request) {
      return true;
    }
  }

  /** The host's own bookkeeping, or a hook that comes with some. */
  record Planned(TurnPlan plan) implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      Reply.Builder reply = plan.prepare(turn);
      return reply != null ? Start.answer(reply) : runOrPostpone(request, activation);
    }

    @Override
    public OutboxAllowance outboxAllowance(Request request) {
      return plan.outboxAllowance();
    }

    @Override
    public void record(
        Request request, Activation activation, Turn turn, Outcome outcome, Reply.Builder reply) {
      if (!(outcome instanceof Outcome.Unavailable why)) {
        plan.record(turn, outcome, reply);
      } else if (why.isAttempt()) {
        plan.cutShort(turn, why);
      } else {
        plan.heldBack();
      }
    }

    @Override
    public boolean isOverAfter(Outcome outcome) {
      return plan.isOverAfter(outcome);
    }

    @Override
    public Outcome refusalOfCalls() {
      return plan.refusalOfCalls();
    }

    @Override
    public Outcome refusalOfIndependentCalls() {
      return plan.refusalOfIndependentCalls();
    }

    @Override
    public Arguments arguments(Request request) {
      return plan.arguments();
    }

    @Override
    public boolean isSaved(Request request) {
      return true;
    }

    @Override
    public TurnKeys keys(Request request) {
      return only(plan.callKey());
    }

    @Override
    public boolean hasChainedKeys(Request request, boolean ifUndecided) {
      return plan.hasChainedKeys();
    }
  }

  /**
   * A request to prepare, a verdict, or a callee's question. It needs no load, and passes the
   * queue, locks, quarantine and shedding. Otherwise two objects could wait for each other for
   * ever.
   */
  record Signalled() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      Signal signal = request.call.getOrigin().getSignal();
      if (signal.getStep().getEpoch() > activation.epoch()) {
        // This owner has been replaced, and cannot know whether its successor has prepared.
        return Start.answer(Tenancy.NOT_HERE.toBuilder());
      }
      Reply.Builder reply = Replies.ok();
      switch (request.call.getMethod()) {
        case Methods.PREPARE ->
            reply.setTransactionState(activation.participant().prepare(signal, turn));
        case Methods.CHECK ->
            reply.setTransactionState(
                activation.confirms(signal)
                    ? TransactionState.TRANSACTION_OPEN
                    : TransactionState.TRANSACTION_ABORTED);
        case Methods.VERDICT -> activation.participant().resolve(signal, turn);
        default ->
            reply.setTransactionState(
                activation.decisions().stateOf(signal.getTransaction().getAttempt()));
      }
      return Start.answer(reply);
    }
  }

  /** An edge asks for more of a response that an effect writes. */
  record ReadStream() implements Work {
    @Override
    public Start prepare(Request request, Activation activation, Turn turn) {
      OutboxDispatcher outbox = activation.outboxOrNull();
      boolean isReader =
          outbox != null
              && StreamCalls.Credit.in(request.call.getArguments())
                  .filter(outbox::take)
                  .isPresent();
      return Start.answer(
          isReader ? Replies.ok() : Replies.error(Status.NOT_FOUND, "the stream is over"));
    }
  }
}
