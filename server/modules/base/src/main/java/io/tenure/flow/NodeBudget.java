package io.tenure.flow;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * The bytes that are on their way through a node, in all of its roles together.
 *
 * <p>Each buffer has a bound of its own, but must take one item of any size, so on a small heap
 * those bounds add up to too much. What is in a buffer cannot be held back without stopping the
 * work that would empty it. So the buffers are only counted here, and it is large new work that
 * waits. Any thread may use it.
 */
public final class NodeBudget {
  /** Work of up to this size never waits, and larger work is counted in such steps. */
  public static final int UNCOUNTED_BYTES = 1 << 20;

  /** A turn's output is about to be in its commit, in a log entry and in a message. */
  private static final int COPIES = 3;

  private final long mostBytes;
  private final List<LongSupplier> buffers = new CopyOnWriteArrayList<>();
  private long claimedBytes;

  public NodeBudget(long heapBytes) {
    this.mostBytes = heapBytes / 4;
  }

  /** The supplier must not block. */
  public void count(LongSupplier heldBytes) {
    buffers.add(heldBytes);
  }

  public boolean hasRoomFor(long bytes) {
    return bytes <= UNCOUNTED_BYTES || fits(0, bytes);
  }

  /** Work that is larger than the budget gets its turn while three quarters are free. */
  private synchronized boolean fits(long ownBytes, long wantedBytes) {
    long othersBytes = usedBytes() - COPIES * ownBytes;
    return othersBytes + COPIES * wantedBytes <= mostBytes || othersBytes <= mostBytes / 4;
  }

  public boolean isHalfFullWith(long furtherBytes) {
    return usedBytes() + COPIES * furtherBytes > mostBytes / 2;
  }

  private synchronized long usedBytes() {
    return COPIES * claimedBytes + buffers.stream().mapToLong(LongSupplier::getAsLong).sum();
  }

  /** The room of one run of an object's code. It starts with none. */
  public final class Claim {
    private volatile long bytes;
    private volatile boolean isReleased;

    /** Returns false, and keeps what it had, if there is no room for so many bytes in all. */
    public boolean tryToRaiseTo(long wantedBytes) {
      if (wantedBytes <= bytes + UNCOUNTED_BYTES) {
        return true;
      }
      synchronized (NodeBudget.this) {
        if (!fits(bytes, wantedBytes)) {
          return false;
        }
        setTo(wantedBytes);
        // Code that was abandoned may still be running.
        if (isReleased) {
          setTo(0);
        }
        return !isReleased;
      }
    }

    /** For good: code that is still running can take no room afterwards. */
    public void release() {
      isReleased = true;
      empty();
    }

    /** For code that has ended. The claim may then serve another run. */
    public void empty() {
      if (bytes > 0) {
        synchronized (NodeBudget.this) {
          setTo(0);
        }
      }
    }

    private void setTo(long newBytes) {
      claimedBytes += newBytes - bytes;
      bytes = newBytes;
    }
  }
}
