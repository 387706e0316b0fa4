import io.tenure.api.*;
import java.util.*;

/** Alarms that book seats and charge wallets, which are other objects of this type. Each alarm's name says what it does. */
public final class Checkout extends DurableObject {
  public record Receipt(long number) {}

  private static final Set<String> COURIERS = Set.copyOf(java.util.stream.IntStream.range(0, 12).mapToObj(i -> i + "c").toList());

  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<String> status = cell("status", "new");
  private final Cell<Long> count = cell("count", 0L);
  private final Cell<Long> slowUntil = cell("slowUntil", 0L);
  private final Cell<Boolean> ready = cell("ready", true);

  public void begin(String how) { setAlarm(how, now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    try {
      status.set(run(alarm.name()));
    } catch (RuntimeException failure) {
      lastFailures.put(name(), "attempt " + alarm.attempt() + " threw " + failure.getMessage());
      throw failure;
    }
  }

  public String runNow(String how) { return run(how); }

  private ObjectRef<Checkout> at(String suffix) { return object(Checkout.class, name() + "-" + suffix); }

  private String run(String how) {
    switch (how) {
      case "keeping-the-receipt", "dropping-the-receipt" -> {
        at("seat").call(Checkout::take);
        if (!at("wallet").call(Checkout::isReady)) {
          at("seat").call(Checkout::takeBack);
          throw new IllegalStateException("the wallet is empty");
        }
        Receipt receipt = at("wallet").call(Checkout::take);
        return how.startsWith("keeping") ? "booked with receipt " + receipt.number() : "booked";
      }
      case "asking-the-seat", "asking-the-desk" -> {
        if (!at(how.endsWith("seat") ? "seat" : "desk").call(Checkout::isReady)) return "cancelled";
        at("seat").call(Checkout::take);
        at("wallet").call(Checkout::takeIfReady);
        return "booked";
      }
      case "unless-booked", "in-any-case" -> {
        try {
          if (how.equals("in-any-case") || at("seat").call(Checkout::count) == 0) at("seat").call(Checkout::take);
          if (!at("wallet").call(Checkout::isReady)) throw new IllegalStateException("the wallet is empty");
          at("wallet").call(Checkout::take);
          return "booked";
        } finally {
          at("desk").call(Checkout::note);
        }
      }
      case "any-courier", "first-courier" -> {
        at(how.startsWith("any") ? anyCourier() : Collections.min(COURIERS)).call(Checkout::take);
        return "shipped";
      }
      case "in-a-hurry" -> {
        at("courier").within(java.time.Duration.ofSeconds(1)).call(Checkout::take);
        return "shipped";
      }
      case "looking-up-the-card" -> {
        at("card").call(Checkout::status);
        at("seat").call(Checkout::take);
        at("wallet").call(Checkout::takeIfReady);
        return "booked";
      }
      default -> throw new Rejected("no such case");
    }
  }

  @ReadOnly
  public String anyCourier() { return COURIERS.iterator().next(); }

  public Receipt take() throws InterruptedException {
    if (now().toEpochMilli() < slowUntil.get()) Thread.sleep(2000);
    return new Receipt(count.update(n -> n + 1));
  }

  public void takeIfReady() throws InterruptedException {
    if (!ready.get()) throw new Rejected("the wallet is empty");
    take();
  }

  public void takeBack() { count.update(n -> n - 1); }

  public void note() { status.set("noted"); }

  public void setStatus(String to) { status.set(to); }

  public void beSlowFor(long millis) { slowUntil.set(now().toEpochMilli() + millis); }

  public void setReady(boolean to) { ready.set(to); }

  @ReadOnly
  public boolean isReady() { return ready.get(); }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String status() { return status.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
