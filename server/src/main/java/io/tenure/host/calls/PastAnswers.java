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
  private final Set<CallId> loggedReads = new HashSet<>(0);
  private final RunInputs inputs;

  PastAnswers(RunInputs inputs) {
    this.inputs = inputs;
    this.byCall = new HashMap<>(inputs.loggedAnswers());
  }

  /** Its answer has come from the turn's log, and not from its callee. */
  void addLoggedRead(CallId id, ObjectCall call, CallAnswer answer) {
    add(id, call, answer);
    loggedReads.add(id);
  }

  /** Whether the present run would get a newer answer. */
  boolean isOutOfDate(CallId read) {
    return loggedReads.contains(read) && inputs.readsAfresh(read);
  }

  void add(CallId id, ObjectCall call, CallAnswer answer) {
    loggedReads.remove(id);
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
