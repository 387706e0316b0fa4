import io.tenure.api.*;
import java.util.*;

public final class Contract extends DurableObject {
  static final class Price {
    static final Price CURRENT = new Price(999);
    final long cents;
    Price(long cents) { this.cents = cents; }
  }

  /** Each process has its own, and a contract keeps the one that it was sealed with. */
  static final class Salt {
    static final Salt OF_THIS_PROCESS = new Salt(UUID.randomUUID().toString());
    final String text;
    Salt(String text) { this.text = text; }
  }

  private final Cell<Price> price = cell("price", Price.class);
  private final Cell<Salt> salt = cell("salt", Salt.class);

  public long sign() { price.set(Price.CURRENT); return price(); }
  public String seal() { salt.set(Salt.OF_THIS_PROCESS); return salt(); }
  @ReadOnly public long price() { return price.get().cents; }
  @ReadOnly public String salt() { return salt.get().text; }
}
