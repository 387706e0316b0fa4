package io.tenure.host.calls;

import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.ObjectCall;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What a {@link Rehearsal} can be told: the latest answer that each call of the turn has had. */
final class PastAnswers {
  private final Map<CallId, CallAnswer> byCall;
  private final Map<String, CallAnswer> resultsByMethod = new HashMap<>(0);

  /** The calls whose answers only the turn's log has given. */
  private final Set<CallId> unconfirmed;

  PastAnswers(Map<CallId, CallAnswer> logged) {
    this.byCall = new HashMap<>(logged);
    this.unconfirmed = new HashSet<>(logged.keySet());
  }

  /** Whether its callee may answer otherwise by now. */
  boolean mayBeOutOfDate(CallId call) {
    return unconfirmed.contains(call) || !(byCall.get(call) instanceof CallAnswer.Returned);
  }

  void add(CallId id, ObjectCall call, CallAnswer answer, boolean isFromCallee) {
    if (isFromCallee) {
      unconfirmed.remove(id);
    }
    byCall.put(id, answer);
    if (answer instanceof CallAnswer.Returned) {
      resultsByMethod.put(methodOf(call), answer);
    }
  }

  /** Null if it has had none. */
  CallAnswer answerTo(CallId call) {
    return byCall.get(call);
  }

  /** What any object of the callee's type has returned from that method, or null. */
  CallAnswer resultLike(ObjectCall call) {
    return resultsByMethod.get(methodOf(call));
  }

  private static String methodOf(ObjectCall call) {
    return call.callee().substring(0, call.callee().indexOf('/') + 1) + call.method();
  }
}
