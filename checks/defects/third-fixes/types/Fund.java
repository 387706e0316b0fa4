import io.tenure.api.*;

/** The scripts rename its member to `cents`, and may change the name of its cell. */
public final class Fund extends DurableObject {
  public record Money(long euros) {}

  private final Cell<Money> money = cell("money", Money.class, new Money(0));

  public void put(long amount) {
    money.set(new Money(amount));
  }

  public void close() {
    deleteObject();
  }

  @ReadOnly
  public Money get() {
    return money.get();
  }
}
