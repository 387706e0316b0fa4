package io.tenure.yjs;

import io.tenure.runtime.sandbox.StopCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A set of one client's clock values, as ranges that neither overlap nor touch.
 *
 * <p>One update can add hundreds of thousands of ranges, so they are plain numbers in sorted
 * arrays. Each array is short, so that ranges which arrive out of order move few others.
 */
final class ClockRanges {
  interface Receiver {
    void accept(long from, long to);
  }

  private static final int MOST_RANGES_PER_BLOCK = 256;

  /** In the order of their ranges. None is empty. */
  private final List<Block> blocks = new ArrayList<>(0);

  /** Returns whether any of it was new. */
  boolean add(long start, long end) {
    StopCheck.checkLoop();
    if (start == end) {
      return false;
    } else if (blocks.isEmpty()) {
      blocks.add(new Block(start, end));
      return true;
    }
    // The first range that ends at the start or later is the first that may touch the new one.
    int number = blockEndingAfter(start - 1);
    Block block = blocks.get(number);
    int index = block.firstEndingAfter(start - 1);
    if (index == block.size || block.start(index) > end) {
      block.insert(index, start, end);
      if (block.size == MOST_RANGES_PER_BLOCK) {
        blocks.add(number + 1, block.takeUpperHalf());
      }
      return true;
    } else if (block.start(index) <= start && end <= block.end(index)) {
      return false;
    }
    long to = block.absorb(index + 1, Math.max(end, block.end(index)));
    while (number + 1 < blocks.size() && blocks.get(number + 1).start(0) <= to) {
      Block next = blocks.get(number + 1);
      to = next.absorb(0, to);
      if (next.size == 0) {
        blocks.remove(number + 1);
      }
    }
    block.set(index, Math.min(start, block.start(index)), to);
    return true;
  }

  /** The same, and passes on each range that is new, in order. */
  boolean add(long start, long end, Receiver news) {
    for (long from = start; from < end; ) {
      long to = Math.min(end, nextChangeAfter(from));
      if (!contains(from)) {
        news.accept(from, to);
      }
      from = to;
    }
    return add(start, end);
  }

  boolean contains(long clock) {
    if (isBeyondLastRange(clock)) {
      return false;
    }
    Block block = blocks.get(blockEndingAfter(clock));
    return block.start(block.firstEndingAfter(clock)) <= clock;
  }

  /** The next clock at which {@link #contains} changes its answer. */
  long nextChangeAfter(long clock) {
    if (isBeyondLastRange(clock)) {
      return Long.MAX_VALUE;
    }
    Block block = blocks.get(blockEndingAfter(clock));
    int index = block.firstEndingAfter(clock);
    return block.start(index) <= clock ? block.end(index) : block.start(index);
  }

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  /** The set must not be empty. */
  long firstClock() {
    return blocks.getFirst().start(0);
  }

  int rangeCount() {
    int count = 0;
    for (Block block : blocks) {
      count += block.size;
    }
    return count;
  }

  /** Passes on each range, in order. */
  void forEach(Receiver ranges) {
    for (Block block : blocks) {
      for (int index = 0; index < block.size; index++) {
        ranges.accept(block.start(index), block.end(index));
      }
    }
  }

  void clear() {
    blocks.clear();
  }

  private boolean isBeyondLastRange(long clock) {
    return blocks.isEmpty() || blocks.getLast().lastEnd() <= clock;
  }

  /** The number of the first block that ends after this clock, or else that of the last block. */
  private int blockEndingAfter(long clock) {
    int low = 0;
    for (int high = blocks.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (blocks.get(middle).lastEnd() > clock) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Some consecutive ranges. */
  private static final class Block {
    /** The start and the end of each range. */
    private long[] bounds;

    private int size;

    Block(long... bounds) {
      this.bounds = bounds;
      this.size = bounds.length / 2;
    }

    long start(int index) {
      return bounds[2 * index];
    }

    long end(int index) {
      return bounds[2 * index + 1];
    }

    long lastEnd() {
      return end(size - 1);
    }

    /** Returns the size if no range ends after this clock. */
    int firstEndingAfter(long clock) {
      int found = Arrays.binarySearch(bounds, 0, 2 * size, clock);
      int firstGreater = found >= 0 ? found + 1 : -found - 1;
      return firstGreater / 2;
    }

    void set(int index, long start, long end) {
      bounds[2 * index] = start;
      bounds[2 * index + 1] = end;
    }

    void insert(int index, long start, long end) {
      if (2 * size == bounds.length) {
        bounds = Arrays.copyOf(bounds, 2 * bounds.length);
      }
      moveRest(index, index + 1);
      set(index, start, end);
    }

    /**
     * Removes the ranges from this index on that a range with this end would reach. Returns where
     * that range ends once it has taken them in.
     */
    long absorb(int index, long end) {
      long joinedEnd = end;
      int firstKept = index;
      for (; firstKept < size && start(firstKept) <= end; firstKept++) {
        joinedEnd = Math.max(end, end(firstKept));
      }
      moveRest(firstKept, index);
      return joinedEnd;
    }

    Block takeUpperHalf() {
      var upper = new Block(Arrays.copyOfRange(bounds, 2 * (size / 2), 2 * size));
      size /= 2;
      return upper;
    }

    private void moveRest(int from, int to) {
      System.arraycopy(bounds, 2 * from, bounds, 2 * to, 2 * (size - from));
      size += to - from;
    }
  }
}
