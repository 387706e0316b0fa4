package io.tenure.quillroom;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;

/** A number to add to. */
public final class Counter extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  public long add(long by) {
    try {
      return total.update(n -> Math.addExact(n, by));
    } catch (ArithmeticException _) {
      throw new Rejected("the total would overflow 64 bits");
    }
  }

  @ReadOnly
  public long get() {
    return total.get();
  }
}
