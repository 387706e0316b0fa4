package io.tenure.junit;

import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes the calls of one turn. As on a cluster, a further attempt does not apply one again. */
final class AppliedCalls {
  private record Key(String callee, String method, long occurrence) {}

  private final Neighbours neighbours;
  private final Map<Key, CallAnswer> results = new HashMap<>();

  /** The calls that each callee has made in turn. They stay done if that callee fails. */
  private final Map<Key, AppliedCalls> callees = new HashMap<>();

  AppliedCalls(Neighbours neighbours) {
    this.neighbours = neighbours;
  }

  CallAnswer answerToWanted(CallJournal journal, String caller, List<String> waitingForCaller) {
    ObjectCall call = journal.wanted();
    var key = new Key(call.callee(), call.method(), journal.earlierCallsLikeWanted());
    if (results.containsKey(key)) {
      return results.get(key);
    }
    CallAnswer answer =
        neighbours.call(
            caller,
            waitingForCaller,
            call,
            callees.computeIfAbsent(key, _ -> new AppliedCalls(neighbours)));
    if (answer instanceof CallAnswer.Returned && neighbours.writes(call)) {
      results.put(key, answer);
    }
    return answer;
  }
}
