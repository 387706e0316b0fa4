package io.tenure.host.calls;

import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.wire.CallLog;
import io.tenure.wire.LoggedCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The calls that any attempt at a turn has made, and that may have changed another object. A call
 * counts from before it is sent until its callee says that it has changed nothing.
 */
final class AppliedCalls {
  private final Map<Long, LoggedCall> byId = new LinkedHashMap<>(0);

  /** The calls that have changed nothing. To repeat one is not to make a new call. */
  private final SequencedMap<Long, LoggedCall> harmless = new LinkedHashMap<>(0);

  /** Calls that the present run leaves out on purpose. This is not logged. */
  private List<Long> givenUp = List.of();

  AppliedCalls(CallLog earlier) {
    earlier.getAppliedList().forEach(call -> byId.put(call.getId(), call));
    earlier.getHarmlessList().forEach(call -> harmless.put(call.getId(), call));
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }

  boolean has(long id) {
    return byId.containsKey(id);
  }

  /** Whether such a call has been made before, with any arguments and to any effect. */
  boolean wasMade(long id) {
    return has(id) || harmless.containsKey(id);
  }

  void isMadeIn(CallId call, long process) {
    byId.computeIfPresent(call.id(), (_, it) -> it.toBuilder().setProcess(process).build());
  }

  long processOf(long id) {
    return byId.get(id).getProcess();
  }

  int attemptOf(long id) {
    return byId.get(id).getAttempt();
  }

  /** Whether it was made with these arguments. */
  boolean isRepeat(CallId call) {
    LoggedCall before = byId.getOrDefault(call.id(), harmless.get(call.id()));
    return before != null && before.getFingerprint() == call.fingerprint();
  }

  /** A call that is here already keeps its place and its fingerprint. */
  void add(CallId call, boolean hasOvertaken, int attempt) {
    byId.putIfAbsent(
        call.id(), call.logged().setHasOvertaken(hasOvertaken).setAttempt(attempt).build());

    setOptional(call.id(), false);
  }

  /** The callee has taken these arguments, so any others that were sent never arrived. */
  void confirm(CallId call) {
    add(call, /* hasOvertaken= */ false, /* attempt= */ 0);
    byId.compute(call.id(), (_, it) -> it.toBuilder().setFingerprint(call.fingerprint()).build());
  }

  /** Adds to what is known of the call's footprint. */
  void hasReached(CallId call, List<Long> objects, boolean hasTimedOut) {
    byId.computeIfPresent(
        call.id(),
        (_, it) -> {
          Stream<Long> all = Stream.concat(it.getFootprintList().stream(), objects.stream());
          return it.toBuilder()
              .clearFootprint()
              .addAllFootprint(Footprint.bounded(all))
              .setWasPassedOver(hasTimedOut && it.getWasPassedOver())
              .build();
        });
  }

  void provedHarmless(CallId call) {
    if (byId.remove(call.id()) != null) {
      harmless.putLast(call.id(), call.logged().build());
    }
    if (harmless.size() > CallJournal.MAX_CALLS) {
      harmless.pollFirstEntry();
    }
  }

  void setOptional(long id, boolean isOptional) {
    byId.computeIfPresent(id, (_, it) -> it.toBuilder().setIsOptional(isOptional).build());
  }

  /** The attempt has ended by throwing, and whoever throws knows that the calls stay done. */
  void attemptHasThrown() {
    byId.replaceAll((_, it) -> it.toBuilder().setPrecedesThrow(true).build());
  }

  /** Until it is answered, the call may have reached any object. */
  void wasPassedOver(long id) {
    byId.computeIfPresent(id, (_, it) -> it.toBuilder().setWasPassedOver(true).build());
  }

  List<Long> passedOverAmong(List<Long> ids) {
    return ids.stream().filter(id -> byId.get(id).getWasPassedOver()).toList();
  }

  /** These count as having reached only the objects that they are known to have reached. */
  void setGivenUp(List<Long> ids) {
    givenUp = ids;
  }

  /** Those of the ids after which no attempt has thrown, so that the code cannot know of them. */
  List<Long> cutShortAmong(List<Long> ids) {
    return ids.stream().filter(id -> !byId.get(id).getPrecedesThrow()).toList();
  }

  /** Whether a run with these calls has repeated them all, the optional ones too. */
  boolean areAllIn(List<Long> run) {
    return run.containsAll(byId.keySet());
  }

  /** The ids of those that a run with these calls has yet to repeat. */
  List<Long> leftOutBy(List<Long> run) {
    return byId.keySet().stream().filter(id -> isLeftOut(id, run)).toList();
  }

  private boolean isLeftOut(long id, List<Long> run) {
    return !run.contains(id) && !byId.get(id).getIsOptional();
  }

  /** The same, without those that the run has passed over to repeat a later one. */
  List<Long> aheadOf(List<Long> run) {
    List<Long> ahead = new ArrayList<>();
    for (long id : byId.keySet()) {
      if (isLeftOut(id, run)) {
        ahead.add(id);
      } else if (run.contains(id) && !byId.get(id).getHasOvertaken()) {
        ahead.clear();
      }
    }
    return ahead;
  }

  /**
   * Whether a run that has left out some call may be wrong because of that. It may have made
   * another call in its place, to another object or to the same.
   */
  boolean conflictsWith(List<Long> run) {
    List<Long> missedCallees = leftOutBy(run).stream().map(id -> byId.get(id).getCallee()).toList();
    return run.stream()
        .filter(this::has)
        .map(byId::get)
        .anyMatch(it -> it.getHasOvertaken() || missedCallees.contains(it.getCallee()));
  }

  /** Whether one of these calls may have changed an object that an earlier call had changed. */
  boolean mayHaveUndoneAnother(List<Long> ids) {
    return undoing(_ -> true, ids::contains).findAny().isPresent();
  }

  /**
   * The ids of the calls that the run has yet to repeat, and that may have undone one of its own.
   */
  List<Long> undoingLeftOutBy(List<Long> run) {
    return undoing(run::contains, id -> !run.contains(id)).toList();
  }

  private Stream<Long> undoing(Predicate<Long> isEarlier, Predicate<Long> isLater) {
    List<Footprint> earlier = new ArrayList<>();
    Stream.Builder<Long> found = Stream.builder();
    for (LoggedCall call : byId.values()) {
      Footprint footprint = Footprint.of(call);
      // Code that passes over a call's timeout, and then throws, may have been cleaning up.
      boolean isSuspect = call.getWasPassedOver() && !givenUp.contains(call.getId());
      Footprint feared = isSuspect ? Footprint.UNKNOWN : footprint;
      if (isLater.test(call.getId()) && earlier.stream().anyMatch(feared::overlaps)) {
        found.add(call.getId());
      }
      if (isEarlier.test(call.getId())) {
        earlier.add(footprint);
      }
    }
    return found.build();
  }

  boolean mayHaveChanged(long object) {
    return byId.values().stream().anyMatch(it -> Footprint.of(it).contains(object));
  }

  List<Footprint> footprintsLeftOutBy(List<Long> run) {
    return leftOutBy(run).stream().map(id -> Footprint.of(byId.get(id))).toList();
  }

  /** From now on, the calls of this run are the ones to repeat. */
  void keepOnly(List<Long> run) {
    byId.keySet().retainAll(run);
  }

  CallLog.Builder toLog() {
    return CallLog.newBuilder().addAllApplied(byId.values()).addAllHarmless(harmless.values());
  }
}
