package io.tenure.system.faults;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** A counter that tells its host's log about each turn, whether or not that turn commits. */
public final class Tally extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  public long add(long by) {
    System.err.println("tally: " + total.get() + " + " + by);
    return total.update(n -> n + by);
  }

  @ReadOnly
  public long get() {
    return total.get();
  }
}
