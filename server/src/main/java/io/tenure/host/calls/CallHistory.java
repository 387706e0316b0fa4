package io.tenure.host.calls;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Fills the journal of one attempt at a turn, and gets it past what earlier attempts have left
 * under the keys of its calls.
 *
 * <p>An earlier attempt may have passed on readings of the clock that are not in the turn's log, as
 * when it ran on an older host. The callee then answers with those, and the turn runs again.
 *
 * <p>An earlier attempt may also have been given a failure. The turn is first given that failure,
 * because it may have acted on it before, and must then do the same again. Only if the turn fails
 * on that answer does it <em>insist</em>: see {@code CallRecords}. It may not if it has since
 * called an object again that it had changed, and would now leave that call out. It would then
 * believe in a change that it has undone.
 */
final class CallHistory {
  /** Where an answer comes from. */
  enum Source {
    CALLEE,
    /** The turn's log has it from an earlier attempt. */
    LOG,
    /** The call was not sent, because it would have taken the place of an earlier attempt's. */
    REFUSAL
  }

  /**
   * A failed call on which the turn may insist, and the later calls that may have changed an
   * object.
   *
   * @param required the turn may insist only if it would make these after a success too
   * @param optional it may leave these out
   */
  record Insistence(CallId call, List<CallId> required, List<CallId> optional) {}

  /** A leftover is a failure that this attempt did not cause. */
  private record Made(
      CallId call,
      Footprint footprint,
      Source source,
      boolean hasFailed,
      boolean hasTimedOut,
      boolean isLeftover,
      boolean mayHaveChanged,
      boolean isKeyUsed) {}

  private final CallJournal journal;

  /** One for each answer in the journal. */
  private final List<Made> made = new ArrayList<>(1);

  /** Each call leads to at most one further run of each kind, so an attempt comes to an end. */
  private final Set<Long> insisted = new HashSet<>(0);

  private final Set<Long> haveSetTheClock = new HashSet<>(0);

  /** The turn has acted on the failures of these calls in a way that it cannot take back. */
  private final Set<Long> accepted = new HashSet<>(0);

  /** These had failed before the turn started over, and are not worth insisting on again. */
  private final Set<CallId> failedBefore = new HashSet<>(0);

  private boolean mayHaveChangedOthers;

  CallHistory(CallJournal journal) {
    this.journal = journal;
  }

  boolean mayHaveChangedOthers() {
    return mayHaveChangedOthers;
  }

  boolean insistsOn(CallId call) {
    return insisted.contains(call.id());
  }

  /** The ids of the calls that have an answer in the journal. */
  List<Long> ids() {
    return made.stream().map(it -> it.call.id()).toList();
  }

  boolean hasCalledInto(Footprint footprint) {
    return made.stream().anyMatch(it -> it.footprint.overlaps(footprint));
  }

  /** The calls whose timeouts the last run has caught, and has not passed on. */
  List<CallId> caughtTimeouts() {
    return IntStream.range(0, made.size())
        .filter(index -> journal.hasThrownFailureOf(index) && index != journal.fatalCall())
        .mapToObj(made::get)
        .filter(Made::hasTimedOut)
        .map(Made::call)
        .toList();
  }

  boolean hasChangedAnotherAfter(CallId call) {
    return made.stream()
        .dropWhile(it -> !it.call.equals(call))
        .skip(1)
        .anyMatch(Made::mayHaveChanged);
  }

  long refusals() {
    return made.stream().filter(it -> it.source == Source.REFUSAL).count();
  }

  /** Takes the answer to the wanted call. The reply is empty if the callee gave none. */
  void add(CallId call, CallAnswer answer, Reply reply, Source source) {
    boolean mayHaveChanged = mayHaveChanged(journal.wanted(), answer, reply);
    mayHaveChangedOthers |= mayHaveChanged;
    List<Long> readings = reply.getFirstClockReadingsList();
    if (!readings.isEmpty() && !beganWith(readings) && haveSetTheClock.add(call.id())) {
      made.subList(journal.replaceClockReadings(readings), made.size()).clear();
    } else {
      boolean hasFailed = !(answer instanceof CallAnswer.Returned);
      boolean isKeyUsed =
          reply.getStatus() == Status.KEY_REUSED || reply.getStatus() == Status.KEY_EXPIRED;
      boolean isLeftover = hasFailed && (reply.getIsRepeat() || source == Source.LOG) && !isKeyUsed;
      var footprint = Footprint.of(call.callee(), reply.getFootprintList());
      made.add(
          new Made(
              call,
              footprint,
              source,
              hasFailed,
              isTimeout(answer),
              isLeftover,
              mayHaveChanged,
              isKeyUsed));
      journal.answer(answer);
    }
  }

