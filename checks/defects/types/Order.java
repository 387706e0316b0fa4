import io.tenure.api.*;
import java.math.BigDecimal;
import java.time.*;
import java.util.*;

/** Alarms that look at a result or a read to learn whether a call has succeeded. */
public final class Order extends DurableObject {
  enum Status { OPEN, PAID }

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

  private ObjectRef<Order> at(String suffix) { return object(Order.class, name() + "-" + suffix).within(Duration.ofMillis(2500)); }

  private void run(String way, long attempt) {
    switch (way) {
      case "in-the-catch" -> {
        try { at("a").call(Order::pay); } catch (Rejected _) { at("b").call(Order::pay); }
        requireGate();
      }
      case "null-receipt" -> {
        String receipt = null;
        for (String card : List.of("a", "b")) {
          try { receipt = at(card).call(Order::pay); } catch (Rejected _) { continue; }
          if (receipt != null) break;
        }
        requireGate();
      }
      case "false" -> {
        boolean isPaid = false;
        try { isPaid = at("a").call(Order::tryToPay); } catch (Rejected _) { /* The other card is next. */ }
        if (!isPaid) at("b").call(Order::tryToPay);
        requireGate();
      }
      case "status" -> {
        try { at("a").call(Order::pay); } catch (Rejected _) { /* Its status tells. */ }
        if (at("a").call(Order::status) != Status.PAID) at("b").call(Order::pay);
        requireGate();
      }
      case "accepts" -> {
        if (!(at("a").call(Order::isReady) && at("a").call(Order::tryToPay))) at("b").call(Order::tryToPay);
        requireGate();
      }
      case "word" -> {
        for (String card : List.of("a", "b")) {
          if (at(card).call(Order::isReady) && "receipt 1".equals(at(card).call(Order::pay))) break;
        }
        requireGate();
      }
      case "threshold" -> {
        if (at("a").call(Order::isReady)) at("a").call(Order::pay);
        if (at("a").call(Order::cents) < 50) at("b").call(Order::pay);
        requireGate();
      }
      case "word-and-invoice" -> {
        if (!(at("a").call(Order::isReady) && "receipt 1".equals(at("a").call(Order::pay)))) at("b").call(Order::charge);
        requireGate();
      }
      case "undoes" -> {
        at("b").call(Order::pay);
        String receipt = null;
        try { receipt = at("a").call(Order::pay); } catch (Rejected _) { /* No receipt. */ }
        if (receipt == null) {
          at("b").call(Order::refund);
          throw new IllegalStateException("not paid");
        }
      }
      case "reads-balance", "reads-count" -> {
        BigDecimal sum = BigDecimal.ZERO;
        boolean waits = false;
        for (String it : List.of("a", "b")) {
          if (at(it).call(Order::isReady)) at(it).call(Order::pay);
          else waits = true;
          sum = sum.add(way.endsWith("count") ? BigDecimal.valueOf(at(it).call(Order::count)) : at(it).call(Order::balance));
        }
        if (waits) throw new IllegalStateException("not ready");
      }
      case "uses-list", "ignores-list" -> {
        boolean hasFailed = false;
        try {
          List<String> tickets = at("a").call(Order::issue);
          if (way.startsWith("uses")) tickets.getFirst();
        } catch (CallFailed _) {
          hasFailed = true;
        }
        at("b").call(Order::pay);
        if (hasFailed) throw new IllegalStateException("no tickets yet");
      }
      case "gives-up-checked", "gives-up" -> {
        at("b").call(Order::pay);
        if (attempt > 2) return;
        try {
          String receipt = at("a").call(Order::charge);
          if (way.endsWith("checked") && !receipt.startsWith("receipt")) throw new IllegalStateException("bad receipt");
        } catch (CallFailed _) {
          throw new IllegalStateException("could not pay");
        }
      }
      case "reports-a-slow-refund" -> {
        at("b").call(Order::pay);
        if (at("gate").call(Order::isReady)) {
          trouble.set("confirmed");
          return;
        }
        try {
          at("desk").call(Order::refundAt, name() + "-b");
        } catch (CallFailed _) {
          at("monitor").call(Order::pay);
          throw new IllegalStateException("could not refund");
        }
      }
      default -> throw new Rejected("no such way");
    }
  }

  private void requireGate() {
    if (!at("gate").call(Order::isReady)) throw new IllegalStateException("the warehouse is closed");
  }

  public String pay() {
    if (trouble.get().equals("rejects")) throw new Rejected("declined", "not now");
    if (trouble.get().equals("slow")) object(Order.class, name() + "-archive").call(Order::search);
    return "receipt " + count.update(n -> n + 1);
  }

  public String charge() { return pay(); }

  public boolean tryToPay() { return pay() != null; }

  public List<String> issue() { return List.of(pay()); }

  public void refund() { count.update(n -> n - 1); }

  public void refundAt(String card) {
    object(Order.class, card).call(Order::refund);
    pay();
  }

  @ReadOnly
  public boolean isConfirmed() { return trouble.get().equals("confirmed"); }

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
  public BigDecimal balance() { return BigDecimal.valueOf(count.get()); }

  @ReadOnly
  public long cents() { return count.get() * 100; }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
