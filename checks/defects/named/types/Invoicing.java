import io.tenure.api.*;
import java.time.*;

/** Subscriptions, whose alarms have one office bill them. It books each invoice, and then charges the card. */
public final class Invoicing extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);
  private final Cell<String> text = cell("text", "");

  public void subscribe(String customer, long at) {
    text.set(customer);
    setAlarm("renew", Instant.ofEpochMilli(at));
  }

  @Override
  protected void onAlarm(Alarm alarm) { renew(text.get()); }

  public void renew(String customer) {
    object(Invoicing.class, "office").independently().call(Invoicing::bill, customer);
    count.update(n -> n + 1);
  }

  public long bill(String customer) {
    long invoice = count.update(n -> n + 1);
    object(Invoicing.class, "ledger").independently().call(Invoicing::book, customer + "#" + invoice);
    object(Invoicing.class, "card-" + customer).independently("charge").call(Invoicing::book, "charge");
    return invoice;
  }

  public long book(String entry) {
    text.update(it -> it + " " + entry);
    return count.update(n -> n + 1);
  }

  @ReadOnly public long count() { return count.get(); }
  @ReadOnly public String text() { return text.get(); }
}
