package io.tenure.flow;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what one queue or buffer holds, in calls and in bytes. The bytes also count against a
 * {@link ByteBudget} that the whole process shares. Any thread may use it.
 *
 * <p>Large items may fill only three quarters of a limit, so that a crowd of them leaves room for
 * ordinary calls. A limit is judged before an item is added, and so can be passed by one item. That
 * way even an item that is larger than the limit gets its turn.
 */
public final class Limiter {
  /** An item of more than this size is large. */
  public static final int SMALL_BYTES = 32 << 10;

  /** Roughly what the records of one call take, beside its arguments or its result. */
  static final int CALL_OVERHEAD_BYTES = 512;

  /** The process's total is kept in steps of 64 KiB, so that threads seldom write to it. */
  private static final long STEP_MASK = -(1L << 16);

  /** Room that has been taken for one call. It belongs to one thread. */
  public final class Permit {
    private final long itemBytes;
    private final Runnable afterRelease;
    private boolean isReleased;

    private Permit(long itemBytes, Runnable afterRelease) {
      this.itemBytes = itemBytes;
      this.afterRelease = afterRelease;
    }

    /** Only the first call has any effect. */
    public void release() {
      if (!isReleased) {
        isReleased = true;
        Limiter.this.release(itemBytes);
        afterRelease.run();
      }
    }
  }

  private final ByteBudget budget;
  private final int maxCalls;
  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicLong bytes = new AtomicLong();

  /** Only one loop changes it, and so needs no atomic instruction, which would stall its core. */
  private final boolean hasOneWriter;

  Limiter(ByteBudget budget, int maxCalls, boolean hasOneWriter) {
    this.hasOneWriter = hasOneWriter;
    this.budget = budget;
    this.maxCalls = maxCalls;
  }

  public int calls() {
    return calls.get();
  }

  public long bytes() {
    return bytes.get();
  }

  public boolean hasRoomFor(long itemBytes) {
    if (calls.get() >= maxCalls) {
      return false;
    }
    long heldBytes = bytes.get();
    int quarters = itemBytes > SMALL_BYTES ? 3 : 4;
    return heldBytes + itemBytes <= budget.reservedBytes
        || (heldBytes <= budget.limiterBytes / 4 * quarters
            && budget.heldBytes.get() <= budget.processBytes / 4 * quarters);
  }

  /** Whether there is no room even for a small item. */
  public boolean isFull() {
    return !hasRoomFor(0);
  }

  /** Whether half of this limit, or of the process's, is taken. */
  public boolean isHalfFull() {
    return bytes.get() > budget.limiterBytes / 2
        || budget.heldBytes.get() > budget.processBytes / 2;
  }

  /** The share of the process's limit that is taken. */
  public double fillOfProcess() {
    return (double) budget.heldBytes.get() / budget.processBytes;
  }

  /** Counts a call of this size, if there is room for it. */
  public boolean tryAcquire(long itemBytes) {
    boolean hasRoom = hasRoomFor(itemBytes);
    if (hasRoom) {
      acquire(itemBytes);
    }
    return hasRoom;
  }

  /** Counts a call of this size, whether or not there is room for it. */
  public void acquire(long itemBytes) {
    addCalls(1);
    addBytes(itemBytes + CALL_OVERHEAD_BYTES);
  }

  /** As {@link #acquire}, for a holder that may come to its end in several ways. */
  public Permit acquirePermit(long itemBytes, Runnable afterRelease) {
    acquire(itemBytes);
    return new Permit(itemBytes, afterRelease);
  }

  public void release(long itemBytes) {
    addCalls(-1);
    addBytes(-itemBytes - CALL_OVERHEAD_BYTES);
  }

  private void addCalls(int change) {
    if (hasOneWriter) {
      calls.setOpaque(calls.getPlain() + change);
    } else {
      calls.addAndGet(change);
    }
  }

  /** Counts bytes that belong to no call, or with a negative number gives them back. */
  public void addBytes(long changeBytes) {
    long afterBytes;
    if (hasOneWriter) {
      afterBytes = bytes.getPlain() + changeBytes;
      bytes.setOpaque(afterBytes);
    } else {
      afterBytes = bytes.addAndGet(changeBytes);
    }
    long stepBytes = (afterBytes & STEP_MASK) - ((afterBytes - changeBytes) & STEP_MASK);
    if (stepBytes != 0) {
      budget.heldBytes.addAndGet(stepBytes);
    }
  }
}
