import io.tenure.api.*;

/** A subscription, whose alarm asks a checkout to charge a card, and throws until that has worked. */
public final class Renewal extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);
  private final Cell<Long> funds = cell("funds", 0L);
  private final Cell<Boolean> isIndependent = cell("independent", true);

  public void subscribe(boolean independent) {
    isIndependent.set(independent);
    setAlarm("renew", now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    var checkout = object(Renewal.class, "checkout");
    if (!(isIndependent.get() ? checkout.independently() : checkout).call(Renewal::tryToPay)) {
      throw new IllegalStateException("the card was declined in attempt " + alarm.attempt());
    }
    count.update(n -> n + 1);
  }

  public boolean tryToPay() {
    try {
      object(Renewal.class, "card").independently("charge").call(Renewal::charge);
      return true;
    } catch (Rejected declined) {
      return false;
    }
  }

  public long charge() {
    if (funds.update(n -> n - 10) < 0) throw new Rejected("declined", "no funds");
    return count.update(n -> n + 1);
  }

  public void fund() { funds.set(100L); }
  @ReadOnly public long count() { return count.get(); }
}
