package io.tenure.host.calls;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.cluster.Context;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.calls.legacy.PlainCalls;
import io.tenure.host.turn.CallingTurns;
import io.tenure.host.turn.Messaging;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.runtime.outgoing.TurnClock;
import io.tenure.wire.Call;
import io.tenure.wire.CallLog;
import io.tenure.wire.CallProgress;
import io.tenure.wire.CommitDecision;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.ListedStep;
import io.tenure.wire.MessageId;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.Status;
import io.tenure.wire.StoredAnswer;
import io.tenure.wire.Transaction;
import io.tenure.wire.TurnAge;
import io.tenure.wire.TurnKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The calls of one request's turn, over all the attempts that this activation makes at it.
 *
 * <p>The code is cut short at each call, and runs again once the journal has the answer. Meanwhile
 * the turn holds no thread, but stays first in its object's queue, so the state that it saw cannot
 * change. The turn is either the root of a transaction, or was called by one and carries it on.
 *
 * <p>An attempt that meets a conflict is aborted without an outcome: its code cannot catch that,
 * and nothing records it. A root then starts afresh, and a called turn tells its caller to.
 */
public final class CallingTurn {
  /** For all of an attempt's calls together, unless its own caller has less time. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long REPLY_NANOS = Duration.ofMillis(500).toNanos();

  private static final String NEEDS_A_NAME =
      ": an independent call needs a name once its turn or a callee has read now(), since a retry"
          + " reads another time and could apply it twice. Name it, as in independently(\"charge\")";

  private static final Outcome TOO_MANY_CALLS =
      new Outcome.Failed(
          "a turn and its callees may make %d calls of methods that write"
              .formatted(CallJournal.MAX_CALLS));

  private static final Outcome CALLEES_WRITE_TOO_MUCH =
      new Outcome.Failed(
          "a turn's callees may write %d MiB together. Send messages, or call independently()"
              .formatted(Limits.CALLEES_WRITTEN_BYTES >> 20));

  private final CallingObject activation;
  private final CallingRequest request;
  private final Context context;
  private final Messaging messaging;
  private final EarlierAttempts earlier;
  private final PlainCalls plainCalls;
  private final CallAdmission admission;
  private final ObjectOrigin origin;

  /** Every attempt has the same, so the turn is the oldest in the end and cannot starve. */
  private final TurnAge age;

  /** Stands in for the key of a turn that has none. */
  private final String spareKey;

  private final boolean hasChainedKeys;

  private final IndependentCalls announced = new IndependentCalls();

  /** The independent calls that the journal has answers to. */
  private final List<OutgoingCall> independentCalls = new ArrayList<>(0);

  /** By the index of a call that has failed: the key of the independent call behind that. */
  private final Map<Integer, String> failedKeys = new HashMap<>(0);

  private CallJournal journal;

  /** Null unless an attempt is open. */
  private Transaction.Builder transaction;

  /** Likewise. */
  private CallingTurns.Place place;

  private boolean wasAdmitted;
  private boolean lacksRoom;
  private boolean isAborted;
  private Outcome refusal;
  private long deadlineNanos;
  private long ballotNanos;

  /** Each is null unless it is under way. */
  private Exchange call;

  private Ballot ballot;
  private LockCheck check;

  /** That of the latest call. */
  private MessageId callNumber;

  /** Null until all callees have voted in favour. */
  private CommitDecision decision;

  /** As the open attempt has found it. Null unless the attempt may have answers to release. */
  private OutboxHead outboxHead;

  private boolean hasPostedSpentAnswers;
  private boolean hasTimedOutCall;
  private boolean hasOutlivedKey;
  private boolean hasSavedNotice;
  private boolean hasMistakenAWrite;
  private boolean callsIndependently;
  private boolean hasAppliedPlainCall;
  private boolean hasTimeFromCallee;

