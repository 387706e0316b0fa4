package io.tenure.raft;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Measures how promptly a replica gets work done. An <em>errand</em> goes the way of a commit, from
 * a timer through a sync of the log and the machine's loop, but it has nothing to do there and
 * passes the group's backlog. So it is quick on a node that is only overloaded, and slow on one
 * that is short of CPU, is paused again and again, or waits for its disk.
 *
 * <p>A few errands are run each second, but only while somebody asks for them. Only the raft loop
 * calls this.
 */
final class Errands {
  /** No errand is slow unless it takes this long, and this many times as long as another. */
  private static final long LEAST_SLOW_NANOS = Duration.ofMillis(40).toNanos();

  private static final int SLOW_FACTOR = 4;

  /** A quota of CPU repeats every 100 ms, and a fixed pause could fall in step with that. */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(400).toNanos();

  private static final long LONGEST_PAUSE_AFTER_SLOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long WANTED_FOR_NANOS = Duration.ofSeconds(5).toNanos();

  // It judges by the errands of the last second. One long pause must not decide, so by three or
  // more.
  private static final long JUDGED_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int FEWEST = 3;

  /** The wait for a machine counts for no more, since a leader's own work may be what fills it. */
  private static final long MOST_FOR_MACHINE_NANOS = Duration.ofMillis(50).toNanos();

  private record Ended(long atNanos, long tookNanos) {}

  private final Loop loop;
  private final Consumer<Runnable> toDisk;
  private final Consumer<Runnable> toMachine;
  private final RandomGenerator random;
  private final ArrayDeque<Ended> latest = new ArrayDeque<>();
  private boolean isRunning;
  private long dueNanos;
  private boolean isAtMachine;
  private long syncedNanos;
  private long wantedUntilNanos;

  /** Each of the two ways ends with the loop running the action that it is given. */
  Errands(
      Loop loop, Consumer<Runnable> toDisk, Consumer<Runnable> toMachine, RandomGenerator random) {
    this.loop = loop;
    this.toDisk = toDisk;
    this.toMachine = toMachine;
    this.random = random;
  }

  static boolean isFarSlower(long nanos, long otherNanos) {
    return nanos >= LEAST_SLOW_NANOS && nanos >= SLOW_FACTOR * otherNanos;
  }

  private static boolean isSlowAtAll(long nanos) {
    return nanos >= LEAST_SLOW_NANOS;
  }

  /** Has errands run for the next seconds. */
  void keepRunning() {
    wantedUntilNanos = loop.nanoTime() + WANTED_FOR_NANOS;
    if (!isRunning) {
      isRunning = true;
      latest.clear();
      beginWithin(LONGEST_PAUSE_AFTER_SLOW_NANOS);
    }
  }

  /** The same, and returns the median of the latest, or 0 if there are too few yet. */
  long usualNanos() {
    List<Long> judged = judged();
    return judged.size() < FEWEST ? 0 : Math.max(1, judged.get((judged.size() - 1) / 2));
  }

  /** The same for the slowest. A replica must not pass for quick by luck. */
  long worstNanos() {
    List<Long> judged = judged();
    return judged.size() < FEWEST ? 0 : Math.max(1, judged.getLast());
  }

  private List<Long> judged() {
    keepRunning();
    long nowNanos = loop.nanoTime();
    List<Long> judged = new ArrayList<>();
    if (isSlowAtAll(takenBy(nowNanos))) {
      judged.add(takenBy(nowNanos)); // It is still under way.
    }
    for (Ended errand : latest.reversed()) {
      if (judged.size() < FEWEST || nowNanos - errand.atNanos < JUDGED_NANOS) {
        judged.add(errand.tookNanos);
      }
    }
    judged.sort(null);
    return judged;
  }

  private void beginWithin(long longestPauseNanos) {
    long pauseNanos = random.nextLong(longestPauseNanos);
    dueNanos = loop.nanoTime() + pauseNanos;
    isAtMachine = false;
    loop.after(pauseNanos, () -> toDisk.accept(this::synced));
  }

  private void synced() {
    isAtMachine = true;
    syncedNanos = loop.nanoTime();
    toMachine.accept(this::ended);
  }

  private long takenBy(long nowNanos) {
    return isAtMachine
        ? syncedNanos - dueNanos + Math.min(nowNanos - syncedNanos, MOST_FOR_MACHINE_NANOS)
        : nowNanos - dueNanos;
  }

  private void ended() {
    long nowNanos = loop.nanoTime();
    long tookNanos = takenBy(nowNanos);
    latest.add(new Ended(nowNanos, tookNanos));
    while (latest.size() > FEWEST && nowNanos - latest.getFirst().atNanos >= JUDGED_NANOS) {
      latest.remove();
    }
    isRunning = nowNanos - wantedUntilNanos < 0;
    if (isRunning) {
      boolean isUrgent = isSlowAtAll(tookNanos) || latest.size() < FEWEST;
      beginWithin(isUrgent ? LONGEST_PAUSE_AFTER_SLOW_NANOS : LONGEST_PAUSE_NANOS);
    }
  }
}
