package io.tenure.system.backup;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** A later version of a type, whose field has the same name and another shape. */
public final class Relabelled {
  private Relabelled() {}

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
