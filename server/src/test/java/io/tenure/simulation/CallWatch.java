package io.tenure.simulation;

import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Watches the calls between objects. A call that is rolled back leaves no trace in its callee, so
 * this is how a test shows that it has run.
 */
final class CallWatch {
  private final Map<Long, Call> calls = new HashMap<>();
  private final Map<String, SimNode> hosts = new HashMap<>();
  private final Set<String> returned = new HashSet<>();

  /** It watches until the test sets another forger. */
  CallWatch(SimNetwork network) {
    network.forger =
        (from, _, message) -> {
          if (message instanceof Call call && call.hasOrigin()) {
            calls.put(call.getId(), call);
            hosts.put(call.getOrigin().getObject(), network.nodes.get(from.node()));
          } else if (message instanceof Reply reply && reply.getStatus() == Status.OK) {
            Call call = calls.remove(reply.getId());
            if (call != null) {
              returned.add(call.getObject() + " " + call.getMethod());
            }
          }
          return message;
        };
  }

  /** The calls that have returned, heard or not, as in "tally/total add". */
  Set<String> returned() {
    return returned;
  }

  /** The host that has sent the object's latest call. */
  SimNode hostOf(String caller) {
    return hosts.get(caller);
  }
}
