package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.loop.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** True time, the only source of chance, and a diary of what was done to the cluster. */
final class World {
  final long seed;
  final SplittableRandom random;
  final List<String> diary = new ArrayList<>();

  /** When the latest fault began. */
  long faultNanos;

  /** Whether groups that are made from now on keep their logs with the real Raft. */
  boolean runsRaft;

  private final ManualLoop time = new ManualLoop();
  private long steps;
  private long serial;

  World(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  long nowNanos() {
    return time.nanoTime();
  }

  /** Orders everything that happens, even within one instant. */
  long step() {
    return steps++;
  }

  void after(long delayNanos, Runnable work) {
    serial++;
    time.after(delayNanos, work);
  }

  void runFor(long millis) {
    time.runFor(millis);
  }

  long nanosBetween(long leastMillis, long mostMillis) {
    return random.nextLong(MILLISECONDS.toNanos(leastMillis), MILLISECONDS.toNanos(mostMillis));
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void faultBegins() {
    faultNanos = nowNanos();
  }

  void note(String what) {
    diary.add("%7d ms  %s".formatted(nowNanos() / 1_000_000, what));
  }

  /** Equal for two runs only if they did the same things at the same times. */
  long fingerprint() {
    return serial * 31 + random.nextLong();
  }
}
