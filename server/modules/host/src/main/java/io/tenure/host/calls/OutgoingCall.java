package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import io.tenure.host.calls.legacy.UnnamedCalls;
import io.tenure.host.idempotency.Fingerprints;
import io.tenure.host.reply.Replies;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Call;
import io.tenure.wire.CallProgress;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.ListedStep;
import io.tenure.wire.MessageId;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.Transaction;
import io.tenure.wire.TurnAge;
import io.tenure.wire.TurnKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One call of a turn as it goes to its callee, and what the reply to it means. */
final class OutgoingCall {
  private static final ByteString NO_ARGUMENTS = ByteString.copyFromUtf8("{}");
  private static final ByteString NO_RESULT = ByteString.copyFromUtf8("null");

  /**
   * The callee takes a call for a repeat if this is the same. It stands for the name, or else for
   * the method and the arguments, in whatever order a set's elements are listed.
   */
  final long fingerprint;

  /** A {@linkplain CallKeys#nameOf digest}, or empty if the call has no name. */
  final String name;

  /** A named call of work from an earlier release is not. See {@link UnnamedCalls}. */
  final boolean isKeyedByName;

  private final CallingObject caller;
  private final ObjectCall wanted;
  private final Call.Builder call = Call.newBuilder();
  private final ObjectOrigin.Builder origin = ObjectOrigin.newBuilder();

  OutgoingCall(
      CallingObject caller,
      CallingRequest request,
      ObjectCall wanted,
      boolean mayWrite,
      Map<String, Long> firstFingerprints) {
    this.caller = caller;
    this.wanted = wanted;
    this.name = wanted.isNamed() ? CallKeys.nameOf(caller.object(), wanted) : "";
    this.isKeyedByName = wanted.isNamed() && request.hasNamedKeys();
    this.fingerprint =
        isKeyedByName
            ? Hashes.of(name)
            : Objects.requireNonNullElseGet(
                firstFingerprints.get(name), () -> Fingerprints.unorderedOf(wanted));
    // A write needs no clock, so neither may any answer that it rests on.
    call.setObject(wanted.callee())
        .setMethod(wanted.method())
        .setArguments(wanted.arguments())
        .setQuorum(request.call.getQuorum() || !request.isReadOnly());
    origin
        .setObject(caller.object())
        .setReadOnly(!mayWrite)
        .setCallNumber(caller.nextId())
        .setUnorderedFingerprint(fingerprint)
        .setHasNamedKeys(request.hasNamedKeys())
        .setHasNewIds(request.hasNewIds(caller.tenancy().context().layout()))
        .setIsSavedWork(request.isSavedWork());
    request.outboxAllowance().passOn(origin);
    ObjectOrigin above = request.call.getOrigin();
    if (request.call.hasOrigin() && !above.hasEnvelope()) {
      origin.addAllWaiting(above.getWaitingList()).addWaiting(above.getObject());
    }
    if (request.trace() != null) {
      request.trace().passOn(call);
    }
  }

  /** Whether both have the same callee, method and arguments. */
  private boolean isLike(OutgoingCall other) {
    return fingerprint == other.fingerprint && wanted.callee().equals(other.wanted.callee());
  }

  /** The failure of a call that could only wait for its own turn. */
  Optional<CallAnswer> cycleIn(CallProgress progress) {
    List<String> chain = new ArrayList<>(origin.getWaitingList());
    chain.add(caller.object());
    int start = chain.indexOf(wanted.callee());
    boolean isLocked = wanted.isIndependent() && objectsIn(progress).contains(wanted.callee());
    if (start < 0 && !isLocked) {
      return Optional.empty();
    }
    caller.tenancy().messaging().cycles.increment();
    return Optional.of(
        start >= 0
            ? CallAnswer.cycle(chain.subList(start, chain.size()))
            : new CallAnswer.Failed(
                "cycle",
                "this turn has locked that object, so an independent call would wait for ever"));
  }

  MessageId number() {
    return origin.getCallNumber();
  }

  String key() {
    return call.getKey();
  }

  /** An independent callee has nothing of this turn but its arguments. */
  void passOnTime() {
    origin.setKnowsTime(!wanted.isIndependent() || !NO_ARGUMENTS.equals(wanted.arguments()));
  }