  private boolean beganWith(List<Long> readings) {
    return journal.clockReadings().stream().limit(readings.size()).toList().equals(readings);
  }

  /** Drops all answers, and gives the next run these readings of the clock. */
  void startOver(List<Long> clockReadings) {
    made.stream()
        .filter(it -> it.hasFailed && it.source != Source.LOG)
        .forEach(it -> failedBefore.add(it.call));
    made.clear();
    insisted.clear();
    journal.keepAnswers(0);
    var _ = journal.replaceClockReadings(clockReadings);
  }

  static boolean mayHaveChanged(ObjectCall call, CallAnswer answer, Reply reply) {
    if (!call.mayWrite() || reply.getIsReadOnly()) {
      return false;
    }
    // A key that has been used may have been used by an earlier attempt at this turn.
    return reply.getMayHaveChangedOthers()
        || reply.getStatus() == Status.OK
        || reply.getStatus() == Status.KEY_EXPIRED
        || reply.getStatus() == Status.KEY_REUSED
        || isTimeout(answer);
  }

  static boolean isTimeout(CallAnswer answer) {
    return answer instanceof CallAnswer.Failed(var code, _) && code.equals(CallAnswer.TIMEOUT);
  }

  /** For a turn that has failed: whether it did so on a call that may yet answer otherwise. */
  boolean mayRecover() {
    int last = journal.fatalCall() >= 0 ? journal.fatalCall() : made.size() - 1;
    return last >= 0 && made.get(last).hasFailed && !made.get(last).isKeyUsed;
  }

  /** Whether the last run threw a failure on which the turn may never insist. */
  boolean hasFailedOnAcceptedAnswer() {
    return journal.fatalCall() >= 0 && accepted.contains(made.get(journal.fatalCall()).call.id());
  }

  /** Whether the last run threw a failure that an earlier attempt has left. */
  boolean hasFailedOnLeftover() {
    return journal.fatalCall() >= 0 && made.get(journal.fatalCall()).isLeftover;
  }

  /**
   * For a turn that has failed. Returns null if there is nothing to insist on. Otherwise the
   * journal ends before that call, and either {@link #insistOn} or {@link #acceptFailureOf} must
   * follow.
   */
  Insistence findLeftover() {
    int index =
        journal.fatalCall() >= 0 ? journal.fatalCall() : lastFailureWithoutSequel(made.size());
    while (index >= 0 && !mayInsistOn(made.get(index))) {
      // The call may have been the fallback for an earlier one, whose callee has recovered since.
      int earlier = made.get(index).mayHaveChanged ? -1 : lastFailureWithoutSequel(index);
      index = earlier >= 0 && made.get(earlier).mayHaveChanged ? -1 : earlier;
    }
    if (index >= 0) {
      return rewindTo(index, /* requiresAll= */ false);
    }
    // The turn may have noted a failure, and thrown something else once its calls were made.
    for (index = made.size() - 1; index >= 0 && journal.fatalCall() < 0; index--) {
      if (mayInsistOn(made.get(index))) {
        return rewindTo(index, /* requiresAll= */ true);
      }
    }
    return null;
  }

  private Insistence rewindTo(int index, boolean requiresAll) {
    // A later call to an object that was changed before may have undone that change.
    List<Made> before = List.copyOf(made.subList(0, index + 1));
    Predicate<Made> mayUndo =
        call ->
            before.stream()
                .anyMatch(
                    it ->
                        it.mayHaveChanged
                            && (call.hasTimedOut || it.footprint.overlaps(call.footprint)));
    List<Made> later =
        made.stream()
            .skip(index + 1)
            .filter(it -> it.mayHaveChanged && it.source != Source.REFUSAL)
            .toList();
    Map<Boolean, List<CallId>> byNeed =
        later.stream()
            .collect(
                partitioningBy(
                    it -> requiresAll || mayUndo.test(it), mapping(Made::call, toList())));
    var found = new Insistence(made.get(index).call, byNeed.get(true), byNeed.get(false));
    made.subList(index, made.size()).clear();
    journal.keepAnswers(index);
    return found;
  }

  void insistOn(CallId call) {
    insisted.add(call.id());
  }

  void acceptFailureOf(CallId call) {
    accepted.add(call.id());
  }

  private boolean mayInsistOn(Made it) {
    return it.isLeftover
        && !insistsOn(it.call)
        && !accepted.contains(it.call.id())
        && !failedBefore.contains(it.call);
  }

  /** A turn that caught a failure and changed another object instead must not end up with both. */
  private int lastFailureWithoutSequel(int end) {
    for (int index = end - 1; index >= 0; index--) {
      if (made.get(index).hasFailed) {
        return index;
      } else if (made.get(index).mayHaveChanged) {
        break;
      }
    }
    return -1;
  }
}
