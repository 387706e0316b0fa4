package io.tenure.mill;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** A counter that computes for a while before each addition. */
public final class Mill extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  public long add(long by, int workMicros) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < workMicros * 1000L) {
      Thread.onSpinWait();
    }
    return total.update(n -> n + by);
  }

  @ReadOnly
  public long get() {
    return total.get();
  }
}
