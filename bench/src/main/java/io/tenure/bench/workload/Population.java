package io.tenure.bench.workload;

import java.util.List;

/**
 * The objects of one generator, by number: the active ones, then the dormant ones, then new names.
 * Everything about an object follows from its number, so millions of them take no memory.
 */
public final class Population {
  // Multiples of an irrational number spread evenly, so that even the few busiest objects, which
  // weigh the most, come in the right shares.
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;
  private static final double ROOT_TWO = Math.sqrt(2);

  private final Workload workload;
  private final String prefix;
  private final int regions;
  private final int[] clientRegions;

  public Population(Workload workload, String prefix, int regions, List<Integer> clientRegions) {
    this.workload = workload;
    this.prefix = prefix;
    this.regions = regions;
    this.clientRegions = clientRegions.stream().mapToInt(region -> region).toArray();
  }

  /** A name is this and the object's number. */
  public String prefix() {
    return prefix;
  }

  public String path(int object) {
    return type(object).path() + "/" + prefix + object;
  }

  public Type type(int object) {
    double position = fraction(object * GOLDEN_RATIO);
    if (position < workload.mix().counter()) {
      return Type.COUNTER;
    }
    return position < workload.mix().counter() + workload.mix().chat() ? Type.CHAT : Type.BOARD;
  }

  public int home(int object) {
    if (clientRegions.length > 1) {
      return clientRegions[deal(object, clientRegions.length)];
    }
    // Clients that are all in one place can only be remote from objects that live elsewhere.
    return regions > 1 && isRemote(evenDraw(object))
        ? (clientRegions[0] + 1 + deal(object, regions - 1)) % regions
        : clientRegions[0];
  }

  /** Where a client of this object sits, given a draw from 0 to 1. The highest draw is at home. */
  public int client(int object, double draw) {
    int others = clientRegions.length - 1;
    int step = isRemote(draw) ? 1 + (int) (draw / workload.shares().remote() * others) : 0;
    return clientRegions[(deal(object, clientRegions.length) + step) % clientRegions.length];
  }

  /** How many writes set-up gives the object. */
  public int initialWrites(int object) {
    if (object >= workload.census().named()) {
      return 0;
    }
    if (object >= workload.census().filled()) {
      return 1;
    }
    return switch (type(object)) {
      case COUNTER -> 1;
      case CHAT -> workload.content().historyLimit();
      case BOARD -> workload.content().boardShapes();
    };
  }

  /**
   * Deals objects to so many places in rounds, each of which begins at a random place. A plain
   * remainder would give all of a region's objects to the same few lanes, since lanes take every
   * so-manieth socket and probe.
   */
  private static int deal(int object, int places) {
    return Math.floorMod(object + scramble(object / places), places);
  }

  /** A hash that leaves 0 as it is, so that the first objects live in the first regions. */
  private static long scramble(long number) {
    long bits = number * 0x9e3779b97f4a7c15L;
    return ((bits ^ (bits >>> 32)) * 0x9e3779b97f4a7c15L) >>> 32;
  }

  static double evenDraw(int number) {
    return fraction((number + 2) * ROOT_TWO);
  }

  private boolean isRemote(double draw) {
    return draw < workload.shares().remote();
  }

  private static double fraction(double number) {
    return number - Math.floor(number);
  }
}
