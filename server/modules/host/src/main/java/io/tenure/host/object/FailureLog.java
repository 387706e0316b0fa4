package io.tenure.host.object;

import io.tenure.runtime.Outcome;
import io.tenure.telemetry.ObjectLog;
import io.tenure.wire.Call;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says in an object's log that a turn has failed. A turn that is stopped, or that passes one of the
 * host's limits, has thrown nothing, so nothing else would tell of it.
 */
final class FailureLog {
  private static final Logger log = LoggerFactory.getLogger(FailureLog.class);

  private FailureLog() {}

  static void turnEnded(Call call, Outcome outcome) {
    if (outcome instanceof Outcome.Failed(String detail)) {
      try (var _ = ObjectLog.enter(call.getObject(), call.getMethod())) {
        ObjectLog.keep("the turn has failed: " + detail);
      }
    } else if (outcome instanceof Outcome.Harmed harm) {
      // A quarantine keeps these few, so they go to the host's log too.
      try (var _ = ObjectLog.enter(call.getObject(), call.getMethod())) {
        log.warn("the turn has failed, and earns a strike: {}", harm.detail());
      }
    }
  }
}
