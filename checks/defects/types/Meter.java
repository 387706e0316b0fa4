import io.tenure.api.*;

/** An alarm that books one fee in the ledger of the present second, which is another object of this type, and then may throw. */
public final class Meter extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public void begin() { setAlarm("fee", now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    object(Meter.class, "ledger-" + now().getEpochSecond()).call(Meter::book);
    if (alarm.attempt() <= Integer.parseInt(config("failures"))) throw new IllegalStateException("not just now");
    count.update(n -> n + 1);
  }

  public long book() { return count.update(n -> n + 1); }

  @ReadOnly
  public long count() { return count.get(); }
}
