package io.tenure.system.backup;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** Moves money by atomic calls, so that all purses add up to 0 at every moment. */
public final class Purse extends DurableObject {
  private final Cell<Long> balance = cell("balance", 0L);

  public void pay(String to, long amount) {
    balance.update(old -> old - amount);
    object(Purse.class, to).call(Purse::add, amount);
  }

  public long add(long by) {
    return balance.update(old -> old + by);
  }

  @ReadOnly
  public long get() {
    return balance.get();
  }
}
