package io.tenure.runtime.outgoing;

import io.tenure.wire.ClockReadings;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;

/** Gives each run of a turn the readings of the clock that led to the turn's calls so far. */
public final class TurnClock {
  /**
   * Code that waits for the clock reads it without end. So after this many different readings, the
   * clock moves in steps, and a reading within a step takes no memory.
   */
  public static final int EXACT_READINGS = 256;

  private static final Duration STEP = Duration.ofMillis(1);

  /** Equal readings in a row. {@code end} counts the turn's readings up to the last of them. */
  private record Stretch(Instant time, long end) {}

  private final List<Stretch> stretches = new ArrayList<>(0);

  /** How many readings every further run has to be given again. */
  private long settled;

  private long taken;
  private int current;

  TurnClock(ClockReadings earlier) {
    for (int i = 0; i < Math.min(earlier.getNanosCount(), earlier.getEndsCount()); i++) {
      if (earlier.getEnds(i) > settled) {
        settled = earlier.getEnds(i);
        stretches.add(new Stretch(Instant.ofEpochSecond(0, earlier.getNanos(i)), settled));
      }
    }
  }

  /** For readings that are listed one by one, in nanoseconds since 1970. */
  public static ClockReadings readingsOf(List<Long> nanos) {
    ClockReadings.Builder readings = ClockReadings.newBuilder();
    nanos.forEach(it -> readings.addNanos(it).addEnds(readings.getNanosCount()));
    return readings.build();
  }

  /** The first readings one by one, as calls of the first format carry them. */
  public static List<Long> listOf(ClockReadings readings) {
    List<Long> nanos = new ArrayList<>();
    for (int i = 0; i < readings.getNanosCount(); i++) {
      while (nanos.size() < Math.min(readings.getEnds(i), EXACT_READINGS)) {
        nanos.add(readings.getNanos(i));
      }
    }
    return nanos;
  }

  /** Whether a turn that has taken all the readings has taken those of the start first. */
  public static boolean startsWith(ClockReadings all, ClockReadings start) {
    var cut = new TurnClock(all);
    cut.settled = new TurnClock(start).settled;
    cut.rewind();
    return cut.readings().equals(start);
  }

  Instant now(InstantSource clock) {
    taken++;
    if (current < stretches.size() && taken > stretches.get(current).end) {
      current++;
    }
    if (current == stretches.size()) {
      Instant time = clock.instant();
      if (current > 0 && countsAsSame(stretches.getLast().time, time)) {
        time = stretches.remove(--current).time;
      }
      stretches.add(new Stretch(time, taken));
    }
    return stretches.get(current).time;
  }

  private boolean countsAsSame(Instant last, Instant time) {
    return stretches.size() < EXACT_READINGS
        ? last.equals(time)
        : Duration.between(last, time).abs().compareTo(STEP) < 0;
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
        stretches.add(new Stretch(last.time, settled));
      }
    }
    taken = 0;
    current = 0;
  }

  ClockReadings readings() {
    ClockReadings.Builder readings = ClockReadings.newBuilder();
    for (Stretch it : stretches) {
      readings.addNanos(it.time.getEpochSecond() * 1_000_000_000 + it.time.getNano());
      readings.addEnds(it.end);
    }
    return readings.build();
  }
}
