package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.SAVED;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;

import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Entry.Cutoff;
import io.tenure.torture.history.Entry.Frame;
import io.tenure.torture.history.Entry.Observation;
import io.tenure.torture.history.Entry.Start;
import io.tenure.torture.history.History;
import io.tenure.torture.history.Name;
import java.util.List;
import java.util.Map;

/** Runs every check. Linearizability is local, so each object is judged by itself. */
public final class Checker {
  private final Verdict verdict = new Verdict();
  private final long keyWindowMicros;
  private final List<Cutoff> cutoffs;

  private Checker(History history) {
    keyWindowMicros =
        history.all(Start.class).stream().mapToLong(Start::keyWindowMicros).findFirst().orElse(0);
    cutoffs = history.all(Cutoff.class);
  }

  public static Verdict check(History history) {
    var checker = new Checker(history);
    Verdict verdict = checker.verdict;
    Map<Name, List<Frame>> frames =
        history.all(Frame.class).stream().collect(groupingBy(Frame::object));
    history.all(Call.class).stream()
        .collect(groupingBy(call -> call.request().object()))
        .forEach(
            (name, calls) ->
                checker.checkObject(name, calls, frames.getOrDefault(name, List.of())));
    SocketCheck.check(history, verdict);
    RecoveryCheck.check(history, verdict);
    ProgressCheck.check(history, verdict);
    for (Observation seen : history.all(Observation.class)) {
      verdict.require(seen.promise(), seen.held(), "seen while the cluster ran", seen);
    }
    return verdict;
  }

  private void checkObject(Name name, List<Call> calls, List<Frame> frames) {
    // A reuse is no operation, so that any trace which it leaves is a write that nobody made.
    Map<Boolean, List<Call>> byReuse =
        calls.stream().collect(partitioningBy(call -> call.purpose() == Call.Purpose.KEY_REUSE));
    byReuse.get(true).forEach(reuse -> AnswerCheck.checkReuse(reuse, verdict));
    List<Operation> operations = Operation.of(byReuse.get(false));
    OwnerCheck.check(calls, verdict);
    for (Operation operation : operations) {
      AnswerCheck.check(operation, keyWindowMicros, verdict);
      checkNeedsSecondRegion(operation);
    }
    switch (name.type()) {
      case Name.COUNTER, Name.MILL, Name.TIMER, Name.SCRATCHPAD, Name.FORWARDER, Name.LOGBOOK ->
          CounterCheck.check(operations, verdict);
      case Name.REGISTER -> RegisterCheck.check(operations, verdict);
      default -> RoomCheck.check(operations, frames, verdict);
    }
  }

  /** A region by itself can neither save a write nor confirm a read. */
  private void checkNeedsSecondRegion(Operation operation) {
    if (!operation.writes() && !operation.request().quorum()) {
      return;
    }
    Call call = operation.attempts().getFirst();
    for (Cutoff cutoff : cutoffs) {
      if (cutoff.edge().equals(call.edge())
          && call.atMicros() > cutoff.atMicros()
          && call.answeredMicros() < cutoff.untilMicros()) {
        verdict.require(
            operation.writes() ? SAVED : LINEARIZABLE,
            !call.answer().succeeded(),
            "one region answered this by itself",
            cutoff,
            call);
      }
    }
  }
}
