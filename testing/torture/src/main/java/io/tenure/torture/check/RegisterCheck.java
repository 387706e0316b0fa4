package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.AT_MOST_ONCE;
import static io.tenure.torture.history.Promise.FENCED;
import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.SAVED;

import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Registers. The search decides P2; the other checks say which further promise is broken. */
final class RegisterCheck {
  private RegisterCheck() {}

  static void check(List<Operation> operations, Verdict verdict) {
    List<RegisterStep> steps =
        operations.stream()
            .filter(operation -> operation.writes() || operation.acknowledged())
            .map(RegisterStep::of)
            .toList();
    checkOrder(steps, verdict);

    Map<JsonNode, Operation> writers = new HashMap<>();
    steps.stream()
        .filter(step -> step.writes() != null)
        .forEach(step -> writers.put(step.writes(), step.operation()));
    Map<JsonNode, Call> swaps = new HashMap<>();
    for (RegisterStep step : steps) {
      if (step.needs() == null || !step.operation().acknowledged()) {
        continue;
      }
      Call call = step.operation().witness();
      Operation writer = writers.get(step.needs());
      if (writer != null) {
        verdict.require(
            AT_MOST_ONCE, !writer.refused(), "a refused write applied", writer.first(), call);
      }
      if (step.writes() != null) {
        Call rival = swaps.computeIfAbsent(step.needs(), _ -> call);
        verdict.require(FENCED, rival.equals(call), "two swaps replaced one value", rival, call);
      } else if (call.purpose() == Call.Purpose.AUDIT) {
        checkLastValue(call, writer, steps, verdict);
      }
    }
  }

  private static void checkOrder(List<RegisterStep> steps, Verdict verdict) {
    RegisterSearch.DeadEnd end = new RegisterSearch(steps).search();
    if (end == null) {
      verdict.require(LINEARIZABLE, true, "");
      return;
    }
    List<Entry> evidence = new ArrayList<>();
    steps.stream()
        .filter(step -> end.value().equals(step.writes()))
        .forEach(step -> evidence.add(step.operation().witness()));
    evidence.add(end.step().operation().witness());
    steps.stream()
        .filter(step -> step.operation().acknowledged() && end.value().equals(step.needs()))
        .reduce((_, later) -> later)
        .ifPresent(step -> evidence.add(step.operation().witness()));
    verdict.require(
        LINEARIZABLE,
        false,
        "%s; the longest ends holding %s (its writer, the call that is due, its last reader)"
            .formatted(end.exhaustive() ? "no order fits" : "no order found in time", end.value()),
        evidence.toArray(Entry[]::new));
  }

  private static void checkLastValue(
      Call audit, Operation writer, List<RegisterStep> steps, Verdict verdict) {
    long writtenMicros = writer == null ? Long.MIN_VALUE : writer.untilMicros();
    Call lost =
        steps.stream()
            .filter(step -> step.writes() != null)
            .map(RegisterStep::operation)
            .filter(write -> write.fromMicros() > writtenMicros)
            .filter(write -> write.untilMicros() < audit.atMicros())
            .map(Operation::witness)
            .findFirst()
            .orElse(null);
    verdict.require(
        SAVED,
        lost == null,
        "the last value is older than an acknowledged write",
        lost == null ? audit : lost,
        audit);
  }
}
