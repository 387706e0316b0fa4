import io.tenure.api.*;

/** An alarm that charges an account, which is another object of this type, and then may throw. */
public final class Renewal extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public void begin() { setAlarm("renew", now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    object(Renewal.class, "account").call(Renewal::charge);
    if (config("broken", "no").equals("yes")) throw new IllegalStateException("not just now");
    count.update(n -> n + 1);
  }

  public void charge() { count.update(n -> n + 1); }

  @ReadOnly
  public long count() { return count.get(); }
}