  /** The journal is null unless the turn has run already. */
  private CallingTurn(
      CallingObject activation,
      CallingRequest request,
      EarlierAttempts earlier,
      CallJournal journal) {
    this.activation = activation;
    this.request = request;
    this.context = activation.tenancy().context();
    this.messaging = activation.tenancy().messaging();
    this.origin = request.call.getOrigin();
    this.earlier = earlier;
    this.plainCalls = new PlainCalls(earlier.log());
    this.journal =
        journal != null ? journal : new CallJournal(TurnClock.readingsOf(plainCalls.startOver()));
    this.hasChainedKeys = request.hasChainedKeys(/* ifUndecided= */ true);
    this.admission = new CallAdmission(activation, request, earlier, hasChainedKeys);
    // This settles it before the notice of an independent call has to say so.
    var _ = request.hasNewIds(context.layout());
    this.spareKey = request.spareKey(() -> CallKeys.fresh(context));
    this.ballotNanos = context.layout().timeouts().tenancyNanos();
    this.age =
        origin.hasAge()
            ? origin.getAge()
            : TurnAge.newBuilder()
                .setSinceMillis(messaging.ageClock.nowMillis())
                .setTieBreaker(context.random().nextLong())
                .build();
  }

  /** For a turn whose run, with this journal, has just been cut short at its first call. */
  public static CallingTurn begun(
      CallingObject activation, CallingRequest request, CallJournal journal) {
    return new CallingTurn(
        activation, request, new EarlierAttempts(CallLog.getDefaultInstance(), List.of()), journal);
  }

  /**
   * For a turn of which an earlier attempt has left a log. Returns null for any other.
   *
   * @throws TurnState.NotLoaded if a row has to be fetched first
   */
  public static CallingTurn resumed(
      CallingObject activation, CallingRequest request, TurnState state) {
    EarlierAttempts earlier = EarlierAttempts.read(request, state);
    return earlier == null
        ? null
        : new CallingTurn(activation, request, earlier, /* journal= */ null);
  }

  /**
   * Comes before each further run, and reads what {@link #record} cannot.
   *
   * @throws TurnState.NotLoaded if a row has to be fetched first
   */
  public void prepareAgain(TurnState state) {
    if (isOpen() && callsIndependently && isRoot() && request.isSavedWork()) {
      outboxHead = new OutboxRows(state).head();
    }
  }

  public CallJournal journal() {
    return journal;
  }

  public TurnAge age() {
    return age;
  }

  public boolean isOpen() {
    return transaction != null;
  }

  /**
   * Whether the open attempt has met a conflict, and only waits to be {@linkplain #abandon
   * abandoned}.
   */
  public boolean isAborted() {
    return isAborted;
  }

  /** What an independent callee tells the saved work that has called it. */
  public boolean mayHaveAppliedNamedCall() {
    return request.isCalleeOfSavedWork() && AlarmKeys.areKept(keyedCalls(), earlier.log());
  }

  /** Null unless the turn has to end with this at a call, and not run again. */
  public Outcome refusal() {
    return refusal;
  }

  /** Whether the open attempt ends at a call that lacks a name or repeats one. */
  private boolean breaksRuleOfNames() {
    return isOpen() && !transaction.getProgress().getRefusal().isEmpty();
  }

  /** Empty unless such a call also ends the turn that has called this one independently. */
  public String refusalForCaller() {
    return breaksRuleOfNames() && admission.passesOnRefusals()
        ? transaction.getProgress().getRefusal()
        : "";
  }

  /** For an alarm whose attempt has thrown. Returns whether the next is to make its calls anew. */
  public boolean startsAfreshIn(Turn saved) {
    // Code that was stopped at a call has undone nothing, and would pay again in every attempt.
    if (breaksRuleOfNames() || AlarmKeys.areKept(keyedCalls(), earlier.log())) {
      return false;
    }
    saveIfChanged(AlarmKeys.renewed(earlier.log()), saved);
    return true;
  }

  private void saveIfChanged(CallLog.Builder log, Turn saved) {
    if (!log.build().equals(earlier.log())) {
      earlier.save(log, request, saved);
    }
  }

  private List<KeyedCall> keyedCalls() {
    return isOpen() ? transaction.getProgress().getKeyedCallsList() : List.of();
  }

  /** Whether a callee has refused one of the attempt's keys as expired. */
  public boolean hasOutlivedKey() {
    return hasOutlivedKey;
  }

  /** One that is gathering votes waits for no lock, so nobody needs to abort it. */
  public boolean mayBeWounded() {
    return isOpen() && ballot == null;
  }

