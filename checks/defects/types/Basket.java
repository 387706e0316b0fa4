import io.tenure.api.*;

/** Calls a till, which is another object of this type, with the number of its items. It writes only afterwards. */
public final class Basket extends DurableObject {
  private final DurableMap<Long> items = map("items", Long.class);
  private final Cell<Long> charged = cell("charged", 0L);

  public void add(String item) { items.put(item, 1L); }

  public void checkOutSoon(String how) { setAlarm(how, now()); }

  @Override
  protected void onAlarm(Alarm alarm) { checkOut(alarm.name()); }

  public void checkOut(String how) {
    long count = how.equals("size") ? items.size() : items.all().size();
    object(Basket.class, "till").call(Basket::charge, count);
    charge(count);
  }

  public void charge(long count) { charged.update(n -> n + count); }

  @ReadOnly
  public long charged() { return charged.get(); }
}