  void setInsists(boolean insists) {
    origin.setInsists(insists);
  }

  void keepIndependentFailures() {
    origin.setKeepsIndependentFailures(true);
  }

  void setNotesEveryCall(boolean notes) {
    origin.setNotesEveryCall(notes);
  }

  void setAge(TurnAge age) {
    origin.setAge(age);
  }

  /** The callee only looks the key up, in case an earlier attempt made this call as a plain one. */
  void makePartOf(Transaction.Builder transaction, TurnKeys turnKeys, CallJournal journal) {
    origin.setTransaction(transaction);
    origin
        .getTransactionBuilder()
        .addCallers(ListedStep.newBuilder().setObject(caller.object()).setStep(number()));
    setKeys(
        CallKeys.ofCall(
            turnKeys, caller.object(), wanted.method(), journal.earlierCallsLikeWanted()));
  }

  /** Gives the callee the keys for its random ids and its independent calls. */
  void chainCalleeKeys(TurnKeys own, CallJournal journal) {
    origin
        .setHasChainedKeys(true)
        .getTransactionBuilder()
        .setCalleeKeys(
            CallKeys.ofCallee(own, caller.object(), wanted, journal.earlierCallsLikeWanted()));
  }

  /** Gives the callee the random ids that it will also get if the spare key becomes the turn's. */
  void passOnSpareKey(TurnKeys spare, CallJournal journal) {
    origin.setSpareKey(
        CallKeys.ofCall(spare, caller.object(), wanted.method(), journal.earlierCallsLikeWanted())
            .getKey());
  }

  void makeIndependentOf(Transaction.Builder transaction) {
    CallProgress progress = transaction.getProgress();
    // The locked objects wait for this call too, so the callee's own calls must not reach them.
    List<String> waiting =
        Stream.concat(objectsIn(progress).stream(), origin.getWaitingList().stream())
            .distinct()
            .toList();
    origin.setIsIndependent(true).clearWaiting().addAllWaiting(waiting);
  }

  /** Gives an independent call the keys that it had before the fourth format. */
  void deriveKeysFromRoot(Transaction.Builder transaction) {
    setKeys(
        IndependentCalls.nextKeys(
            transaction, Stream.empty(), transaction.getId().getRoot(), wanted, fingerprint));
  }

  /**
   * Gives an independent call keys that name its caller, since its method can ask who that is.
   *
   * @param earlier the turn's own independent calls. The transaction lists none that only read
   */
  void deriveKeysOfCaller(
      Transaction.Builder transaction, TurnKeys own, List<OutgoingCall> earlier) {
    // Two roots may have the same key.
    String root = transaction.getId().getRoot();
    String names = root.equals(caller.object()) ? root : root + "\0" + caller.object();
    List<String> alike = earlier.stream().filter(this::isLike).map(it -> it.call.getKey()).toList();
    setKeys(IndependentCalls.nextKeys(transaction, alike.stream(), names, wanted, fingerprint));
    // A call that may only read has no use for its key, and takes its random ids from the spare
    // one.
    TurnKeys spare =
        CallKeys.ofIndependentCall(own, caller.object(), wanted, fingerprint, alike.size());
    origin.setHasChainedKeys(true).setSpareKey(spare.getKey());
  }

  /** Gives a named call its keys, in which its arguments play no part. */
  void deriveKeysFromName(Transaction.Builder transaction, TurnKeys own) {
    setKeys(CallKeys.ofNamedCall(transaction.getRootKeys(), transaction.getId().getRoot(), name));
    origin
        .setHasChainedKeys(true)
        .setSpareKey(CallKeys.ofNamedCall(own, caller.object(), name).getKey());
  }

  /** Names the record that the callee may have of this call. */
  private KeyedCall.Builder keyed() {
    KeyedCall.Builder keyed =
        KeyedCall.newBuilder().setCallee(wanted.callee()).setKey(call.getKey()).setName(name);
    return wanted.isIndependent() ? keyed.setFingerprint(fingerprint) : keyed;
  }

  KeyedCall.Builder announcement(CallProgress progress) {
    return keyed()
        .setKind(UnnamedCalls.kindOf(wanted))
        .setFollowsRandomId(progress.getHasRandomId());
  }

