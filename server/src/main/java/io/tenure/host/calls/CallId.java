package io.tenure.host.calls;

import io.tenure.host.idempotency.Fingerprints;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Hashes;
import io.tenure.wire.LoggedCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which call of a turn this is, in every attempt and on every host. Its numbers are stored.
 *
 * @param id stands for the callee, the method, and how many such calls came before
 * @param fingerprint stands for the arguments
 */
record CallId(long id, long fingerprint, long callee) {
  static CallId of(ObjectCall call, long occurrence) {
    return new CallId(
        idOf(call, occurrence), Fingerprints.unorderedOf(call), Hashes.of(call.callee()));
  }

  static CallId of(LoggedCall call) {
    return new CallId(call.getId(), call.getFingerprint(), call.getCallee());
  }

  /** For all the calls of one run. */
  static List<CallId> ofAll(List<ObjectCall> calls) {
    Map<Long, Long> counts = new HashMap<>();
    List<CallId> ids = new ArrayList<>();
    calls.forEach(call -> ids.add(of(call, counts.merge(idOf(call, 0), 1L, Long::sum) - 1)));
    return ids;
  }

  private static long idOf(ObjectCall call, long occurrence) {
    return Hashes.of(String.join("\0", call.method(), Long.toString(occurrence), call.callee()));
  }

  LoggedCall.Builder logged() {
    return LoggedCall.newBuilder().setId(id).setFingerprint(fingerprint).setCallee(callee);
  }
}
