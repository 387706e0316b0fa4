package io.tenure.shop;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Internal;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;

/**
 * One product's price and stock. The shop's staff have a scope to write to it, and buyers do not.
 */
public final class Product extends DurableObject {
  private final Cell<Long> priceCents = cell("priceCents", 0L);
  private final Cell<Long> inStock = cell("inStock", 0L);

  public void restock(int units, long priceCents) {
    if (units < 0 || priceCents < 0) {
      throw new Rejected("neither the units nor the price may be negative");
    }
    this.priceCents.set(priceCents);
    inStock.update(count -> count + units);
  }

  /** Takes units out of stock for an order, and returns their price in cents. */
  @Internal
  public long reserve(int units) {
    if (inStock.update(count -> count - units) < 0) {
      throw new Rejected("sold_out", "there is not enough of " + name());
    }
    return Math.multiplyExact(priceCents.get(), units);
  }

  @Internal
  public void release(int units) {
    inStock.update(count -> count + units);
  }

  @ReadOnly
  public long inStock() {
    return inStock.get();
  }
}
