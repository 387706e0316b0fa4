package io.tenure.edge;

import java.util.concurrent.atomic.LongAdder;

/** Bounds the arguments of waiting calls, for each lane and for all of an edge's lanes together. */
public final class ArgumentBudget {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Below this a lane has room whatever the others hold, so small calls never read their total. */
  static final long RESERVED_LANE_BYTES = 512 << 10;

  static final long MAX_LANE_BYTES = Math.min(128 << 20, HEAP_BYTES / 16);
  static final long MAX_EDGE_BYTES = HEAP_BYTES / 8;

  private final LongAdder edgeBytes = new LongAdder();

  /** One lane's part, for that lane's thread alone. */
  final class Share {
    private long bytes;

    boolean isFull() {
      return bytes >= MAX_LANE_BYTES
          || (bytes >= RESERVED_LANE_BYTES && edgeBytes.sum() >= MAX_EDGE_BYTES);
    }

    void add(long changeBytes) {
      bytes += changeBytes;
      edgeBytes.add(changeBytes);
    }
  }
}
