package io.tenure.host.calls;

import io.tenure.host.idempotency.Fingerprints;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Hashes;
import io.tenure.wire.LoggedCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Tells which call of a turn this is, in every attempt and on every host. Its numbers are stored.
 *
 * @param id stands for the callee, the method, and how many such calls came before
 * @param fingerprint stands for the arguments
 */
record CallId(long id, long fingerprint, long callee) {
  static CallId of(ObjectCall call, long occurrence) {
    return withId(call, idOf(call, occurrence));
  }

  static CallId of(LoggedCall call) {
    return new CallId(call.getId(), call.getFingerprint(), call.getCallee());
  }

  /** For all the calls of one run. */
  static List<CallId> ofAll(List<ObjectCall> calls) {
    List<Long> ids = idsOf(calls);
    return IntStream.range(0, calls.size())
        .mapToObj(i -> withId(calls.get(i), ids.get(i)))
        .toList();
  }

  static List<Long> idsOf(List<ObjectCall> calls) {
    Map<Long, Long> counts = new HashMap<>();
    List<Long> ids = new ArrayList<>();
    calls.forEach(call -> ids.add(idOf(call, counts.merge(idOf(call, 0), 1L, Long::sum) - 1)));
    return ids;
  }

  static CallId withId(ObjectCall call, long id) {
    return new CallId(id, Fingerprints.unorderedOf(call), Hashes.of(call.callee()));
  }

  private static long idOf(ObjectCall call, long occurrence) {
    return Hashes.of(String.join("\0", call.method(), Long.toString(occurrence), call.callee()));
  }

  LoggedCall.Builder logged() {
    return LoggedCall.newBuilder().setId(id).setFingerprint(fingerprint).setCallee(callee);
  }
}
