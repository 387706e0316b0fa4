package io.tenure.host;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * How much a host's objects may hold.
 *
 * @param heapWasCrowded true once for each collection that left too little of the heap free
 */
public record MemoryBudget(LongSupplier limitBytes, BooleanSupplier heapWasCrowded) {
  public static MemoryBudget of(LongSupplier limitBytes) {
    return new MemoryBudget(limitBytes, () -> false);
  }

  long bytes() {
    return limitBytes.getAsLong();
  }
}