  /** Whether some call may stay done although the turn does not take effect. */
  public boolean mayHaveChangedOthers() {
    return callsIndependently
        || hasAppliedPlainCall
        || earlier.log().getOwnCallsCount() > 0
        || (call != null && wantsPlainWrite());
  }

  /**
   * Whether an independent call of the open attempt, or of one of its callees, may have been
   * applied. One that has only read, or has failed, does not count. Nor does a read that has timed
   * out.
   */
  public boolean hasAppliedCalls() {
    return isOpen()
        && !transaction.getProgress().getKeyedCallsList().stream()
            .allMatch(it -> it.getChangedNothing() || it.getSeemsToOnlyRead());
  }

  boolean hasChainedKeys() {
    return hasChainedKeys;
  }

  boolean hasTimeFromCallee() {
    return hasTimeFromCallee;
  }

  private boolean isRoot() {
    return !origin.hasTransaction();
  }

  /** A run has been cut short at a call. Returns false if the host has no room for it to wait. */
  public boolean tryToWait() {
    if (!isOpen()) {
      int depth = origin.hasAge() ? origin.getWaitingCount() + 1 : 0;
      int bytes = journal.wanted().arguments().size();
      place = messaging.callingTurns.tryToAdmit(request.kind(), depth, wasAdmitted, bytes);
      if (place == null) {
        return false;
      }
      wasAdmitted = true;
      open();
    }
    return place.tryToHold(journal.wanted().arguments().size());
  }

  /** Whether the host has had no room for the latest answer. */
  public boolean lacksRoom() {
    return lacksRoom;
  }

  /** Returns how the turn ends if the wanted call may not be made, or null. */
  public Outcome admitWanted() {
    Optional<Outcome> excess = excess();
    if (excess.isPresent()) {
      return excess.get();
    }
    ObjectCall wanted = journal.wanted();
    if (wanted.isNamed() && isUsed(CallKeys.nameOf(activation.object(), wanted))) {
      return refuse(
          Limits.shorten(
              "a turn may use each name for one call, but it called %s independently(\"%s\") twice"
                  .formatted(wanted, wanted.name())));
    }
    if (needsAName(wanted) && mayWrite(wanted)) {
      return refuse(Limits.shorten("calling " + wanted) + NEEDS_A_NAME);
    }
    callsIndependently |= wanted.isIndependent() && mayWrite(wanted);
    return null;
  }

  private boolean isUsed(String name) {
    return independentCalls.stream().anyMatch(it -> it.name.equals(name))
        || transaction.getProgress().getKeyedCallsList().stream()
            .anyMatch(it -> it.getName().equals(name));
  }

  /** Each turn that waits for this one ends too, so no code can catch the failure. */
  private Outcome refuse(String reason) {
    transaction.getProgressBuilder().setRefusal(reason);
    return isRoot() ? admission.endWith(reason) : new Outcome.Failed(reason);
  }

  /** Its arguments are in its key, and a retry may work out other ones. */
  private boolean needsAName(ObjectCall wanted) {
    return wanted.isIndependent() && !wanted.isNamed() && request.knowsTime(journal);
  }

  private void open() {
    transaction =
        isRoot()
            ? Transaction.newBuilder().setId(activation.decisions().begin())
            : origin.getTransaction().toBuilder();
    transaction.setFollowsPlainCalls(
        request.earlierAttempt().getMayHaveChangedOthers() || hasAppliedPlainCall);
    if (isRoot()) {
      admission.open(transaction);
    }
    long nowNanos = context.nanoTime();
    long leftNanos = Math.min(request.leftNanos(nowNanos), LONGEST_WAIT_NANOS);
    // A called turn gives up a little sooner, so that its caller still hears which call was late.
    // The margin shrinks with the depth, or it would use up a long chain's time.
    long marginNanos =
        Math.min(leftNanos / 10, REPLY_NANOS) >> Math.min(origin.getWaitingCount(), Integer.SIZE);
    deadlineNanos = nowNanos + leftNanos - (origin.hasAge() ? marginNanos : 0);
  }

