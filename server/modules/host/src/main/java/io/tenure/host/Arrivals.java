package io.tenure.host;

import io.tenure.flow.Limiter;
import io.tenure.host.object.Prefetcher;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * The calls of one delivery, from all senders and in their order. Each lane and link brings only
 * one or two, and the {@link Prefetcher} needs many for their waits for memory to overlap.
 */
final class Arrivals {
  private final BiConsumer<Address[], Call[]> taker;
  private final Address[] edges = new Address[Prefetcher.MOST_TOGETHER];
  private final Call[] calls = new Call[Prefetcher.MOST_TOGETHER];
  private int count;
  private boolean isGathering;

  /** The taker gets the calls, and for each its edge. */
  Arrivals(BiConsumer<Address[], Call[]> taker) {
    this.taker = taker;
  }

  /** The calls that the delivery adds have all been passed on when this returns. */
  void gatherDuring(Runnable delivery) {
    boolean wasGathering = isGathering;
    isGathering = true;
    try {
      delivery.run();
    } finally {
      isGathering = wasGathering;
      if (!wasGathering) {
        passOn();
      }
    }
  }

  void add(Address edge, Call call) {
    edges[count] = edge;
    calls[count++] = call;
    // No budget counts what waits here.
    if (!isGathering || count == calls.length || call.recordBytes() > Limiter.SMALL_BYTES) {
      passOn();
    }
  }

  /** This has to come before anything that must not overtake them. */
  void passOn() {
    if (count > 0) {
      Address[] from = Arrays.copyOf(edges, count);
      Call[] taken = Arrays.copyOf(calls, count);
      Arrays.fill(calls, 0, count, null);
      count = 0;
      taker.accept(from, taken);
    }
  }
}