  private void setKeys(TurnKeys keys) {
    call.setKey(keys.getKey()).setRivalKey(keys.getRivalKey()).setMarkerKey(keys.getMarkerKey());
  }

  Exchange exchange(long timeoutNanos, Consumer<Reply> then) {
    return new Exchange(
        caller,
        call.setOrigin(origin),
        timeoutNanos,
        it -> it.getStatus() == Status.ABORTED || Replies.answerIn(it) != null,
        then);
  }

  /** A call that got no answer adds no step to the list, and so is never applied. */
  CallProgress.Builder progressAfter(CallProgress before, Reply reply, boolean seemsToOnlyRead) {
    boolean isReported = origin.hasTransaction() && reply.hasProgress();
    CallProgress.Builder after = (isReported ? reply.getProgress() : before).toBuilder();
    if (origin.hasTransaction() && reply.getStatus() == Status.EXPIRED) {
      after.addLocked(wanted.callee());
    }
    if (!reply.getRefusalOfNames().isEmpty()) {
      after.setRefusal(reply.getRefusalOfNames());
    }
    boolean mayBeRecorded =
        origin.hasTransaction()
            ? reply.getIsRepeat()
            : !origin.getReadOnly() && !reply.getIsReadOnly();
    if (mayBeRecorded) {
      after.addKeyedCalls(
          keyed()
              .setAnswerBytes(reply.getValue().size())
              .setSeemsToOnlyRead(seemsToOnlyRead && reply.getStatus() != Status.OK)
              .setIsFreeOfNames(
                  (name.isEmpty() || isTrustedFailure(reply)) && deniesNamedCalls(reply))
              .setHasSucceeded(reply.getStatus() == Status.OK)
              .setIsOldFailure(reply.getIsRepeat() && reply.getStatus() != Status.OK)
              .setChangedNothing(!mayHaveApplied(reply) && !reply.getMayHaveChangedOthers()));
    }
    return after;
  }

  /**
   * Whether the reply may hold a reading of the clock that a retry would not get again. A retry
   * gets a recorded answer as it was, and no result or a timeout holds nothing.
   */
  boolean bringsTime(Reply reply) {
    boolean isRecorded = wanted.isIndependent() && !reply.getIsReadOnly();
    boolean isEmpty = reply.getStatus() == Status.OK && NO_RESULT.equals(reply.getValue());
    return reply.getKnowsTime() && !isRecorded && !isEmpty && !isTimeout(reply);
  }

  CallAnswer answerIn(Reply reply) {
    if (reply.getStatus() != Status.EXPIRED) {
      return Replies.answerIn(reply);
    }
    String detail = "it did not answer in time";
    if (!reply.getValue().isEmpty()) {
      detail += " (" + reply.getValue().toStringUtf8() + ")";
    } else {
      detail += ". Other turns may have locked it. " + Replies.CONTENTION_REMEDIES;
    }
    return new CallAnswer.Failed(CallAnswer.TIMEOUT, detail);
  }

  /**
   * For a plain call. A key that has been used may have been used by an earlier attempt at this
   * turn.
   */
  static boolean mayHaveApplied(Reply reply) {
    return !reply.getIsReadOnly()
        && switch (reply.getStatus()) {
          case OK, KEY_EXPIRED, KEY_REUSED -> true;
          default -> isTimeout(reply);
        };
  }

  /** An earlier release, or a record that it has left, is silent about the callee's named calls. */
  private boolean isTrustedFailure(Reply reply) {
    return origin.getNotesEveryCall()
        && (reply.getStatus() == Status.REJECTED || reply.getStatus() == Status.OBJECT_FAILED);
  }

  /**
   * Only an answer that ends the callee's turn tells. A key that is spent has no turn to repeat.
   */
  private static boolean deniesNamedCalls(Reply reply) {
    return switch (reply.getStatus()) {
      case OK, REJECTED, OBJECT_FAILED, KEY_EXPIRED, KEY_REUSED ->
          !reply.getMayHaveAppliedNamedCall();
      default -> false;
    };
  }

  static boolean isTimeout(Reply reply) {
    return reply.getStatus() == Status.EXPIRED || reply.getStatus() == Status.CALLEE_TIMED_OUT;
  }

  private static List<String> objectsIn(CallProgress progress) {
    return progress.getStepsList().stream().map(ListedStep::getObject).toList();
  }
}