  /** How the turn ends if its transaction has outgrown a limit. */
  private Optional<Outcome> excess() {
    CallProgress progress =
        isOpen() ? transaction.getProgress() : CallProgress.getDefaultInstance();
    if (progress.getWritingCalls() > CallJournal.MAX_CALLS) {
      return Optional.of(TOO_MANY_CALLS);
    }
    long bytes = 0;
    for (ListedStep step : progress.getStepsList()) {
      bytes += step.getBytes();
    }
    return bytes > Limits.CALLEES_WRITTEN_BYTES
        ? Optional.of(CALLEES_WRITE_TOO_MUCH)
        : Optional.empty();
  }

  private boolean mayWrite(ObjectCall wanted) {
    return wanted.mayWrite() && !(wanted.isIndependent() && isTakenForARead(wanted));
  }

  /**
   * Whether this host's code says that the method only reads. That does not count if an earlier
   * attempt may have applied the call under other code, or if a callee has turned out to run other
   * code. A call that would be refused as a write is always tried as a read.
   */
  private boolean isTakenForARead(ObjectCall wanted) {
    boolean mayBeARepeat = request.isSavedWork() || transaction.getFollowsPlainCalls();
    return (!mayBeARepeat || needsAName(wanted)) && seemsToOnlyRead(wanted);
  }

  private boolean seemsToOnlyRead(ObjectCall wanted) {
    return !hasMistakenAWrite && isReadOnlyHere(wanted);
  }

  private boolean isReadOnlyHere(ObjectCall wanted) {
    return messaging.typeOf(wanted.callee()).readOnlyMethods().contains(wanted.method());
  }

  private boolean wantsPlainWrite() {
    return journal.wanted().isIndependent() && mayWrite(journal.wanted());
  }

  /**
   * Returns true once, before the first independent call that may write. The root must then save a
   * notice, so that any later attempt uses the same keys, and knows that other objects may have
   * changed.
   */
  public boolean takeNeedForNotice() {
    boolean isNeeded = isRoot() && !hasSavedNotice && callsIndependently;
    hasSavedNotice |= isNeeded;
    return isNeeded;
  }

  /** An alarm's notice is a key. A client's is the record of its own key. */
  public void saveNotice() {
    AlarmAttempt alarm = request.alarm();
    activation.saveUnfinished(
        turn -> {
          if (alarm != null && alarm.callKey().isEmpty()) {
            alarm.keyIn(turn, spareKey);
          }
        });
  }

  /**
   * Makes the wanted call. The task runs when the turn can go on, unless the attempt is abandoned.
   *
   * @param mayNoticeLater whether a root can save its notice when a callee announces its call. If
   *     not, that callee gets no keys, and has the turn start over
   */
  public void callOut(boolean mayNoticeLater, Runnable resume) {
    if (hasSavedNotice || (isRoot() && mayNoticeLater)) {
      transaction.setRootKeys(independentKeys());
    }
    if (request.hasRandomId()) {
      transaction.getProgressBuilder().setHasRandomId(true);
    }
    ObjectCall wanted = journal.wanted();
    boolean isPart = !wanted.isIndependent();
    long id = PlainCalls.idOfWanted(journal);
    var outgoing =
        new OutgoingCall(
            activation, request, wanted, mayWrite(wanted), transaction.getFirstFingerprintsMap());
    CallAnswer ownAnswer =
        outgoing
            .cycleIn(transaction.getProgress())
            .orElseGet(() -> loggedAnswerTo(id, outgoing, isPart));
    messaging.calls.increment();
    if (ownAnswer != null) {
      journal.answer(ownAnswer);
      resume.run();
    } else if (wanted.isIndependent() && mayWrite(wanted) && !transaction.hasRootKeys()) {
      transaction.getProgressBuilder().setWantsRootKeys(true);
      isAborted = true;
      resume.run();
    } else {
      address(outgoing, isPart);
      Runnable send = () -> send(outgoing, id, isPart, resume);
      if (wantsPlainWrite()) {
        checkBeforeIndependentCall(outgoing, () -> (isAborted ? resume : send).run());
      } else {
        send.run();
      }
    }
  }

  private CallAnswer loggedAnswerTo(long id, OutgoingCall outgoing, boolean isPart) {
    StoredAnswer logged = plainCalls.loggedAnswerTo(id, outgoing.fingerprint, isPart);
    return logged == null ? null : StoredAnswers.answerIn(logged);
  }

