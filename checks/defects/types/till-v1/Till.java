import io.tenure.api.*;

/** Sends each sale to the books, which are another object of this type. Only they use the record. */
public final class Till extends DurableObject {
  public record Totals(long cents) {}

  private final Cell<Totals> totals = cell("totals", new Totals(0));

  public void sell(long cents) { object(Till.class, "books").send(Till::book, cents); }

  public void book(long cents) { totals.update(old -> new Totals(old.cents() + cents)); }

  @ReadOnly
  public long cents() { return totals.get().cents(); }
}
