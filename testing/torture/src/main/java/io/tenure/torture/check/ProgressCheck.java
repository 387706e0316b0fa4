package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.CONTRACT;
import static java.util.stream.Collectors.groupingBy;

import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.History;

/**
 * Any one call may be refused during a fault, and a refusal breaks no promise. So a server that
 * refused every call of some kind would pass all other checks. Each kind must succeed at least
 * once.
 */
final class ProgressCheck {
  /** Fewer could all have met a fault. */
  static final int ENOUGH_CALLS = 50;

  private ProgressCheck() {}

  static void check(History history, Verdict verdict) {
    history.all(Call.class).stream()
        .filter(call -> call.purpose() == Call.Purpose.LOAD)
        .collect(groupingBy(ProgressCheck::kindOf))
        .forEach(
            (kind, calls) -> {
              if (calls.size() >= ENOUGH_CALLS) {
                verdict.require(
                    CONTRACT,
                    calls.stream().anyMatch(call -> call.answer().succeeded()),
                    "not one of %d calls succeeded: %s".formatted(calls.size(), kind),
                    calls.getLast());
              }
            });
  }

  private static String kindOf(Call call) {
    return "%s.%s%s over %s"
        .formatted(
            call.request().object().type(),
            call.request().method(),
            call.request().quorum() ? " by quorum" : "",
            call.socket() == 0 ? "HTTP" : "sockets");
  }
}