  private void send(OutgoingCall outgoing, long id, boolean isPart, Runnable resume) {
    Duration left = Duration.ofNanos(deadlineNanos - context.nanoTime());
    long timeoutNanos =
        NANOSECONDS.convert(Collections.min(List.of(journal.wanted().timeout(), left)));
    callNumber = outgoing.number();
    call =
        outgoing.exchange(
            timeoutNanos,
            reply -> {
              answered(outgoing, id, isPart, reply);
              resume.run();
            });
    call.start();
  }

  /** The call may rest on any step so far, and on the state of any turn that waits for this one. */
  private void checkBeforeIndependentCall(OutgoingCall outgoing, Runnable then) {
    List<ListedStep> held = new ArrayList<>(transaction.getCallersList());
    held.addAll(transaction.getProgress().getStepsList());
    KeyedCall announcement = announcementOf(outgoing);
    if ((isRoot() && !admits(announcement)) || held.isEmpty()) {
      then.run();
    } else {
      checkLocks(held, Signal.newBuilder().setAnnounced(announcement), then);
    }
  }

  private KeyedCall announcementOf(OutgoingCall outgoing) {
    KeyedCall.Builder announcement = outgoing.announcement(transaction.getProgress());
    if (seemsToOnlyRead(journal.wanted())) {
      return announcement.setChangedNothing(true).clearFollowsRandomId().build();
    } else if (!request.keepsIndependentFailures()) {
      announcement.addAllFollowsFailures(HookFailures.failuresIn(transaction.getProgress()));
    }
    return announcement.setKnowsTime(request.knowsTime(journal)).build();
  }

  /** Every independent call of a transaction passes here, at its root. */
  private boolean admits(KeyedCall call) {
    isAborted = isAborted || !admission.admits(call, transaction);
    refusal = admission.refusal();
    return !isAborted;
  }

  /**
   * Whether the outcome may rest on steps that it drops, so that no ballot will ask for them. A
   * turn that will be tried again as it is has said nothing, and code that cannot be stopped must
   * not run again.
   */
  public boolean needsLockCheck(Outcome outcome) {
    boolean isThrow =
        switch (outcome) {
          case Outcome.Returned _, Outcome.Unavailable _ -> false;
          case Outcome.Harmed harm -> !harm.stillRuns();
          default -> true;
        };
    return isThrow && isOpen() && !stepsOfOwnCalls().isEmpty();
  }

  /** The task runs when the throw may count, or when the attempt {@link #isAborted}. */
  public void checkBeforeThrow(Runnable then) {
    checkLocks(stepsOfOwnCalls(), Signal.newBuilder(), then);
  }

  /** The others stay on the list of this turn's caller, who answers for them. */
  private List<ListedStep> stepsOfOwnCalls() {
    List<ListedStep> before = origin.getTransaction().getProgress().getStepsList();
    return transaction.getProgress().getStepsList().stream()
        .filter(it -> !before.contains(it))
        .toList();
  }

  private void checkLocks(List<ListedStep> held, Signal.Builder question, Runnable then) {
    check =
        new LockCheck(
            activation,
            held,
            question.setTransaction(transaction.getId()).build(),
            ballotNanos,
            areHeld -> {
              check = null;
              isAborted = !areHeld;
              then.run();
            });
    check.start();
  }

  /**
   * Answers a callee's {@link LockCheck}: whether this turn still waits for the call that it names.
   */
  public boolean confirm(Signal question) {
    boolean waits = call != null && callNumber.equals(question.getStep());
    if (waits && question.hasAnnounced()) {
      announced.announce(question.getAnnounced());
      callsIndependently |= isRoot();
      if (takeNeedForNotice()) {
        saveNotice();
      }
    }
    return waits && (!isRoot() || !question.hasAnnounced() || admits(question.getAnnounced()));
  }

