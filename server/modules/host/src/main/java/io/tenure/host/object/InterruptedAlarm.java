package io.tenure.host.object;

import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Call;
import io.tenure.wire.Lease;

/**
 * An object's last owner may have been lost in the middle of an alarm's turn, after a plain call
 * that was applied. The next owner finishes that turn before any other, so that it finds the same
 * state and passes the same arguments. Such an alarm is the first that is due, and has a key for
 * its calls.
 */
public final class InterruptedAlarm {
  private InterruptedAlarm() {}

  public static boolean isPossibleIn(Lease lease, long wallMillis) {
    return lease.getAlarmMillis() != 0 && lease.getAlarmMillis() <= wallMillis;
  }

  /** A turn that rings such an alarm, and otherwise does nothing. */
  public static Request turnFor(String object, Lease lease) {
    Call call = Call.newBuilder().setObject(object).setMethod(ObjectType.ALARM_HOOK).build();

    // It goes by the alarm's own time, so that a clock which is ahead cannot put off a retry.
    var alarm = AlarmAttempt.onlyForInterrupted(lease::getAlarmMillis);
    return Request.ofHost(call, new Work.Ring(alarm), _ -> {});
  }
}
