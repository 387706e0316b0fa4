package io.tenure.system.backup;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** Later versions of two types. A field has another shape, and a migration another script. */
public final class Relabelled {
  private Relabelled() {}

  public static final class Drawer extends DurableObject {
    public Drawer() {
      sql().migrate(1, "CREATE TABLE coins (cents)");
    }

    public void add() {
      sql().execute("INSERT INTO coins VALUES (500)");
    }
  }

  public static final class Purse extends DurableObject {
    private final Cell<String> balance = cell("balance", "none");

    public void label(String text) {
      balance.set(text);
    }

    @ReadOnly
    public String get() {
      return balance.get();
    }
  }
}
