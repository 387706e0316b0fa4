package io.tenure.host.alarms;

import io.tenure.host.Messaging;
import io.tenure.host.Request;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Call;
import io.tenure.wire.Lease;

/**
 * An object's last owner may have been lost in the middle of an alarm's turn, after a call that was
 * applied. The next owner finishes that turn before any other, so that it finds the same state and
 * passes the same arguments. Such an alarm is the first that is due, and has a key for its calls.
 *
 * <p>The {@code WriteBarrier} does the same for any turn that has left it a row. Hosts of version
 * d105f5d5 leave none.
 */
public final class InterruptedAlarm {
  private InterruptedAlarm() {}

  public static boolean isPossibleIn(Lease lease, long wallMillis) {
    return lease.getAlarmMillis() != 0 && lease.getAlarmMillis() <= wallMillis;
  }

  /** A turn that rings such an alarm, and otherwise does nothing. */
  public static Request turnFor(String object, Lease lease, Messaging messaging) {
    String typeName = object.substring(0, Math.max(0, object.indexOf('/')));
    Call call = Call.newBuilder().setObject(object).setMethod(ObjectType.ALARM_HOOK).build();
    var request = new Request(null, call, typeName, messaging.typeNamed(typeName), (_, _, _) -> {});
    // It goes by the alarm's own time, so that a clock which is ahead cannot put off a retry.
    request.alarm = new AlarmAttempt(lease::getAlarmMillis, _ -> {}, it -> !it.callKey().isEmpty());
    return request;
  }
}
