package io.tenure.edge.admission;

import io.tenure.flow.ByteBudget;

/**
 * How an edge's heap is shared among its buffers.
 *
 * @param queued calls that wait for admission, which must not take the room of those that have it
 * @param calls those that wait for an answer, with their arguments
 * @param events those that are kept for sockets that are behind
 * @param fetches pages of events that are on their way from storage
 * @param connections requests that are half read, and answers and events that are not yet sent
 */
public record Budgets(
    ByteBudget queued,
    ByteBudget calls,
    ByteBudget events,
    ByteBudget fetches,
    ByteBudget connections) {
  private static final long RESERVED_BYTES = 512 << 10;

  /** The largest request, so that slow clients on some threads cannot shut the others. */
  private static final long RESERVED_FOR_CONNECTIONS_BYTES = 2 << 20;

  /** The largest result and the largest frame at once, however small the heap. */
  private static final long LEAST_FOR_CONNECTIONS_BYTES = 32 << 20;

  public static Budgets ofHeap() {
    return of(Runtime.getRuntime().maxMemory());
  }

  public static Budgets of(long heapBytes) {
    long connectionBytes = Math.max(LEAST_FOR_CONNECTIONS_BYTES, heapBytes / 8);
    return new Budgets(
        new ByteBudget(RESERVED_BYTES, Math.min(128 << 20, heapBytes / 16), heapBytes / 16),
        new ByteBudget(RESERVED_BYTES, Math.min(128 << 20, heapBytes / 16), heapBytes / 8),
        new ByteBudget(RESERVED_BYTES, heapBytes / 32, heapBytes / 16),
        new ByteBudget(RESERVED_BYTES, Math.min(32 << 20, heapBytes / 32), heapBytes / 32),
        new ByteBudget(RESERVED_FOR_CONNECTIONS_BYTES, connectionBytes, 2 * connectionBytes));
  }
}
