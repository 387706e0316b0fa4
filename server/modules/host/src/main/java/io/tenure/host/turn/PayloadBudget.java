package io.tenure.host.turn;

import io.tenure.loop.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Bounds the {@link Payloads} of one kind that a loop's objects hold. Those that only wait may take
 * half of it. The rest goes round, in the order asked, among those that are about to be used.
 *
 * <p>Effects may use all of that for half an hour. So an object that needs little in all may go
 * beyond the limit: the less it needs, the further, and by half of the limit at most.
 */
public final class PayloadBudget {
  /** An object may go a step beyond the limit for each of these that its need stays within. */
  private static final List<Integer> MODEST_NEEDS_BYTES =
      List.of(2 << 20, 256 << 10, 32 << 10, 4 << 10);

  private static final int STEPS_IN_LIMIT = 8;

  private record Waiter(long bytes, Runnable then) {}

  private final Loop loop;
  private final LongSupplier limitBytes;

  /** By how many steps they may go beyond the limit. */
  private final Map<Long, ArrayDeque<Waiter>> waiters = new TreeMap<>();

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
    reserve(bytes, Long.MAX_VALUE, then);
  }

  /** The same, for an object that holds and wants so many bytes in all, these included. */
  public void reserve(long bytes, long needBytes, Runnable then) {
    long steps = MODEST_NEEDS_BYTES.stream().filter(it -> needBytes <= it).count();
    waiters.computeIfAbsent(steps, _ -> new ArrayDeque<>()).add(new Waiter(bytes, then));
    serveWaiters();
  }

  private void serveWaiters() {
    waiters.forEach(
        (steps, queue) -> {
          while (!queue.isEmpty() && heldBytes <= roomBytes(steps)) {
            Waiter first = queue.remove();
            heldBytes += first.bytes;
            loop.execute(first.then);
          }
        });
  }

  private long roomBytes(long steps) {
    long limit = limitBytes.getAsLong();
    return limit + limit / STEPS_IN_LIMIT * steps;
  }
}
