package io.tenure.flow;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Starts reads from storage only as fast as there is room for their answers. An answer cannot be
 * refused once it is on its way, so each read first takes a permit for the most that it may bring.
 * Small reads do not wait behind large ones. It belongs to one loop.
 */
public final class ReadQueue {
  private record Read(long mostBytes, BooleanSupplier isWanted, Consumer<Limiter.Permit> start) {}

  private final Limiter limiter;
  private final Queue<Read> small = new ArrayDeque<>();
  private final Queue<Read> large = new ArrayDeque<>();
  private boolean isStarting;

  public ReadQueue(Limiter limiter) {
    this.limiter = limiter;
  }

  /** Runs {@code start}, now or later, unless the read is no longer wanted when its turn comes. */
  public void submit(long mostBytes, BooleanSupplier isWanted, Consumer<Limiter.Permit> start) {
    (mostBytes > Limiter.SMALL_BYTES ? large : small).add(new Read(mostBytes, isWanted, start));
    startWaiting();
  }

  private void startWaiting() {
    // A read that releases its permit at once would otherwise recurse through the whole queue.
    if (!isStarting) {
      isStarting = true;
      while (startNext(small) || startNext(large)) {}
      isStarting = false;
    }
  }

  private boolean startNext(Queue<Read> queue) {
    Read read = queue.peek();
    // With no read out, no release would wake this queue once other threads have made room.
    if (read == null || (limiter.calls() > 0 && !limiter.hasRoomFor(read.mostBytes()))) {
      return false;
    }
    queue.remove();
    if (read.isWanted().getAsBoolean()) {
      read.start().accept(limiter.acquirePermit(read.mostBytes(), this::startWaiting));
    }
    return true;
  }
}
