import io.tenure.api.*;
import java.time.*;

/** A subscription, whose alarm has an order paid. That charges a card, and then asks the stock. */
public final class Shop extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);
  private final Cell<Boolean> isSlow = cell("slow", false);

  public void subscribe() { setAlarm("renew", now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    object(Shop.class, "order").independently("pay").call(Shop::pay);
    count.update(n -> n + 1);
  }

  public long pay() {
    object(Shop.class, "card").independently("charge").call(Shop::charge);
    object(Shop.class, "stock").within(Duration.ofMillis(500)).call(Shop::check);
    return count.update(n -> n + 1);
  }

  public long charge() { return count.update(n -> n + 1); }
  public void setSlow(boolean slow) { isSlow.set(slow); }

  @ReadOnly
  public boolean check() { return compute(isSlow.get() ? 700 : 0); }

  @ReadOnly
  public boolean compute(int millis) {
    for (long end = System.nanoTime() + millis * 1_000_000L; System.nanoTime() < end; ) Thread.onSpinWait();
    return true;
  }

  @ReadOnly public long count() { return count.get(); }
}
