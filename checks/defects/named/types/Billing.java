import io.tenure.api.*;
import java.time.Duration;
import java.util.Map;

/** An alarm has an order paid, which charges a card. Both calls are independent and named. */
public final class Billing {
  public static final class Plan extends DurableObject {
    private final Cell<String> status = cell("status", "new");

    public void renew() { status.set("due"); setAlarm("renewal", now()); }

    @Override
    protected void onAlarm(Alarm alarm) {
      object("order", name()).within(Duration.ofSeconds(9)).independently("pay").call("pay", Map.of());
      status.set("paid in attempt " + alarm.attempt());
    }

    @ReadOnly
    public String status() { return status.get(); }
  }

  public static final class Order extends DurableObject {
    public void touch() { emit("placed"); }

    public void pay() throws InterruptedException {
      object("shop", name()).call("requireOpen", Map.of());
      object("card", name()).independently("charge").call("charge", Map.of());
      Thread.sleep(2000); // Only so that the script can hit this moment.
    }
  }

  public static final class Card extends DurableObject {
    private final Cell<Integer> charges = cell("charges", 0);

    public void charge() { charges.update(n -> n + 1); }

    @ReadOnly
    public int charges() { return charges.get(); }
  }

  public static final class Shop extends DurableObject {
    private final Cell<Long> closedUntil = cell("closed-until", 0L);

    public void close(int seconds) { closedUntil.set(now().toEpochMilli() + seconds * 1000L); }

    @ReadOnly
    public void requireOpen() { if (System.currentTimeMillis() < closedUntil.get()) throw new Rejected("closed", "try again later"); }
  }
}
