package io.tenure.runtime.outgoing;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Gives each run of a turn the readings of the clock that led to the turn's calls so far. */
public final class TurnClock {
  /**
   * Code that waits for the clock reads it without end. So after this many different readings, the
   * clock moves in steps, and a reading within a step takes no memory.
   */
  public static final int EXACT_READINGS = 256;

  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * Equal readings in a row.
   *
   * @param nanos the time since 1970
   * @param end how many readings the turn has taken by the last of them
   */
  public record Stretch(long nanos, long end) {}

  private final List<Stretch> stretches = new ArrayList<>(0);

  /** How many readings every further run has to be given again. */
  private long settled;

  private long taken;
  private int current;

  TurnClock(List<Stretch> earlier) {
    stretches.addAll(earlier);
    settled = earlier.isEmpty() ? 0 : earlier.getLast().end;
  }

  /** For readings that are listed one by one, in nanoseconds since 1970. */
  public static List<Stretch> readingsOf(List<Long> nanos) {
    return IntStream.range(0, nanos.size())
        .mapToObj(i -> new Stretch(nanos.get(i), i + 1L))
        .toList();
  }

  Instant now(InstantSource clock) {
    taken++;
    if (current < stretches.size() && taken > stretches.get(current).end) {
      current++;
    }
    if (current == stretches.size()) {
      long nanos = Instant.EPOCH.until(clock.instant(), ChronoUnit.NANOS);
      if (current > 0 && countsAsLast(nanos)) {
        nanos = stretches.remove(--current).nanos;
      }
      stretches.add(new Stretch(nanos, taken));
    }
    return Instant.ofEpochSecond(0, stretches.get(current).nanos);
  }

  private boolean countsAsLast(long nanos) {
    long stepNanos = stretches.size() < EXACT_READINGS ? 1 : STEP_NANOS;
    return Math.abs(nanos - stretches.getLast().nanos) < stepNanos;
  }

  boolean hasBeenRead() {
    return taken > 0;
  }

  /** The run has reached a call, which may depend on any reading so far. */
  void settle() {
    settled = Math.max(settled, taken);
  }

  /**
   * Forgets the readings that have led to no call. A run that is cut short still runs its {@code
   * finally} blocks, and what those read is too early for the next run.
   */
  void rewind() {
    while (!stretches.isEmpty() && stretches.getLast().end > settled) {
      Stretch last = stretches.removeLast();
      if ((stretches.isEmpty() ? 0 : stretches.getLast().end) < settled) {
        stretches.add(new Stretch(last.nanos, settled));
      }
    }
    taken = 0;
    current = 0;
  }

  List<Stretch> readings() {
    return List.copyOf(stretches);
  }

  List<Stretch> settledReadings() {
    var cut = new TurnClock(stretches);
    cut.settled = settled;
    cut.rewind();
    return cut.readings();
  }
}
