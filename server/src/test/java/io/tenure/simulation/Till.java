package io.tenure.simulation;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** A counter that can also have another one count. */
public final class Till extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  public long add() {
    total.update(it -> it + 1);
    return total.get();
  }

  public long forward(String to) {
    return object(Till.class, to).call(Till::add);
  }

  @ReadOnly
  public long total() {
    return total.get();
  }
}
