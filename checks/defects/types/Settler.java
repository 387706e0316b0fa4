import io.tenure.api.*;
import java.time.Duration;
import java.util.*;

/** Alarms that throw until some other objects are ready, and so depend on a run with fresh inputs. */
public final class Settler extends DurableObject {
  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<String> trouble = cell("trouble", "");
  private final Cell<Long> count = cell("count", 0L);

  public void begin(String way) { setAlarm(way, now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    try {
      run(alarm.name());
      count.update(n -> n + 1);
    } catch (RuntimeException failure) {
      lastFailures.put(name(), "attempt " + alarm.attempt() + ": " + failure.getMessage());
      throw failure;
    }
  }

  private ObjectRef<Settler> at(String suffix) { return object(Settler.class, name() + "-" + suffix).within(Duration.ofMillis(1500)); }

  private void run(String way) {
    boolean waits = false;
    switch (way) {
      case "closed-and-declined" -> {
        if (at("a").call(Settler::isOpen)) at("a").call(Settler::pay);
        else waits = true;
        try {
          at("c").call(Settler::charge);
        } catch (Rejected _) {
          waits = true;
        }
        at("b").call(Settler::charge);
      }
      case "checks-the-ledger" -> {
        if (at("a").call(Settler::isOpen)) at("a").call(Settler::payInto, name() + "-ledger");
        at("b").call(Settler::charge);
        waits = at("ledger").call(Settler::count) == 0;
      }
      case "reminder" -> {
        if (at("a").call(Settler::isOpen)) at("a").call(Settler::charge);
        else waits = true;
        if (at("invoice").call(Settler::isOpen)) at("b").call(Settler::charge);
      }
      case "stops-on-a-code", "stops-on-an-error", "stops-on-errors" -> {
        if (at("a").call(Settler::isOpen)) {
          boolean isDeclined = switch (way) {
            case "stops-on-a-code" -> at("a").call(Settler::payCode) != 0;
            case "stops-on-an-error" -> at("a").call(Settler::payOrError).isPresent();
            default -> !at("a").call(Settler::payOrErrors).isEmpty();
          };
          if (isDeclined) return;
        } else {
          waits = true;
        }
        at("b").call(Settler::charge);
      }
      case "slow", "fails", "rejects", "cycle" -> {
        boolean isPaid = at("a").call(Settler::isOpen);
        if (isPaid) at("a").call(Settler::charge);
        boolean isTrusted;
        try {
          isTrusted = at("risk").call(Settler::isTrusted, name());
        } catch (CallFailed | Rejected _) {
          isTrusted = false;
        }
        if (!isPaid || !isTrusted) at("b").call(Settler::charge);
        waits = !at("gate").call(Settler::isOpen);
      }
      default -> throw new Rejected("no such way");
    }
    if (waits) throw new IllegalStateException("something is closed");
  }

  public String pay() {
    if (trouble.get().equals("declines")) throw new Rejected("declined", "not now");
    return "receipt " + count.update(n -> n + 1);
  }

  public void charge() { pay(); }

  public String payInto(String ledger) {
    object(Settler.class, ledger).call(Settler::charge);
    return pay();
  }

  public int payCode() { return pay() == null ? 1 : 0; }

  public Optional<String> payOrError() { return pay() == null ? Optional.of("declined") : Optional.empty(); }

  public List<String> payOrErrors() { return payOrError().stream().toList(); }

  public void suffer(String what) { trouble.set(what); }

  @ReadOnly
  public boolean isTrusted(String customer) {
    switch (trouble.get()) {
      case "slow" -> {
        try {
          Thread.sleep(1800);
        } catch (InterruptedException e) {
          throw new IllegalStateException(e);
        }
      }
      case "fails" -> throw new IllegalStateException("out of order");
      case "rejects" -> throw new Rejected("not now");
      case "cycle" -> object(Settler.class, customer).call(Settler::count);
      default -> {}
    }
    return true;
  }

  @ReadOnly
  public boolean isOpen() { return !trouble.get().equals("closed"); }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