  private void address(OutgoingCall outgoing, boolean isPart) {
    if (request.isSavedWork() && request.keepsIndependentFailures()) {
      outgoing.keepIndependentFailures();
    }
    if (request.knowsTime(journal)) {
      outgoing.passOnTime();
    }
    outgoing.setAge(age);
    if (isPart) {
      TurnKeys own = request.keys();
      outgoing.makePartOf(transaction, hasAppliedPlainCall ? orSpare(own) : own, journal);
      outgoing.setInsists(plainCalls.asksAfresh(/* canRollBack= */ true));
      if (hasChainedKeys) {
        outgoing.chainCalleeKeys(independentKeys(), journal);
      } else if (own.getKey().isEmpty()) {
        outgoing.passOnSpareKey(orSpare(own), journal);
      }
      return;
    }
    outgoing.makeIndependentOf(transaction);
    if (outgoing.isKeyedByName) {
      outgoing.deriveKeysFromName(transaction, independentKeys());
    } else if (hasChainedKeys) {
      outgoing.deriveKeysOfCaller(transaction, independentKeys(), independentCalls);
    } else {
      outgoing.deriveKeysFromRoot(transaction);
    }
    outgoing.setInsists(transaction.getKeysToRetryList().contains(outgoing.key()));
  }

  private TurnKeys independentKeys() {
    return orSpare(request.independentKeys());
  }

  private TurnKeys orSpare(TurnKeys keys) {
    return keys.getKey().isEmpty() ? TurnKeys.newBuilder().setKey(spareKey).build() : keys;
  }

  private void answered(OutgoingCall outgoing, long id, boolean isPart, Reply reply) {
    hasAppliedPlainCall |=
        (wantsPlainWrite() || reply.getIsRepeat()) && OutgoingCall.mayHaveApplied(reply);
    hasAppliedPlainCall |= reply.getMayHaveChangedOthers();
    messaging.ageClock.catchUpWith(reply.getAgeClockMillis());
    if (reply.getHasRandomId()) {
      request.noteRandomId();
    }
    call = null;
    transaction.setProgress(
        announced.moveInto(
            outgoing.progressAfter(
                transaction.getProgress(), reply, seemsToOnlyRead(journal.wanted()))));
    if (isAborted) {
      // The callee was refused a call, but its abort may have been lost.
      return;
    }
    if (!transaction.getProgress().getRefusal().isEmpty()) {
      refusal = refuse(transaction.getProgress().getRefusal());
    } else if (reply.getStatus() == Status.ABORTED) {
      callsIndependently |= transaction.getProgress().getWantsRootKeys();
      isAborted = true;
    } else if (reply.getStatus() == Status.NOT_READ_ONLY
        && journal.wanted().isIndependent()
        && journal.wanted().mayWrite()
        && !hasMistakenAWrite) {
      // The next run reaches the call again, and makes it as one that writes.
      hasMistakenAWrite = true;
    } else if (plainCalls.accept(id, journal.wanted().callee(), reply, isPart)) {
      hasOutlivedKey |= reply.getStatus() == Status.KEY_EXPIRED || reply.getHasOutlivedKey();
      hasTimedOutCall |= OutgoingCall.isTimeout(reply);
      lacksRoom = !place.tryToHold(reply.getValue().size());
      hasTimeFromCallee |= outgoing.bringsTime(reply);
      if (!isPart) {
        independentCalls.add(outgoing);
      }
      if (reply.getStatus() != Status.OK) {
        failedKeys.put(
            journal.answeredCalls(), isPart ? reply.getProgress().getEscapedKey() : outgoing.key());
      }
      journal.answer(outgoing.answerIn(reply));
    } else {
      startOver();
    }
  }

  /** Drops the steps and answers of this turn's calls, but stays in the same attempt. */
  private void startOver() {
    renewJournal(/* keepsClock= */ !plainCalls.setsTheClock());
    if (isOpen()) {
      List<String> locked = transaction.getProgress().getLockedList();
      transaction.setProgress(
          origin.getTransaction().getProgress().toBuilder().clearLocked().addAllLocked(locked));
      if (isRoot()) {
        admission.open(transaction);
      }
    }
  }

  /** A plain call that has passed on a reading of the clock must be repeated with the same. */
  private void renewJournal(boolean keepsClock) {
    List<TurnClock.Stretch> logged = TurnClock.readingsOf(plainCalls.startOver());
    journal.rewind();
    List<TurnClock.Stretch> readings = keepsClock ? journal.clockReadings() : logged;
    journal = admission.startOver().orElseGet(() -> new CallJournal(readings));
    independentCalls.clear();
    failedKeys.clear();
    hasTimeFromCallee = false;
  }

