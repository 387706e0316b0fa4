package io.tenure.host.state;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * How much a host's objects may hold.
 *
 * @param heapWasCrowded true once for each collection that left too little of the heap free
 * @param turnsMustWait true while the heap is so full that no object's code should start
 * @param buffers for calls and their results, shared with the other loops of the process
 */
public record MemoryBudget(
    LongSupplier limitBytes,
    BooleanSupplier heapWasCrowded,
    BooleanSupplier turnsMustWait,
    HostBudgets buffers) {
  public static MemoryBudget of(LongSupplier limitBytes) {
    return new MemoryBudget(limitBytes, () -> false, () -> false, HostBudgets.ofHeap());
  }

  long bytes() {
    return limitBytes.getAsLong();
  }
}
