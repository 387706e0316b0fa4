package io.tenure.host.calls;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.cluster.Context;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.turn.Messaging;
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
import io.tenure.wire.ClockReadings;
import io.tenure.wire.CommitDecision;
import io.tenure.wire.Formats;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.ListedStep;
import io.tenure.wire.MessageId;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.Status;
import io.tenure.wire.TimedCalls;
import io.tenure.wire.Transaction;
import io.tenure.wire.TurnAge;
import io.tenure.wire.TurnKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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

  /**
   * How a turn ends at a call that should be atomic, while the cluster has the first format. Saved
   * at once, that call would stay applied if a retry of the turn went another way.
   */
  public static final Outcome AWAITS_UPGRADE =
      Outcome.notRun(
          "calls of other objects' writing methods wait until the cluster's upgrade from format 1 is"
              + " finished. See ./tenure status");

  private static final Outcome HAS_LOST_IDS =
      new Outcome.Failed(
          "an attempt at this turn before the restore made an independent call that may have been applied. The backup lacks its random ids, so repeating it could apply it twice");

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
  private final ObjectOrigin origin;

  /** Every attempt has the same, so the turn is the oldest in the end and cannot starve. */
  private final TurnAge age;

  /** Stands in for the key of a turn that has none. */
  private final String spareKey;

  private final boolean hasChainedKeys;

  private final CalleeClocks calleeClocks = new CalleeClocks();

  private final RetryClock retryClock;

  private final IndependentCalls announced = new IndependentCalls();

  /** The independent calls that the journal has answers to. */
  private final List<OutgoingCall> independentCalls = new ArrayList<>(0);

  private CallJournal journal;

  /** Null unless an attempt is open. */
  private Transaction.Builder transaction;

  private boolean isAtomic;
  private boolean isAborted;
  private Outcome refusal;
  private String latestCallee = "";
  private long openedNanos;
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

  private boolean hasTimedOutCall;
  private boolean hasOutlivedKey;
  private boolean hasSavedNotice;
  private boolean hasMistakenAWrite;
  private boolean callsIndependently;
  private boolean hasAppliedPlainCall;
  private boolean hasTimeFromCallee;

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
    this.retryClock = new RetryClock(earlier.timedCalls());
    this.journal = journal;
    this.hasChainedKeys =
        request.history() != null
            ? request.history().hasChainedKeys()
            : request.hasChainedKeys(
                request.alarm() != null || context.layout().hasFormat(Formats.FOURTH));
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
        : new CallingTurn(
            activation,
            request,
            earlier,
            new CallJournal(TurnClock.readingsOf(earlier.startOver())));
  }

  /** How long ago the latest attempt came to its first call. */
  public long nanosSinceFirstCall() {
    return context.nanoTime() - openedNanos;
  }

  public String latestCallee() {
    return latestCallee;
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

  /** Null unless the turn has to end with this at a call, and not run again. */
  public Outcome refusal() {
    return refusal;
  }

  /** Whether a callee has refused one of the attempt's keys as expired. */
  public boolean hasOutlivedKey() {
    return hasOutlivedKey;
  }

  /** One that is gathering votes waits for no lock, so nobody needs to abort it. */
  public boolean mayBeWounded() {
    return isOpen() && isAtomic && ballot == null;
  }

  /** Whether some call may stay done although the turn does not take effect. */
  public boolean mayHaveChangedOthers() {
    return callsIndependently || hasAppliedPlainCall || (call != null && wantsPlainWrite());
  }

  public boolean callsIndependently() {
    return callsIndependently;
  }

  /** How many calls of methods that write the open attempt and its callees have made. */
  public int writingCalls() {
    return isOpen() ? transaction.getProgress().getWritingCalls() : 0;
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

  /**
   * A run has been cut short at a call. Returns how the turn ends if that may not be made, or null.
   */
  public Outcome admitWanted() {
    if (!isOpen()) {
      open();
    }
    Optional<Outcome> excess = excess();
    if (excess.isPresent()) {
      return excess.get();
    }
    ObjectCall wanted = journal.wanted();
    latestCallee = wanted.callee();
    if (wanted.isNamed() && isUsed(CallKeys.nameOf(activation.object(), wanted))) {
      return refuse(
          Limits.shorten(
              "a turn may use each name for one call, but it called %s independently(\"%s\") twice"
                  .formatted(wanted, wanted.name())));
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
    return new Outcome.Failed(reason);
  }

  private void open() {
    transaction =
        isRoot()
            ? Transaction.newBuilder().setId(activation.decisions().begin())
            : origin.getTransaction().toBuilder();
    transaction
        .getProgressBuilder()
        .putAllClockReadings(calleeClocks.kept())
        .addAllKeyedCalls(settledCalls());
    transaction.setFollowsPlainCalls(
        request.earlierAttempt().getMayHaveChangedOthers() || hasAppliedPlainCall);
    isAtomic = messaging.areCallsAtomic();
    long nowNanos = context.nanoTime();
    openedNanos = nowNanos;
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
    long bytes = progress.getStepsList().stream().mapToLong(ListedStep::getBytes).sum();
    return bytes > Limits.CALLEES_WRITTEN_BYTES
        ? Optional.of(CALLEES_WRITE_TOO_MUCH)
        : Optional.empty();
  }

  /** Until calls are atomic, only one that is independent or in a call log may write. */
  private boolean mayWrite(ObjectCall wanted) {
    return wanted.mayWrite()
        && (wanted.isIndependent()
            ? !isTakenForARead(wanted)
            : isAtomic || earlier.hasLoggedWanted(journal));
  }

  private boolean mayOnlyReadUntilUpgrade(ObjectCall wanted) {
    return wanted.mayWrite() && !wanted.isIndependent() && !mayWrite(wanted);
  }

  /**
   * Whether this host's code says that the method only reads. That does not count if an earlier
   * attempt may have applied the call under other code, or if a callee has turned out to run other
   * code.
   */
  private boolean isTakenForARead(ObjectCall wanted) {
    return !request.isSavedWork()
        && !transaction.getFollowsPlainCalls()
        && !hasMistakenAWrite
        && isReadOnlyHere(wanted);
  }

  private boolean isReadOnlyHere(ObjectCall wanted) {
    return messaging.typeOf(wanted.callee()).readOnlyMethods().contains(wanted.method());
  }

  private boolean writesHere(ObjectCall wanted) {
    return messaging.typeOf(wanted.callee()).methods().contains(wanted.method())
        && !isReadOnlyHere(wanted);
  }

  private boolean wantsPlainWrite() {
    return mayWrite(journal.wanted()) && (journal.wanted().isIndependent() || !isAtomic);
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
   */
  public void callOut(Runnable resume) {
    if (hasSavedNotice) {
      transaction.setRootKeys(rootKeys());
    }
    if (!isRoot() && !earlier.setsTheClock()) {
      CalleeClocks.report(request.call, journal, transaction.getProgressBuilder());
    }
    if (request.hasRandomId()) {
      transaction.getProgressBuilder().setHasRandomId(true);
    }
    ObjectCall wanted = journal.wanted();
    boolean isPart = isAtomic && !wanted.isIndependent();
    long id = EarlierAttempts.idOfWanted(journal);
    var outgoing = new OutgoingCall(activation, request, wanted, mayWrite(wanted));
    CallAnswer ownAnswer =
        outgoing
            .cycleIn(transaction.getProgress())
            .orElseGet(() -> earlier.loggedAnswerTo(id, outgoing.fingerprint, isPart));
    messaging.calls.increment();
    if (ownAnswer != null) {
      journal.answer(ownAnswer);
      resume.run();
    } else if (mayOnlyReadUntilUpgrade(wanted) && writesHere(wanted)) {
      refusal = AWAITS_UPGRADE;
      resume.run();
    } else if (wanted.isIndependent() && mayWrite(wanted) && !transaction.hasRootKeys()) {
      transaction.getProgressBuilder().setWantsRootKeys(true);
      isAborted = true;
      resume.run();
    } else {
      address(outgoing, wanted, isPart);
      Runnable send = () -> send(outgoing, id, isPart, resume);
      if (wanted.isIndependent() && mayWrite(wanted)) {
        checkBeforeIndependentCall(outgoing, () -> (isAborted ? resume : send).run());
      } else {
        send.run();
      }
    }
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
    Map<Long, ClockReadings> readings = transaction.getProgress().getClockReadingsMap();
    List<ListedStep> held = new ArrayList<>(transaction.getCallersList());
    held.addAll(transaction.getProgress().getStepsList());
    if (!mayCheckLocks()) {
      then.run();
      return;
    }
    KeyedCall announcement = outgoing.announcement(transaction.getProgress());
    if (isRoot() && !(calleeClocks.keep(readings) && admits(announcement))) {
      isAborted = true;
      then.run();
    } else if (held.isEmpty()) {
      then.run();
    } else {
      checkLocks(
          held, Signal.newBuilder().putAllClockReadings(readings).setAnnounced(announcement), then);
    }
  }

  /**
   * Every independent call of a transaction passes here, at its root. Neither the call nor the
   * answer to its announcement leaves before what this saves is durable.
   */
  private boolean admits(KeyedCall call) {
    if (call.getFollowsRandomId() && hasLostIds()) {
      refusal = HAS_LOST_IDS;
      return false;
    } else if (earlier.setsTheClock()) {
      return true;
    }
    RetryClock.Verdict verdict =
        retryClock.admit(call, Readings.of(journal.clockReadings(), calleeClocks.kept()));
    if (verdict == RetryClock.Verdict.SAVE_AND_SEND) {
      activation.saveUnfinished(turn -> earlier.save(retryClock.saved(), request, turn));
    }
    return verdict != RetryClock.Verdict.START_OVER;
  }

  /** A restored cluster has the fourth format, so a record without chained keys is the backup's. */
  private boolean hasLostIds() {
    KeyRecord attempt = request.earlierAttempt();
    return attempt.getMayHaveChangedOthers()
        && !attempt.getHasChainedKeys()
        && !request.isSavedWork()
        && context.layout().map().getRestore().getHasLostIdSecret();
  }

  /** Older hosts do not know the question. */
  private boolean mayCheckLocks() {
    return context.layout().hasFormat(Formats.FOURTH);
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
    return isThrow && isOpen() && mayCheckLocks() && !stepsOfOwnCalls().isEmpty();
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
    }
    return waits
        && calleeClocks.keep(question.getClockReadingsMap())
        && (!isRoot() || !question.hasAnnounced() || admits(question.getAnnounced()));
  }

  private void address(OutgoingCall outgoing, ObjectCall wanted, boolean isPart) {
    outgoing.setInsists(mayRunAfresh(wanted) && earlier.asksAfresh(isPart));
    // A hook may catch its callee's failure, so only its own throw lets that callee ask afresh.
    if (request.isSavedWork()
        && (request.keepsIndependentFailures() || !earlier.asksAfresh(/* canRollBack= */ false))
        && context.layout().hasFormat(Formats.FOURTH)) {
      outgoing.keepIndependentFailures();
    }
    if (isAtomic) {
      outgoing.setAge(age);
    }
    TurnKeys own = request.keys();
    if (wanted.isIndependent()) {
      outgoing.makeIndependentOf(transaction);
      if (wanted.isNamed()) {
        outgoing.deriveKeysFromName(transaction, independentKeys());
      } else if (hasChainedKeys) {
        outgoing.deriveKeysOfCaller(transaction, independentKeys(), independentCalls);
      } else {
        outgoing.deriveKeysFromRoot(transaction);
      }
    } else if (isPart) {
      outgoing.makePartOf(transaction, hasAppliedPlainCall ? orSpare(own) : own, journal);
      if (hasChainedKeys) {
        outgoing.chainCalleeKeys(independentKeys(), journal);
      } else if (own.getKey().isEmpty()) {
        outgoing.passOnSpareKey(orSpare(own), journal);
      }
    } else if (mayWrite(wanted)) {
      outgoing.makePlain(own, journal);
    }
  }

  /** Whether the call may run again if an earlier attempt has left a failure under its key. */
  private boolean mayRunAfresh(ObjectCall wanted) {
    return !(wanted.isIndependent() && request.keepsIndependentFailures());
  }

  private TurnKeys independentKeys() {
    return orSpare(request.independentKeys());
  }

  private TurnKeys rootKeys() {
    return request.history() == null
        ? independentKeys()
        : TurnKeys.newBuilder().setKey(request.history().rootKey()).build();
  }

  private List<KeyedCall> settledCalls() {
    return request.history() == null ? List.of() : request.history().settled();
  }

  /**
   * What a further turn at the same work has to follow. Null if no call of that work can stay done.
   *
   * @param isOver whether this turn's part of the work is never run again
   */
  public CallHistory history(boolean isOver) {
    if (request.history() == null && !mayHaveChangedOthers()) {
      return null;
    }
    List<KeyedCall> settled =
        isOver && isOpen()
            ? transaction.getProgress().getKeyedCallsList().stream()
                .map(it -> KeyedCall.newBuilder().setKey(it.getKey()).build())
                .toList()
            : settledCalls();
    return new CallHistory(
        spareKey,
        rootKeys().getKey(),
        hasChainedKeys,
        request.earlierAttempt().getCallLog(),
        settled);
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
        announced.moveInto(outgoing.progressAfter(transaction.getProgress(), reply)));
    if (refusal != null || retryClock.wantsToStartOver()) {
      // The callee was refused a call, but its abort may have been lost.
      isAborted = true;
    } else if (!transaction.getProgress().getRefusal().isEmpty()) {
      refusal = refuse(transaction.getProgress().getRefusal());
    } else if (reply.getStatus() == Status.ABORTED) {
      messaging.noteAtomicCalls();
      callsIndependently |= transaction.getProgress().getWantsRootKeys();
      isAborted = true;
    } else if (reply.getStatus() == Status.NOT_READ_ONLY
        && mayOnlyReadUntilUpgrade(journal.wanted())) {
      refusal = AWAITS_UPGRADE;
    } else if (reply.getStatus() == Status.NOT_READ_ONLY
        && journal.wanted().isIndependent()
        && journal.wanted().mayWrite()
        && !hasMistakenAWrite) {
      // The next run reaches the call again, and makes it as one that writes.
      hasMistakenAWrite = true;
    } else if (earlier.accept(id, journal.wanted().callee(), reply, isPart)) {
      hasOutlivedKey |= reply.getStatus() == Status.KEY_EXPIRED || reply.getHasOutlivedKey();
      hasTimedOutCall |= OutgoingCall.isTimeout(reply);
      if (reply.getIsRepeat() && reply.getStatus() != Status.OK && mayRunAfresh(journal.wanted())) {
        earlier.noteOldFailure();
      }
      if (!request.keepsIndependentFailures()
          && reply.getProgress().getKeyedCallsList().stream()
              .anyMatch(KeyedCall::getIsOldFailure)) {
        earlier.noteOldFailureInCallee();
      }
      if (journal.wanted().isIndependent()) {
        independentCalls.add(outgoing);
      }
      journal.answer(outgoing.answerIn(reply));
    } else {
      startOver();
    }
  }

  /** Drops the steps and answers of this turn's calls, but stays in the same attempt. */
  private void startOver() {
    renewJournal(/* keepsClock= */ !earlier.setsTheClock());
    if (isOpen()) {
      List<String> locked = transaction.getProgress().getLockedList();
      transaction.setProgress(
          origin.getTransaction().getProgress().toBuilder().clearLocked().addAllLocked(locked));
    }
  }

  /** A plain call that has passed on a reading of the clock must be repeated with the same. */
  private void renewJournal(boolean keepsClock) {
    List<TurnClock.Stretch> logged = TurnClock.readingsOf(earlier.startOver());
    journal.rewind();
    journal = new CallJournal(keepsClock ? journal.clockReadings() : logged);
    independentCalls.clear();
    retryClock
        .startOver()
        .ifPresent(
            chosen -> {
              journal = new CallJournal(chosen.ofRoot());
              calleeClocks.replaceWith(chosen.ofCallees());
            });
  }

  /** How the turn ends after a run that was not cut short. Null if it is to run again. */
  public Outcome judge(Outcome ran) {
    if (retryClock.isInTrial()
        && !(ran instanceof Outcome.Unavailable || ran instanceof Outcome.Harmed)) {
      retryClock.giveUpTrial();
      if (isOpen()) {
        close(List.of());
      }
      renewJournal(/* keepsClock= */ false);
      return null;
    }
    Outcome outcome =
        excess()
            .filter(_ -> ran instanceof Outcome.Returned)
            .orElseGet(() -> earlier.checked(journal.checked(ran)));
    // A client can start afresh under another key, but saved work would fail so for ever.
    boolean mayRecover =
        switch (outcome) {
          case Outcome.Failed _, Outcome.Rejected _ -> request.isSavedWork();
          case Outcome.Unavailable _ -> true;
          default -> false;
        };
    if (mayRecover && !hasTimedOutCall && earlier.freshenAfter(outcome, journal.fatalCall())) {
      startOver();
      return null;
    }
    return outcome;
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
    }
    if (request.isOverAfter(outcome)) {
      earlier.deleteRows(saved);
    } else if (request.isSavedWork() && !(outcome instanceof Outcome.Unavailable)) {
      forgetCallsThatRunAnew(saved);
    }
  }

  /** After a throw, all of an alarm's calls are new ones, and a hook's failed calls run again. */
  private void forgetCallsThatRunAnew(Turn saved) {
    if (request.alarm() != null && retryClock.saved().getCallsCount() > 0) {
      earlier.save(TimedCalls.getDefaultInstance(), request, saved);
    } else if (!request.keepsIndependentFailures()
        && isOpen()
        && retryClock.forgetLastFailures(transaction.getProgress().getKeyedCallsList())) {
      earlier.save(retryClock.saved(), request, saved);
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
    if (hasPreparedCallees()) {
      activation.decisions().announce(decision);
      messaging.transactions.increment();
    }
    CallProgress progress = transaction.getProgress();
    boolean isOver = request.isOverAfter(outcome);
    boolean hasNewKeys = !request.independentKeys().equals(transaction.getRootKeys());
    List<KeyedCall> spent =
        progress.getKeyedCallsList().stream()
            .filter(it -> isOver || (hasNewKeys && it.hasFingerprint()))
            .toList();
    if (request.isSavedWork() && !spent.isEmpty()) {
      activation.onceDurable(new AnswerRelease(activation.tenancy(), activation.object(), spent));
    }
    close(decision == null ? List.of() : progress.getStepsList());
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
    CalleeClocks.report(called.call, journal, progress);
    List<ListedStep> steps = before.getStepsList();
    if (step != null) {
      Stream<ListedStep> others =
          progress.getStepsList().stream().filter(it -> !it.getObject().equals(step.getObject()));
      steps = Stream.concat(others, Stream.of(step)).toList();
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
    if (call != null && isAtomic && !journal.wanted().isIndependent()) {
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
    check = null;
    transaction = null;
    call = null;
    ballot = null;
    decision = null;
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