  /** How the turn ends after a run that was not cut short. Null if it is to run again. */
  public Outcome judge(Outcome ran) {
    Outcome outcome =
        excess()
            .filter(_ -> ran instanceof Outcome.Returned)
            .orElseGet(() -> plainCalls.checked(journal.checked(ran)));
    // A client can start afresh under another key, but saved work would fail so for ever.
    boolean mayRecover =
        switch (outcome) {
          case Outcome.Failed _, Outcome.Rejected _ -> request.isSavedWork();
          case Outcome.Unavailable _ -> true;
          default -> false;
        };
    if (mayRecover && !hasTimedOutCall && plainCalls.freshenAfter(outcome, journal.fatalCall())) {
      startOver();
      return null;
    }
    return retriesFailuresAfter(outcome) ? null : outcome;
  }

  /** A hook that has thrown starts over once in each attempt, if it may make failed calls again. */
  private boolean retriesFailuresAfter(Outcome outcome) {
    boolean hasThrown = outcome instanceof Outcome.Failed || outcome instanceof Outcome.Rejected;
    if (!hasThrown || !isRoot() || !isOpen() || transaction.getKeysToRetryCount() > 0) {
      return false;
    }
    List<String> keys =
        admission.keysToRetry(transaction.getProgress().getKeyedCallsList(), escapedKey());
    if (!keys.isEmpty()) {
      transaction.addAllKeysToRetry(keys);
      startOver();
    }
    return !keys.isEmpty();
  }

  /** That of the independent call whose failure has ended the last run, or else empty. */
  private String escapedKey() {
    return failedKeys.getOrDefault(journal.fatalCall(), "");
  }

  /** Whether callees have to prepare before the turn, which has returned, may commit. */
  public boolean needsVotes() {
    return isRoot() && isOpen() && transaction.getProgress().getStepsCount() > 0;
  }

  /** The task runs when all have voted in favour, or when the attempt {@link #isAborted}. */
  public void gatherVotes(Runnable then) {
    ballot =
        new Ballot(
            activation,
            transaction.getId(),
            transaction.getProgress().getStepsList(),
            ballotNanos,
            agreed -> {
              decision = agreed;
              then.run();
            },
            reply -> {
              if (reply.getStatus() == Status.EXPIRED) {
                // The callee may only be slow to save so much, and would then never be in time.
                ballotNanos = Math.min(2 * ballotNanos, LONGEST_WAIT_NANOS);
              }
              isAborted = true;
              then.run();
            });
    ballot.start();
  }

  /** Adds the rows that have to be saved together with the turn's outcome. */
  public void record(Turn saved, Outcome outcome) {
    if (hasPreparedCallees()) {
      TransactionRows.put(saved, decision);
      List<ListedStep> steps = transaction.getProgress().getStepsList();
      if (!steps.stream().allMatch(ListedStep::getIsUnmarked)) {
        saved.noteChange();
      }
      if (steps.stream().anyMatch(ListedStep::getMayHaveChangedFields)) {
        saved.noteChangeOfCalleesFields();
      }
    }
    if (request.isOverAfter(outcome) && OwnCalls.areAllAmong(keyedCalls(), earlier.log())) {
      earlier.deleteRows(saved);
    } else if (admission.tracksNamedCalls()) {
      saveIfChanged(AlarmKeys.settle(keyedCalls(), earlier.log().toBuilder()), saved);
    }
    if (isOpen() && isRoot() && request.isSavedWork()) {
      recordAnswers(saved, outcome);
    }
  }

  private void recordAnswers(Turn saved, Outcome outcome) {
    var answers = new SpentAnswers(activation);
    List<KeyedCall> spent = spentCalls(outcome);
    if (!spent.isEmpty()) {
      hasPostedSpentAnswers = outboxHead != null && answers.tryToPost(saved, outboxHead, spent);
    } else if (request.alarm() != null) {
      answers.noteCallsOfAlarm(
          saved,
          transaction.getRootKeys().getKey(),
          transaction.getProgress().getKeyedCallsList().stream()
              .filter(KeyedCall::hasFingerprint)
              .toList());
    }
  }

  private boolean hasPreparedCallees() {
    return decision != null && decision.getPreparedCount() > 0;
  }

