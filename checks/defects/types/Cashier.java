import io.tenure.api.*;
import java.math.BigDecimal;
import java.time.*;
import java.util.*;

/**
 * Pays with card "a", or else by an invoice to "f", as an alarm, a hook or a message. A plan is "turn test reason others":
 * how the turn tells that the card has paid, why it throws, and how many other accounts it has to pay as well.
 */
public final class Cashier extends DurableObject {
  enum Status { OPEN, PAID }

  private static final BigDecimal PRICE = new BigDecimal("50");

  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<String> trouble = cell("trouble", "");
  private final Cell<String> plan = cell("plan", "");
  private final Cell<String> story = cell("story", "");
  private final Cell<Long> count = cell("count", 0L);

  public void begin(String plan) {
    this.plan.set(plan);
    switch (plan.split(" ")[0]) {
      case "alarm" -> setAlarm("pay", now());
      case "hook" -> object(Cashier.class, name() + "-nobody").send(Cashier::refuse);
      default -> object(Cashier.class, name()).send(Cashier::settle);
    }
  }

  public void refuse() { throw new Rejected("no"); }

  @Override
  protected void onAlarm(Alarm alarm) { settle(); }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (plan.get().startsWith("hook")) settle();
    else story.set("came back");
  }

  public void settle() {
    try {
      String[] words = plan.get().split(" ");
      story.set(run(words[0].equals("message"), words[1], words[2], Integer.parseInt(words[3])));
      count.update(n -> n + 1);
    } catch (RuntimeException failure) {
      lastFailures.put(name(), String.valueOf(failure.getMessage()));
      throw failure;
    }
  }

  private ObjectRef<Cashier> at(String suffix) { return object(Cashier.class, name() + "-" + suffix).within(Duration.ofMillis(2000)); }

  private String run(boolean isMessage, String test, String reason, int others) {
    List<RuntimeException> failures = new ArrayList<>();
    boolean undoes = reason.equals("undoes");
    if (undoes) at("p").call(Cashier::pay);
    boolean isPaid = false;
    if (reason.equals("unready") && !at("a").call(Cashier::isReady)) {
      failures.add(new IllegalStateException("the card is not ready"));
    } else {
      try {
        isPaid = payByCard(test);
      } catch (Rejected | CallFailed failure) {
        if (!reason.equals("others")) failures.add(failure);
      }
    }
    for (int i = 0; i < others; i++) {
      try {
        at("o" + i).call(Cashier::tip);
      } catch (Rejected | CallFailed failure) {
        failures.add(failure);
      }
    }
    if (test.equals("status")) isPaid = at("a").call(Cashier::status) == Status.PAID;
    if (test.equals("ledger")) isPaid = at("a-ledger").call(Cashier::count) > 0;
    if (!isPaid && !undoes) at("f").call(Cashier::invoice);
    boolean refunds = undoes && (!isPaid || !failures.isEmpty());
    if (refunds) at("desk").call(Cashier::refundAt, name() + "-p");
    // A message gets a further attempt only after a timeout.
    if (isMessage) at("gate").call(Cashier::pass);
    if (failures.isEmpty()) return refunds ? "refunded" : isPaid ? "card" : "invoice";
    throw reason.equals("rethrows") ? failures.getFirst() : new IllegalStateException(failures.size() + " payments have failed");
  }

  private boolean payByCard(String test) {
    return switch (test) {
      case "receipt" -> at("a").call(Cashier::pay) != null;
      case "word" -> "paid".equals(at("a").call(Cashier::pay));
      case "decimal" -> isAllOrNothing(at("a").call(Cashier::payAmount));
      case "cents" -> isAllOrNothing(BigDecimal.valueOf(at("a").call(Cashier::payCents)));
      case "enough" -> at("a").call(Cashier::payAmount).compareTo(PRICE) >= 0;
      case "optional" -> at("a").call(Cashier::tryToPay).map(receipt -> receipt.substring(8)).isPresent();
      case "ledger" -> at("a").call(Cashier::payAndBook) != null;
      default -> at("a").call(Cashier::pay) != null || true;
    };
  }

  private static boolean isAllOrNothing(BigDecimal amount) {
    if (amount.signum() == 0) return false;
    if (amount.compareTo(PRICE) != 0) throw new IllegalStateException("the card has paid a wrong amount");
    return true;
  }

  public String pay() {
    if (trouble.get().equals("slow")) object(Cashier.class, name() + "-archive").call(Cashier::search);
    if (!trouble.get().isEmpty()) throw new Rejected("declined", "not now");
    count.update(n -> n + 1);
    return "paid";
  }

  public void invoice() { pay(); }

  public void tip() { pay(); }

  public BigDecimal payAmount() { return pay() == null ? BigDecimal.ZERO : PRICE; }

  public long payCents() { return payAmount().longValue(); }

  public Optional<String> tryToPay() { return Optional.of("receipt " + pay()); }

  public String payAndBook() {
    if (trouble.get().isEmpty()) object(Cashier.class, name() + "-ledger").call(Cashier::tip);
    return pay();
  }

  public void refund() { count.update(n -> n - 1); }

  public void refundAt(String card) { object(Cashier.class, card).call(Cashier::refund); }

  public void suffer(String what) { trouble.set(what); }

  @ReadOnly
  public void pass() {
    if (trouble.get().equals("slow")) search();
  }

  @ReadOnly
  public void search() {
    try {
      Thread.sleep(2500);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @ReadOnly
  public boolean isReady() { return trouble.get().isEmpty(); }

  @ReadOnly
  public Status status() { return count.get() > 0 ? Status.PAID : Status.OPEN; }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String story() { return story.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
