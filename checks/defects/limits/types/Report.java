import io.tenure.api.*;
import java.time.*;

/** Sums up some accounts by calls, when it is asked to or at an alarm. */
public final class Report extends DurableObject {
  private final Cell<Integer> accounts = cell("accounts", 0);
  private final Cell<Long> value = cell("value", 0L);
  private final Cell<Long> lateMillis = cell("late", -1L);

  public void open() { value.set(1L); }
  @ReadOnly public long value() { return value.get(); }

  public long sum(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) sum += object(Report.class, "account" + i).call(Report::value);
    value.set(sum);
    return sum;
  }

  public void plan(int count, long at) {
    accounts.set(count);
    lateMillis.set(-1L);
    setAlarm("sum", Instant.ofEpochMilli(at));
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    sum(accounts.get());
    lateMillis.set(now().toEpochMilli() - alarm.time().toEpochMilli());
  }

  /** -1 until the alarm has taken effect. */
  @ReadOnly public long late() { return lateMillis.get(); }
}
