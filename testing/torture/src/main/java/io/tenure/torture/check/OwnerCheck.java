package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.ONE_COPY;
import static java.util.Comparator.comparingLong;

import io.tenure.torture.history.Entry.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An epoch has one owner, and once it has answered, no older epoch takes a request. */
final class OwnerCheck {
  private OwnerCheck() {}

  static void check(List<Call> calls, Verdict verdict) {
    List<Call> owned = calls.stream().filter(call -> call.answer().owner() != null).toList();
    var newest = new HighWater<>(owned, Call::answeredMicros, comparingLong(OwnerCheck::epoch));
    Map<Long, Call> firstOfEpoch = new HashMap<>();
    for (Call call : owned) {
      Call first = firstOfEpoch.computeIfAbsent(epoch(call), _ -> call);
      verdict.require(
          ONE_COPY,
          first.answer().owner().equals(call.answer().owner()),
          "two owners answered in one epoch",
          first,
          call);
      Call earlier = newest.before(call.atMicros());
      if (earlier != null) {
        verdict.require(
            ONE_COPY,
            epoch(earlier) <= epoch(call),
            "a request reached an older copy after a newer one had answered",
            earlier,
            call);
      }
    }
  }

  private static long epoch(Call call) {
    return call.answer().epoch();
  }
}
