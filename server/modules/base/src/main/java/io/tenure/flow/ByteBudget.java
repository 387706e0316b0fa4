package io.tenure.flow;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that one process allows for one kind of buffer, however many threads or shards have
 * such a buffer. Each of them draws on the budget through a {@link Limiter} of its own.
 */
public final class ByteBudget {
  final long reservedBytes;
  final long limiterBytes;
  final long processBytes;
  final AtomicLong heldBytes = new AtomicLong();
  private final Map<Object, ByteBudget> tallies = new ConcurrentHashMap<>();

  /**
   * @param reservedBytes what each limiter may hold whatever the others do, so that a stuck one
   *     cannot shut out the rest
   * @param limiterBytes the most that one limiter may hold
   * @param processBytes the most that all may hold together
   */
  public ByteBudget(long reservedBytes, long limiterBytes, long processBytes) {
    this.reservedBytes = reservedBytes;
    this.limiterBytes = limiterBytes;
    this.processBytes = processBytes;
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  /**
   * A budget of the same size, in which all threads count what one user holds of this one. It is
   * kept for good, so there must be few users.
   */
  public ByteBudget tallyOf(Object user) {
    return tallies.computeIfAbsent(
        user, _ -> new ByteBudget(reservedBytes, limiterBytes, processBytes));
  }

  public Limiter newLimiter() {
    return newLimiter(Integer.MAX_VALUE);
  }

  public Limiter newLimiter(int maxCalls) {
    return new Limiter(this, maxCalls, /* hasOneWriter= */ false);
  }

  /** Only the tasks of one loop may acquire and release it. Any thread may read it. */
  public Limiter newLoopLimiter(int maxCalls) {
    return new Limiter(this, maxCalls, /* hasOneWriter= */ true);
  }
}
