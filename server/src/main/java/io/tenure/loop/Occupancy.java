package io.tenure.loop;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How busy one thread of a {@link LoopPool} has been, and the rule by which its loops leave it.
 *
 * <p>A thread that can hardly keep up gives half of its load away. A thread whose loops have for a
 * while fitted on the others gives all of them away. A loop costs more the less company it has, so
 * they fit more easily than it seems, and the limits are high. It reads no clock.
 */
final class Occupancy {
  static final long REVIEW_NANOS = Duration.ofMillis(100).toNanos();

  /** A thread takes further loops while it then stays less busy than this. */
  private static final double ROOM_BELOW = 0.7;

  private static final double CROWDED_ABOVE = 0.8;
  private static final double SATURATED_ABOVE = 0.92;
  private static final long CALM_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double SMOOTHING_NANOS = Duration.ofMillis(500).toNanos();

  /** What one loop takes of a thread. */
  static final class Load {
    boolean hasSockets;

    /** Since the last review. Only the loop's thread touches this. */
    long usedNanos;

    private double share;
  }

  /**
   * Where loops should go.
   *
   * @param toOthers by loop, the index of the thread that takes it
   * @param toNewThread those that need a further one
   */
  record Moves(Map<Load, Integer> toOthers, List<Load> toNewThread) {
    static final Moves NONE = new Moves(Map.of(), List.of());
  }

  /** Another thread, which could take loops. */
  record Neighbour(double share, boolean hasSockets) {
    static Neighbour of(List<Load> loads) {
      return new Neighbour(shareOf(loads), loads.stream().anyMatch(load -> load.hasSockets));
    }
  }

  private long reviewedNanos;
  private long calmSinceNanos;

  Occupancy(long nowNanos) {
    reviewedNanos = nowNanos;
    calmSinceNanos = nowNanos;
  }

  private static double shareOf(List<Load> loads) {
    return loads.stream().mapToDouble(load -> load.share).sum();
  }

  boolean isReviewDue(long nowNanos) {
    return nowNanos - reviewedNanos >= REVIEW_NANOS;
  }

  /** If so, the thread is asleep, or else stuck in a task. */
  boolean isReviewOverdue(long nowNanos) {
    return nowNanos - reviewedNanos > 3 * REVIEW_NANOS;
  }

  /**
   * Takes in what the loops have used. {@code mayWiden} says whether there may be a further thread.
   */
  Moves review(List<Load> loads, List<Neighbour> others, boolean mayWiden, long nowNanos) {
    double passedNanos = (double) (nowNanos - reviewedNanos);
    reviewedNanos = nowNanos;
    boolean isSaturated =
        loads.stream().mapToLong(load -> load.usedNanos).sum() > SATURATED_ABOVE * passedNanos;
    double weight = isSaturated ? 1 : Math.min(1, passedNanos / SMOOTHING_NANOS);
    for (Load load : loads) {
      load.share += weight * (load.usedNanos / passedNanos - load.share);
      load.usedNanos = 0;
    }
    double own = shareOf(loads);
    if (own > CROWDED_ABOVE) {
      calmSinceNanos = nowNanos;
      if (!mayWiden) {
        return new Moves(deal(lighterHalfOf(loads), others, own).toOthers, List.of());
      }
      // Nobody knows how much the loops of a saturated thread would take if they could.
      return deal(lighterHalfOf(loads), others, isSaturated ? 0 : ROOM_BELOW);
    }
    Moves all = deal(loads, others, ROOM_BELOW);
    if (!all.toNewThread.isEmpty()) {
      calmSinceNanos = nowNanos;
    }
    return nowNanos - calmSinceNanos >= CALM_NANOS ? all : Moves.NONE;
  }

  /**
   * Each goes to a thread that then stays below the limit. It prefers one that then has loops with
   * and without sockets, and next the least busy.
   */
  private static Moves deal(List<Load> leaving, List<Neighbour> others, double limit) {
    List<Neighbour> threads = new ArrayList<>(others);
    var moves = new Moves(new HashMap<>(), new ArrayList<>());
    for (Load load :
        leaving.stream().sorted(Comparator.comparingDouble(it -> -it.share)).toList()) {
      Optional<Neighbour> best =
          threads.stream()
              .filter(it -> it.share + load.share < limit)
              .min(
                  Comparator.<Neighbour, Boolean>comparing(it -> it.hasSockets == load.hasSockets)
                      .thenComparingDouble(Neighbour::share));
      if (best.isPresent()) {
        Neighbour taker = best.get();
        int index = threads.indexOf(taker);
        threads.set(
            index, new Neighbour(taker.share + load.share, taker.hasSockets || load.hasSockets));
        moves.toOthers.put(load, index);
      } else {
        moves.toNewThread.add(load);
      }
    }
    return moves;
  }

  /**
   * Loops with sockets are parted first, so that both halves have some. A thread without any keeps
   * no beat, and is woken by each of the others.
   */
  private static List<Load> lighterHalfOf(List<Load> loads) {
    Load busiest = loads.stream().max(Comparator.comparingDouble(it -> it.share)).orElseThrow();
    if (busiest.share > shareOf(loads) / 2) {
      return loads.stream().filter(it -> !it.equals(busiest)).toList();
    }
    List<Load> staying = new ArrayList<>();
    List<Load> leaving = new ArrayList<>();
    loads.stream()
        .sorted(
            Comparator.<Load, Boolean>comparing(it -> !it.hasSockets)
                .thenComparingDouble(it -> -it.share))
        .forEachOrdered(it -> (shareOf(leaving) < shareOf(staying) ? leaving : staying).add(it));
    return leaving;
  }
}
