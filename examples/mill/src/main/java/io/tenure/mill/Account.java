package io.tenure.mill;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import java.util.Map;
import java.util.TreeMap;

/**
 * Moves money by messages, and may go into debt. Once all have arrived, the balances must add up to
 * 0. Each account numbers its payments to each other one, so the receiver sees any that is out of
 * place. Every eleventh is refused, and so comes back.
 */
public final class Account extends DurableObject {
  /**
   * The maps are by the other account's name.
   *
   * @param sent the number of the last payment to it
   * @param received the number of the last payment that was taken from it
   * @param refunded how many payments to it have come back
   * @param outOfPlace how many payments were not the next one that was due
   */
  public record Books(
      long balance,
      Map<String, Long> sent,
      Map<String, Long> received,
      Map<String, Long> refunded,
      long outOfPlace) {}

  private static final int REFUSED_EVERY = 11;
  private static final int DELETED_EVERY = 20;

  private final Cell<Books> books = cell("books", new Books(0, Map.of(), Map.of(), Map.of(), 0));

  public void transfer(String to, long amount) {
    Books old = books.get();
    long number = old.sent.getOrDefault(to, 0L) + 1;
    object(Account.class, to).send(Account::deposit, number, amount);
    if (number % DELETED_EVERY == 0) {
      // This must touch neither the messages that are on their way out, nor those coming in.
      deleteObject();
    }
    books.set(
        new Books(
            old.balance - amount,
            with(old.sent, to, number),
            old.received,
            old.refunded,
            old.outOfPlace));
  }

  public void deposit(long number, long amount) {
    String from = callingObject().orElseThrow(() -> new Rejected("use transfer")).name();
    if (number % REFUSED_EVERY == 0) {
      throw new Rejected("unlucky", "this payment is refused on purpose");
    }
    Books old = books.get();
    long due = old.received.getOrDefault(from, 0L) + 1;
    due += due % REFUSED_EVERY == 0 ? 1 : 0;
    long outOfPlace = old.outOfPlace + (number == due ? 0 : 1);
    books.set(
        new Books(
            old.balance + amount,
            old.sent,
            with(old.received, from, number),
            old.refunded,
            outOfPlace));
  }

  @Override
  protected void onUndelivered(Undelivered payment) {
    Books old = books.get();
    long balance = old.balance + payment.argument("amount", Long.class);
    long count = old.refunded.getOrDefault(payment.name(), 0L) + 1;
    books.set(
        new Books(
            balance,
            old.sent,
            old.received,
            with(old.refunded, payment.name(), count),
            old.outOfPlace));
  }

  @ReadOnly
  public Books books() {
    return books.get();
  }

  private static Map<String, Long> with(Map<String, Long> map, String key, long value) {
    var changed = new TreeMap<>(map);
    changed.put(key, value);
    return changed;
  }
}
