package io.tenure.raft;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Measures how promptly a replica gets work done. An <em>errand</em> goes the way of a commit, from
 * a timer through the machine's loop and a sync of the log, but it has nothing to do there and
 * passes the group's backlog. So it is quick on a node that is only overloaded, and slow on one
 * that is short of CPU, is paused again and again, or waits for its disk.
 *
 * <p>Errands are run only while somebody asks for them. Only the raft loop calls this.
 */
final class Errands {
  /** No errand is slow unless it takes this long, and this many times as long as another. */
  private static final long LEAST_SLOW_NANOS = Duration.ofMillis(40).toNanos();

  private static final int SLOW_FACTOR = 4;

  /** A quota of CPU repeats every 100 ms, and a fixed pause could fall in step with that. */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  private static final long WANTED_FOR_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int FEWEST = 3;
  private static final int MOST = 9;

  private final Loop loop;
  private final Consumer<Runnable> errand;
  private final RandomGenerator random;
  private final ArrayDeque<Long> latestNanos = new ArrayDeque<>();
  private boolean isRunning;
  private long dueNanos;
  private long wantedUntilNanos;

  /**
   * @param errand runs one, and then has the loop run the action
   */
  Errands(Loop loop, Consumer<Runnable> errand, RandomGenerator random) {
    this.loop = loop;
    this.errand = errand;
    this.random = random;
  }

  static boolean isFarSlower(long nanos, long otherNanos) {
    return nanos >= LEAST_SLOW_NANOS && nanos >= SLOW_FACTOR * otherNanos;
  }

  static boolean isSlowAtAll(long nanos) {
    return nanos >= LEAST_SLOW_NANOS;
  }

  /** Has errands run for the next moments. Returns the median of the latest, or 0 if too few. */
  long measure() {
    long nowNanos = loop.nanoTime();
    wantedUntilNanos = nowNanos + WANTED_FOR_NANOS;
    if (!isRunning) {
      isRunning = true;
      latestNanos.clear();
      beginNext();
    }
    // One that is still under way counts too, with the time that it has taken so far.
    LongStream overdue = LongStream.of(nowNanos - dueNanos).filter(Errands::isSlowAtAll);
    long[] sorted =
        LongStream.concat(latestNanos.stream().mapToLong(it -> it), overdue).sorted().toArray();
    return sorted.length < FEWEST ? 0 : Math.max(1, sorted[sorted.length / 2]);
  }

  private void beginNext() {
    long pauseNanos = random.nextLong(LONGEST_PAUSE_NANOS);
    dueNanos = loop.nanoTime() + pauseNanos;
    loop.after(pauseNanos, () -> errand.accept(this::ended));
  }

  private void ended() {
    long nowNanos = loop.nanoTime();
    if (latestNanos.size() == MOST) {
      latestNanos.remove();
    }
    latestNanos.add(nowNanos - dueNanos);
    isRunning = nowNanos - wantedUntilNanos < 0;
    if (isRunning) {
      beginNext();
    }
  }
}
