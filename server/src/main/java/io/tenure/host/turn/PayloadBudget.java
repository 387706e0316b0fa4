package io.tenure.host.turn;

import io.tenure.loop.Loop;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Bounds the {@link Payloads} of one kind that a loop's objects hold. Those that only wait may take
 * half of it. The rest goes round, in the order asked, among those that are about to be used.
 */
public final class PayloadBudget {
  private record Waiter(long bytes, Runnable then) {}

  private final Loop loop;
  private final LongSupplier limitBytes;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long heldBytes;

  public PayloadBudget(Loop loop, LongSupplier limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  /** Whether payloads that are not in use may stay, with so many bytes more. */
  public boolean allowsIdle(long moreBytes) {
    return heldBytes + moreBytes <= limitBytes.getAsLong() / 2;
  }

  public void add(long changeBytes) {
    heldBytes += changeBytes;
    serveWaiters();
  }

  /** Adds the bytes once there is room, and then runs the task. One request may pass the limit. */
  public void reserve(long bytes, Runnable then) {
    waiters.add(new Waiter(bytes, then));
    serveWaiters();
  }

  private void serveWaiters() {
    while (!waiters.isEmpty() && heldBytes <= limitBytes.getAsLong()) {
      Waiter first = waiters.remove();
      heldBytes += first.bytes;
      loop.execute(first.then);
    }
  }
}
