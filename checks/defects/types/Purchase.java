import io.tenure.api.*;
import java.time.Duration;
import java.util.Map;

/** Alarms that note one failure, fall back after another, and throw so as to be tried again. */
public final class Purchase extends DurableObject {
  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<String> trouble = cell("trouble", "");
  private final Cell<Long> count = cell("count", 0L);

  public void begin(String way) { setAlarm(way, now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    try {
      run(alarm.name(), alarm.attempt());
      count.update(n -> n + 1);
    } catch (RuntimeException failure) {
      lastFailures.put(name(), "attempt " + alarm.attempt() + ": " + failure.getMessage());
      throw failure;
    }
  }

  private ObjectRef<Purchase> at(String suffix) { return object(Purchase.class, name() + "-" + suffix).within(Duration.ofMillis(2500)); }

  private void run(String way, long attempt) {
    if (way.startsWith("gives-up")) {
      giveUpInTheEnd(way.endsWith("reports"), attempt);
      return;
    }
    boolean isReserved = true;
    try { at("stock").call(Purchase::reserve); } catch (Rejected _) { isReserved = false; }
    if (way.startsWith("in-the-catch")) {
      try { at("card").call(Purchase::pay); } catch (Rejected _) { at("invoice").call(Purchase::bill); }
    } else {
      String status = "declined";
      try { status = at("card").call(Purchase::pay); } catch (Rejected _) { /* The invoice is next. */ }
      if (!"paid".equals(status)) at("invoice").call(Purchase::bill);
    }
    if (!isReserved) throw new IllegalStateException("not reserved yet");
  }

  private void giveUpInTheEnd(boolean reports, long attempt) {
    at("stock").call(Purchase::reserve);
    if (attempt > 2) return;
    try {
      at("card").call(Purchase::pay);
    } catch (CallFailed _) {
      if (reports) at("invoice").call(Purchase::bill);
      throw new IllegalStateException("not paid yet");
    }
  }

  public String pay() {
    if (trouble.get().equals("rejects")) throw new Rejected("declined", "not now");
    if (trouble.get().equals("slow")) object(Purchase.class, name() + "-archive").call(Purchase::search);
    count.update(n -> n + 1);
    return "paid";
  }

  public void reserve() { pay(); }

  public void bill() { pay(); }

  public void suffer(String what) { trouble.set(what); }

  @ReadOnly
  public void search() throws InterruptedException { Thread.sleep(3000); }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
