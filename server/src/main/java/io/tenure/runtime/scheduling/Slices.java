package io.tenure.runtime.scheduling;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * How long one object may run turn after turn before the loop's other tasks come. Only the loop
 * touches it.
 *
 * <p>An object that has more to do than fits into one slice gets a share of the loop's time, and
 * not a fixed slice in each pass. On a host that is cold or short of cores a pass takes a tenth of
 * a second and one turn fills the shortest slice, so a busy object would serve ten calls a second.
 */
final class Slices {
  static final long SHORTEST_NANOS = 250_000;

  /** Timers and urgent messages wait for the end of a slice. */
  private static final long LONGEST_NANOS = Duration.ofMillis(50).toNanos();

  private final Loop loop;

  /** The objects that wait for a further slice. */
  private int waiting;

  Slices(Loop loop) {
    this.loop = loop;
  }

  /**
   * Runs {@code slice} behind the waiting tasks, and tells it its length. One object gets at most a
   * quarter of the pass that it has waited for, and all of them together about half.
   */
  void askForAnother(LongConsumer slice) {
    long askedNanos = loop.nanoTime();
    waiting++;
    loop.execute(
        () -> {
          long shareNanos = (loop.nanoTime() - askedNanos) / Math.max(4, 2 * waiting);
          waiting--;
          slice.accept(Math.clamp(shareNanos, SHORTEST_NANOS, LONGEST_NANOS));
        });
  }
}
