import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** Alarms that pay several accounts, which are other objects of this type, and need a further attempt. Each alarm's name says what it does. */
public final class Payroll extends DurableObject {
  public record Receipt(long number) {}

  private static final Set<String> STAFF = Set.copyOf(java.util.stream.IntStream.range(0, 12).mapToObj(i -> i + "s").toList());

  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<String> status = cell("status", "new");
  private final Cell<Long> payments = cell("payments", 0L);
  private final Cell<Long> slowUntil = cell("slowUntil", 0L);
  private final Cell<Long> opensAt = cell("opensAt", 0L);
  private final Cell<String> members = cell("members", "");
  private final Cell<Boolean> ready = cell("ready", true);

  public void create() { status.set("new"); }

  public void begin(String how) {
    opensAt.set(now().toEpochMilli() + 2000);
    setAlarm(how, now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    try {
      status.set(run(alarm.name(), alarm.attempt()));
    } catch (RuntimeException failure) {
      lastFailures.put(name(), "attempt " + alarm.attempt() + " threw " + failure.getMessage());
      throw failure;
    }
  }

  public String runNow(String how) { return run(how, 1); }

  private ObjectRef<Payroll> at(String suffix) { return object(Payroll.class, name() + "-" + suffix); }

  private String run(String how, int attempt) {
    switch (how) {
      case "those-that-are-ready" -> {
        int waiting = 0;
        for (String who : List.of("ann", "bob")) {
          if (at(who).call(Payroll::isReady)) at(who).call(Payroll::pay);
          else waiting++;
        }
        if (waiting > 0) throw new IllegalStateException(waiting + " account is not ready");
      }
      case "read-and-finally" -> {
        try {
          if (!at("ann").call(Payroll::isReady)) throw new IllegalStateException("ann is not ready");
          at("ann").call(Payroll::pay);
        } finally {
          at("bob").call(Payroll::pay);
        }
      }
      case "clock-and-finally" -> {
        try {
          if (now().toEpochMilli() < opensAt.get()) throw new IllegalStateException("it is too early");
          at("ann").call(Payroll::pay);
        } finally {
          at("bob").call(Payroll::pay);
        }
      }
      case "keeping-receipts", "dropping-receipts" -> {
        List<Long> numbers = new ArrayList<>();
        int late = 0;
        for (String who : List.of("ann", "bob")) {
          try {
            Receipt receipt = at(who).within(Duration.ofSeconds(1)).call(Payroll::pay);
            if (how.equals("keeping-receipts")) numbers.add(receipt.number());
          } catch (CallFailed failure) {
            late++;
          }
        }
        if (late > 0) throw new IllegalStateException(late + " account did not answer");
      }
      case "all-until-one-declines", "all-whatever-they-say" -> {
        for (String who : STAFF) {
          if (!at(who).call(Payroll::tryToPay) && how.equals("all-until-one-declines")) return "declined";
        }
      }
      case "giving-up" -> {
        if (attempt > 2) {
          at("ann").call(Payroll::takeBack);
          return "done";
        }
        at("ann").call(Payroll::pay);
        at("bob").call(Payroll::payIfReady);
      }
      case "giving-up-in-time" -> {
        if (now().toEpochMilli() > opensAt.get()) return "done";
        at("ann").call(Payroll::pay);
        at("bob").call(Payroll::payIfReady);
      }
      case "members" -> List.of(members.get().split(",")).forEach(who -> at(who).within(Duration.ofSeconds(1)).call(Payroll::pay));
      default -> throw new Rejected("no such case");
    }
    return "done";
  }

  @ReadOnly
  public String firstOfStaff() { return STAFF.iterator().next(); }

  public void setMembers(String to) { members.set(to); }

  public Receipt pay() throws InterruptedException {
    if (now().toEpochMilli() < slowUntil.get()) Thread.sleep(2000);
    payments.update(n -> n + 1);
    return new Receipt(payments.get());
  }

  public boolean tryToPay() throws InterruptedException { return pay() != null; }

  public void payIfReady() throws InterruptedException {
    if (!ready.get()) throw new Rejected("the account is closed");
    pay();
  }

  public void takeBack() { payments.update(n -> n - 1); }

  public void beSlowFor(long millis) { slowUntil.set(now().toEpochMilli() + millis); }

  public void setReady(boolean to) { ready.set(to); }

  @ReadOnly
  public boolean isReady() { return ready.get(); }

  @ReadOnly
  public long payments() { return payments.get(); }

  @ReadOnly
  public String status() { return status.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