  /** The commit with those rows has been sent, so the attempt can no longer be aborted. */
  public void committed(Outcome outcome) {
    if (!isOpen()) {
      return;
    }
    place.concluded();
    if (hasPreparedCallees()) {
      activation.decisions().announce(decision);
      messaging.transactions.increment();
    }
    CallProgress progress = transaction.getProgress();
    List<KeyedCall> spent = request.isSavedWork() ? spentCalls(outcome) : List.of();
    if (!spent.isEmpty() && !hasPostedSpentAnswers) {
      activation.onceDurable(
          new AnswerRelease(activation.tenancy(), activation.object(), spent, _ -> {}));
    }
    close(decision == null ? List.of() : progress.getStepsList());
  }

  /** The calls that no later attempt repeats. */
  private List<KeyedCall> spentCalls(Outcome outcome) {
    boolean isOver = request.isOverAfter(outcome);
    boolean hasNewKeys = !request.independentKeys().equals(transaction.getRootKeys());
    return transaction.getProgress().getKeyedCallsList().stream()
        .filter(it -> isOver || (hasNewKeys && it.hasFingerprint()))
        .toList();
  }

  /**
   * What a called turn tells its caller. If it has left no step, as after a throw, then the steps
   * of its own calls are left out too.
   */
  public static CallProgress.Builder progressOf(
      CallingRequest called, ListedStep step, CallJournal journal) {
    CallProgress before = called.call.getOrigin().getTransaction().getProgress();
    CallProgress.Builder progress = before.toBuilder();
    if (called.isInMidTurn()) {
      CallingTurn calls = called.calls();
      progress =
          calls.transaction.getProgress().toBuilder()
              .clearLocked()
              .addAllLocked(calls.mayBeLocked());
    }
    progress.setEscapedKey(called.isInMidTurn() ? called.calls().escapedKey() : "");
    List<ListedStep> steps = before.getStepsList();
    if (step != null) {
      Stream<ListedStep> others =
          progress.getStepsList().stream().filter(it -> !it.getObject().equals(step.getObject()));
      ListedStep own = step.toBuilder().setKnowsTime(called.knowsTime(journal)).build();
      steps = Stream.concat(others, Stream.of(own)).toList();
      if (!progress.getLockedList().contains(step.getObject())) {
        progress.addLocked(step.getObject());
      }
    }
    return progress
        .clearSteps()
        .addAllSteps(steps)
        .setWritingCalls(progress.getWritingCalls() + (called.isReadOnly() ? 0 : 1));
  }

  /** Ends the open attempt, if there is one, without an outcome. Another may follow. */
  public void abandon() {
    if (!isOpen()) {
      return;
    }
    hasAppliedPlainCall |= call != null && wantsPlainWrite();
    close(List.of());
    renewJournal(/* keepsClock= */ mayHaveChangedOthers());
  }

  private Set<String> mayBeLocked() {
    Set<String> locked = new LinkedHashSet<>(transaction.getProgress().getLockedList());
    if (call != null && !journal.wanted().isIndependent()) {
      locked.add(journal.wanted().callee());
    }
    return locked;
  }

  private void close(List<ListedStep> voters) {
    if (isRoot()) {
      activation.decisions().end();
      Set<String> others = mayBeLocked();
      voters.forEach(it -> others.remove(it.getObject()));
      others.forEach(this::dismiss);
    }
    if (call != null) {
      call.cancel();
    }
    if (ballot != null) {
      ballot.cancel();
    }
    if (check != null) {
      check.cancel();
    }
    announced.forget();
    place.leave();
    place = null;
    lacksRoom = false;
    check = null;
    transaction = null;
    call = null;
    ballot = null;
    decision = null;
    outboxHead = null;
    hasPostedSpentAnswers = false;
    isAborted = false;
    hasTimedOutCall = false;
    hasOutlivedKey = false;
  }

  /** Tells an object that nothing of it commits. This only saves time, since it would also ask. */
  private void dismiss(String object) {
    Signal.Builder verdict = Signal.newBuilder().setTransaction(transaction.getId());
    Call.Builder notice = Exchange.signal(activation, object, Methods.VERDICT, verdict);
    new Exchange(activation, notice, ballotNanos, _ -> true, _ -> {}).start();
  }
}
