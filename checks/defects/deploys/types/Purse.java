import io.tenure.api.*;
import java.util.UUID;

public final class Purse extends DurableObject {
  record Money(long euros) {}

  private final String owner = UUID.fromString(name()).toString();
  private final Cell<Money> money = cell("money", new Money(0));

  public void fill(long amount) {
    money.set(new Money(amount));
  }

  @ReadOnly
  public String show() {
    return owner + " has " + money.get();
  }
}
