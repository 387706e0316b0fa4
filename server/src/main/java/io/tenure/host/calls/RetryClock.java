package io.tenure.host.calls;

import io.tenure.wire.Hashes;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.TimedCall;
import io.tenure.wire.TimedCalls;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides for a root whether its retry gets the readings of the clock that an earlier attempt had.
 *
 * <p>An independent call that passes the time is a repeat only with the old readings. But with
 * those a turn would overlook a deadline that has passed since. So a root saves the readings before
 * each independent call, and a retry still begins with the present time. If it comes to a new call
 * while a saved one of the same kind has not been repeated, it starts over with the old readings,
 * as a {@link Trial}. It keeps them only if that call then is a saved one, and differs just in
 * {@linkplain CallForms#wordingOf words with digits}. Otherwise the call is new, or the time has
 * chosen what to do, and the turn starts over with the present time.
 */
final class RetryClock {
  /** Each trial repeats the turn's calls twice, so one kind of call gets only so many. */
  private static final int MOST_VAIN_TRIALS = 8;

  /** This is room for about 20,000 different readings. */
  private static final int MOST_BYTES = 256 << 10;

  enum Verdict {
    SEND,
    SAVE_AND_SEND,
    START_OVER
  }

  /**
   * A run with old readings, which makes no new call and cannot take effect.
   *
   * @param call the new call that the run with the present readings came to
   * @param like the saved call whose readings are tried
   * @param before the keys of the calls that came before the new one
   */
  private record Trial(KeyedCall call, Readings present, TimedCall like, Set<Long> before) {}

  /** The hashed keys of the present run's calls. */
  private final Set<Long> made = new HashSet<>(0);

  private final Set<KeyedCall> triedInVain = new HashSet<>(0);
  private TimedCalls saved;

  /** What the root was last told to save. */
  private TimedCalls stored;

  /** Null unless one is under way. */
  private Trial trial;

  /** Null unless the turn has to start over, with these. */
  private Readings next;

  RetryClock(TimedCalls saved) {
    this.stored = saved;
    this.saved = saved;
  }

  TimedCalls saved() {
    return saved;
  }

  /** The root or one of its callees is about to make this call, after these readings. */
  Verdict admit(KeyedCall call, Readings readings) {
    long key = Hashes.of(call.getKey());
    if (next == null && trial != null && !trial.before.contains(key)) {
      endTrialAt(call);
    }
    boolean isNew =
        !readings.byTurn().isEmpty()
            && trial == null
            && !isSaved(call)
            && triedInVain.stream().filter(it -> it.getKind() == call.getKind()).count()
                < MOST_VAIN_TRIALS;
    if (next != null || (isNew && beginTrial(call, readings))) {
      return Verdict.START_OVER;
    }
    made.add(key);
    if (isNew) {
      add(call, readings);
    }
    Verdict verdict = saved.equals(stored) ? Verdict.SEND : Verdict.SAVE_AND_SEND;
    stored = saved;
    return verdict;
  }

  private boolean isSaved(KeyedCall call) {
    long key = Hashes.of(call.getKey());
    return saved.getCallsList().stream().anyMatch(it -> it.getKey() == key);
  }

  /** The last saved call of a kind has the readings of all before it, so one trial serves them. */
  private boolean beginTrial(KeyedCall call, Readings present) {
    Optional<TimedCall> like =
        saved.getCallsList().reversed().stream()
            .filter(it -> it.getKind() == call.getKind() && !made.contains(it.getKey()))
            .findFirst();
    if (like.isEmpty() || triedInVain.contains(call)) {
      return false;
    }
    Readings old = new Readings(saved.getReadingsMap()).first(like.get().getReadingCountsMap());
    if (present.startsWith(old)) {
      return false;
    }
    trial = new Trial(call, present, like.get(), Set.copyOf(made));
    next = present.startingWith(old);
    return true;
  }

  private void endTrialAt(KeyedCall call) {
    if (call.getKey().equals(trial.call.getKey())) {
      // The old readings lead to this call too, and a later call may still need them.
      TimedCall.Builder timeless = trial.like.toBuilder().setKey(Hashes.of(call.getKey()));
      saved = orUnchanged(saved.toBuilder().addCalls(0, timeless).build());
      giveUpTrial();
    } else if (call.getWording() != trial.call.getWording() || !isSaved(call)) {
      giveUpTrial();
    } else {
      trial = null;
    }
  }

  boolean isInTrial() {
    return trial != null;
  }

  /** The turn has to start over with the readings that it had before the trial. */
  void giveUpTrial() {
    triedInVain.add(trial.call);
    next = trial.present;
    trial = null;
  }

  /**
   * If the call's readings contradict the saved ones, the turn has gone another way, and the calls
   * that it has not repeated are forgotten.
   */
  private void add(KeyedCall call, Readings readings) {
    Readings old = new Readings(saved.getReadingsMap());
    Readings both = old.startingWith(readings);
    boolean agree = both.startsWith(old);
    saved =
        orUnchanged(
            savedWithOnly(it -> agree || made.contains(it.getKey()))
                .clearReadings()
                .putAllReadings((agree ? both : readings).byTurn())
                .addCalls(
                    TimedCall.newBuilder()
                        .setKey(Hashes.of(call.getKey()))
                        .setKind(call.getKind())
                        .putAllReadingCounts(readings.counts()))
                .build());
  }

  private TimedCalls orUnchanged(TimedCalls larger) {
    return larger.getSerializedSize() > MOST_BYTES ? saved : larger;
  }

  /**
   * Forgets the failed calls with which a run has ended, so that the next attempt makes them with
   * the present time. A failure before another call stays, since that call may be its fallback.
   * Returns whether there were any.
   */
  boolean forgetLastFailures(List<KeyedCall> calls) {
    Set<Long> failed =
        calls.reversed().stream()
            .takeWhile(KeyedCall::getChangedNothing)
            .map(it -> Hashes.of(it.getKey()))
            .collect(Collectors.toSet());
    int before = saved.getCallsCount();
    saved = savedWithOnly(it -> !failed.contains(it.getKey())).build();
    return saved.getCallsCount() < before;
  }

  private TimedCalls.Builder savedWithOnly(Predicate<TimedCall> isKept) {
    return saved.toBuilder()
        .clearCalls()
        .addAllCalls(saved.getCallsList().stream().filter(isKept).toList());
  }

  boolean wantsToStartOver() {
    return next != null;
  }

  /** The turn starts over. Returns the readings to begin with, if those are to change. */
  Optional<Readings> startOver() {
    made.clear();
    Optional<Readings> chosen = Optional.ofNullable(next);
    next = null;
    return chosen;
  }
}
