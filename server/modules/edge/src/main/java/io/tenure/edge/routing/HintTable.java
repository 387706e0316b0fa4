package io.tenure.edge.routing;

import java.util.concurrent.locks.StampedLock;

/**
 * A part of the {@link Hints}: one array of numbers, in which a hint takes half of a cache line. A
 * hint lies where its key points, or in the next free place. The array is at most half full, and
 * grows until it holds its most hints. From then on a new one replaces a neighbour that is little
 * used.
 *
 * <p>Writers hold the lock. Readers take none, and try again if a writer has interfered.
 */
final class HintTable {
  private static final int FIRST_PLACES = 64;
  private static final int CANDIDATES_TO_GO = 8;
  private static final int MOST_USES = 7;

  // The numbers of one place. The key of a free place is 0.
  private static final int KEY = 0;
  private static final int SHARD_AND_HOST = 1;
  private static final int TENANCY = 2;
  private static final int EPOCH = 3;
  private static final int WIDTH = 4;

  final StampedLock lock = new StampedLock();

  private final HostNumbers hosts;
  private final int mostHints;
  private long[] numbers;
  private int size;

  /** Null while the array may grow. Readers race to write it, and may lose a count. */
  private byte[] uses;

  HintTable(int mostHints, HostNumbers hosts) {
    this.mostHints = mostHints;
    this.hosts = hosts;
    use(new long[Math.min(FIRST_PLACES, 2 * mostHints) * WIDTH]);
  }

  /** Returns null if there is none. Without the lock, the answer counts only if it is validated. */
  Hint get(long key) {
    long[] seen = numbers;
    int at = placeOf(seen, key);
    if (seen[at + KEY] != key) {
      return null;
    }
    byte[] counts = uses;
    if (counts != null && counts[at / WIDTH] < MOST_USES) {
      counts[at / WIDTH]++;
    }
    long both = seen[at + SHARD_AND_HOST];
    String host = hosts.nameOf((int) (both >>> Integer.SIZE));
    return new Hint((int) both, host, seen[at + TENANCY], seen[at + EPOCH]);
  }

  void put(long key, Hint hint) {
    int at = placeOf(numbers, key);
    if (numbers[at + KEY] != key) {
      makeRoomFor(key);
      at = placeOf(numbers, key);
      numbers[at + KEY] = key;
      size++;
    }
    long host = hosts.numberOf(hint.host());
    numbers[at + SHARD_AND_HOST] = host << Integer.SIZE | Integer.toUnsignedLong(hint.shard());
    numbers[at + TENANCY] = hint.tenancy();
    numbers[at + EPOCH] = hint.epoch();
  }

  void remove(long key) {
    int at = placeOf(numbers, key);
    if (numbers[at + KEY] == key) {
      free(at);
    }
  }

  /** Where the key is, or else the free place that it would take. */
  private static int placeOf(long[] numbers, long key) {
    int at = homeOf(numbers, key);
    while (numbers[at + KEY] != key && numbers[at + KEY] != 0) {
      at = next(numbers, at);
    }
    return at;
  }

  private void makeRoomFor(long key) {
    if (size == mostHints) {
      free(leastUsedNear(key));
    } else if (size == numbers.length / WIDTH / 2) {
      grow();
    }
  }

  /**
   * The first candidate ages, so a hint that is in use outlasts a flood of names that come once.
   */
  private int leastUsedNear(long key) {
    int least = -1;
    int at = homeOf(numbers, key);
    for (int seen = 0; seen < CANDIDATES_TO_GO; at = next(numbers, at)) {
      if (numbers[at + KEY] != 0) {
        if (seen++ == 0 && uses[at / WIDTH] > 0) {
          uses[at / WIDTH]--;
        }
        least = least < 0 || uses[at / WIDTH] < uses[least / WIDTH] ? at : least;
      }
    }
    return least;
  }

  /** Hints that had to pass this place move up, so that no search ends before it finds them. */
  private void free(int place) {
    int gap = place;
    for (int at = next(numbers, gap); numbers[at + KEY] != 0; at = next(numbers, at)) {
      int home = homeOf(numbers, numbers[at + KEY]);
      if (Math.floorMod(at - home, numbers.length) >= Math.floorMod(at - gap, numbers.length)) {
        System.arraycopy(numbers, at, numbers, gap, WIDTH);
        if (uses != null) {
          uses[gap / WIDTH] = uses[at / WIDTH];
        }
        gap = at;
      }
    }
    numbers[gap + KEY] = 0;
    if (uses != null) {
      uses[gap / WIDTH] = 0;
    }
    size--;
  }

  private void grow() {
    long[] larger = new long[Math.min(2 * numbers.length, 2 * mostHints * WIDTH)];
    for (int from = 0; from < numbers.length; from += WIDTH) {
      if (numbers[from + KEY] != 0) {
        System.arraycopy(numbers, from, larger, placeOf(larger, numbers[from + KEY]), WIDTH);
      }
    }
    use(larger);
  }

  private void use(long[] array) {
    numbers = array;
    uses = array.length == 2 * mostHints * WIDTH ? new byte[2 * mostHints] : null;
  }

  private static int homeOf(long[] numbers, long key) {
    return WIDTH * (int) Math.unsignedMultiplyHigh(key, numbers.length / WIDTH);
  }

  private static int next(long[] numbers, int at) {
    return at + WIDTH == numbers.length ? 0 : at + WIDTH;
  }
}
