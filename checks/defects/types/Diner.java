import io.tenure.api.*;
import java.math.BigDecimal;
import java.time.*;
import java.util.*;

/** Alarms that use the results of their calls in everyday ways, which a rehearsal has to invent. */
public final class Diner extends DurableObject {
  enum Status { OPEN, PAID, REFUNDED }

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
      lastFailures.put(name(), String.valueOf(failure.getMessage()));
      throw failure;
    }
  }

  private ObjectRef<Diner> at(String suffix) { return object(Diner.class, name() + "-" + suffix).within(Duration.ofMillis(2500)); }

  private void run(String way, long attempt) {
    switch (way) {
      case "looks-it-up", "switches", "compares" -> {
        if (at("a").call(Diner::isReady)) at("a").call(Diner::pay);
        boolean isPaid = switch (way) {
          case "looks-it-up" -> at("a").call(Diner::paidOrders).contains("order 7");
          case "compares" -> at("a").call(Diner::total).compareTo(new BigDecimal("50")) == 0;
          default -> switch (at("a").call(Diner::status)) {
            case PAID -> true;
            case OPEN, REFUNDED -> false;
          };
        };
        if (!isPaid) at("b").call(Diner::invoice);
        requireGate();
      }
      case "optional", "tickets", "amount" -> {
        boolean isPaid = at("a").call(Diner::isReady) && switch (way) {
          case "optional" -> at("a").call(Diner::tryToPay).isPresent();
          case "tickets" -> !at("a").call(Diner::issue).isEmpty();
          default -> at("a").call(Diner::payCents) >= 50;
        };
        if (!isPaid) at("b").call(Diner::invoice);
        requireGate();
      }
      case "error-code", "budget", "pairs" -> {
        boolean waits = false;
        long spent = 0;
        for (String it : List.of("a", "c")) {
          if (!at(it).call(Diner::isReady)) {
            waits = true;
          } else if (way.equals("error-code")) {
            if (at(it).call(Diner::payCode) != 0) throw new IllegalStateException("declined");
          } else if (way.equals("budget")) {
            spent += at(it).call(Diner::payCents);
            if (spent > 10_000) return;
          } else {
            long players = at(it).call(Diner::payCents);
            List<String> games = new ArrayList<>();
            for (int i = 0; i < players; i++) for (int j = 0; j < i; j++) games.add(i + ":" + j);
          }
        }
        at("b").call(Diner::invoice);
        if (waits) throw new IllegalStateException("an account is closed");
      }
      case "credit-limit", "complaints" -> {
        boolean waits = false;
        for (String it : List.of("a", "b")) {
          if (at(it).call(Diner::isReady)) at(it).call(Diner::pay);
          else waits = true;
          boolean isWrong = way.equals("credit-limit") ? at(it).call(Diner::count) > 1000 : at(it).call(Diner::complaint).isPresent();
          if (isWrong) throw new IllegalStateException("somebody has to look at " + it);
        }
        if (waits) throw new IllegalStateException("an account is closed");
      }
      case "ships-anyway" -> {
        at("b").call(Diner::pay);
        if (attempt > 2 || at("gate").call(Diner::isReady)) return;
        try {
          at("desk").call(Diner::refundAt, name() + "-b");
        } catch (CallFailed _) {
          at("monitor").call(Diner::pay);
        }
        throw new IllegalStateException("the warehouse is closed");
      }
      default -> throw new Rejected("no such way");
    }
  }

  private void requireGate() {
    if (!at("gate").call(Diner::isReady)) throw new IllegalStateException("the warehouse is closed");
  }

  public String pay() {
    if (trouble.get().equals("rejects")) throw new Rejected("declined", "not now");
    if (trouble.get().equals("slow")) object(Diner.class, name() + "-archive").call(Diner::search);
    return "receipt " + count.update(n -> n + 1);
  }

  public void invoice() { pay(); }

  public Optional<String> tryToPay() { return Optional.of(pay()); }

  public List<String> issue() { return List.of(pay()); }

  public long payCents() { return pay() == null ? 0 : 50; }

  public int payCode() { return pay() == null ? 1 : 0; }

  public void refund() { count.update(n -> n - 1); }

  public void refundAt(String card) {
    object(Diner.class, card).call(Diner::refund);
    pay();
  }

  public void suffer(String what) { trouble.set(what); }

  @ReadOnly
  public void search() {
    try {
      Thread.sleep(3000);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @ReadOnly
  public boolean isReady() { return trouble.get().isEmpty(); }

  @ReadOnly
  public Status status() { return count.get() > 0 ? Status.PAID : Status.OPEN; }

  @ReadOnly
  public Set<String> paidOrders() { return count.get() > 0 ? Set.of("order 7") : Set.of(); }

  @ReadOnly
  public Optional<String> complaint() { return Optional.empty(); }

  @ReadOnly
  public BigDecimal total() { return BigDecimal.valueOf(count.get() * 50); }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
