package io.tenure.edge.admission;

/**
 * How an edge's heap is shared among its buffers.
 *
 * @param arguments of the calls that wait
 * @param events kept for sockets that are behind
 * @param holdings requests that are half read, and answers that are half sent
 * @param copies of frames, which sockets have not sent yet
 */
public record Budgets(Budget arguments, Budget events, Budget holdings, Budget copies) {
  private static final long RESERVED_BYTES = 512 << 10;

  /** The largest request, so that dawdlers on some threads cannot shut the others. */
  private static final long RESERVED_FOR_HOLDINGS_BYTES = 2 << 20;

  /** The largest result and the largest frame at once, however small the heap. */
  private static final long LEAST_FOR_HOLDINGS_BYTES = 32 << 20;

  public static Budgets ofHeap() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long holdingsBytes = Math.max(LEAST_FOR_HOLDINGS_BYTES, heapBytes / 16);
    return new Budgets(
        new Budget(RESERVED_BYTES, Math.min(128 << 20, heapBytes / 16), heapBytes / 8),
        new Budget(RESERVED_BYTES, heapBytes / 32, heapBytes / 16),
        new Budget(RESERVED_FOR_HOLDINGS_BYTES, holdingsBytes, 2 * holdingsBytes),
        new Budget(RESERVED_BYTES, heapBytes / 16, heapBytes / 8));
  }
}
