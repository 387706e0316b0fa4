package io.tenure.torture.check;

import static java.util.Comparator.comparingLong;

import io.tenure.torture.history.Answer.Outcome;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * What a client meant to happen once: a call without a key, or all the attempts under one key.
 *
 * @param first the first attempt that may have applied it, or else the first of all
 * @param acknowledgement the successful attempt that was answered first, or null
 */
record Operation(List<Call> attempts, Call first, Call acknowledgement) {
  /** Groups one object's calls, given in the order sent. */
  static List<Operation> of(List<Call> calls) {
    List<List<Call>> groups = new ArrayList<>();
    Map<String, List<Call>> byKey = new HashMap<>();
    for (Call call : calls) {
      String key = call.request().key();
      List<Call> group =
          key == null ? new ArrayList<>() : byKey.computeIfAbsent(key, _ -> new ArrayList<>());
      if (group.isEmpty()) {
        groups.add(group);
      }
      group.add(call);
    }
    return groups.stream().map(Operation::fromAttempts).toList();
  }

  private static Operation fromAttempts(List<Call> attempts) {
    return new Operation(
        attempts,
        attempts.stream().filter(Operation::mayHaveApplied).findFirst().orElse(attempts.getFirst()),
        attempts.stream()
            .filter(call -> call.answer().succeeded())
            .min(comparingLong(Call::answeredMicros))
            .orElse(null));
  }

  private static boolean mayHaveApplied(Call call) {
    return call.answer().outcome() != Outcome.NOT_APPLIED;
  }

  Request request() {
    return first.request();
  }

  boolean writes() {
    return !request().reads();
  }

  boolean acknowledged() {
    return acknowledgement != null;
  }

  /** Whether every attempt was answered with {@code applied: "no"}. */
  boolean refused() {
    return !mayHaveApplied(first);
  }

  boolean inDoubt() {
    return !acknowledged() && !refused();
  }

  JsonNode result() {
    return acknowledgement.answer().value();
  }

  /** The earliest that it can have taken effect. */
  long fromMicros() {
    return first.atMicros();
  }

  /** The latest that it can have taken effect. */
  long untilMicros() {
    return acknowledged() ? acknowledgement.answeredMicros() : Long.MAX_VALUE;
  }

  /** The attempt that says most about it. */
  Call witness() {
    return acknowledged() ? acknowledgement : first;
  }

  /** Whether its first attempt is the only one that can have applied it. */
  boolean appliedByFirstAttempt() {
    return attempts.stream()
            .filter(call -> mayHaveApplied(call) && call.atMicros() <= untilMicros())
            .count()
        == 1;
  }
}
