package io.tenure.node;

/**
 * The part of the heap that a node touches as it starts, so that its first calls need not.
 *
 * <p>On a virtual machine the first touch of a GiB takes seconds of CPU. A node whose load comes
 * all at once would pay that just when its code is slowest, and the compiler wants the core too.
 * {@code -XX:+AlwaysPreTouch} would do the same, but before anything else may start, and only for
 * an {@code -Xms} that suits every machine.
 */
final class HeapReserve {
  private static final String PROPERTY = "tenure.heapReserveMib";
  private static final long USUAL_MIB = 512;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the allocation out.
  private static volatile long[] filler;

  private HeapReserve() {}

  static long bytes() {
    return bytes(Long.getLong(PROPERTY, USUAL_MIB), Runtime.getRuntime().maxMemory());
  }

  /** At most half, since the node is starting in the rest meanwhile. */
  static long bytes(long wantedMib, long maxHeapBytes) {
    long mostMib = Math.min(maxHeapBytes / 2, Integer.MAX_VALUE * (long) Long.BYTES) >> 20;
    return Math.clamp(wantedMib, 0, mostMib) << 20;
  }

  /** Only for a heap that is nearly empty: the collector gives out used memory first. */
  static void touch(long bytes) {
    if (bytes > 0) {
      filler = new long[(int) (bytes / Long.BYTES)];
      filler = null;
      // A collection that ran meanwhile has counted it as alive.
      System.gc();
    }
  }
}
