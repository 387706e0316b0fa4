// The scripts fill in the words in capitals.
import io.tenure.api.*;

public final class Wallet extends DurableObject {
  record Former(FORMER) {}

  record Money(MEMBERS) {}

  private final Cell<Money> money = cell("money", Money.class)MIGRATION;

  public void fill() {
    money.set(new Money(VALUES));
  }

  @ReadOnly
  public Money show() {
    return money.get();
  }
}
