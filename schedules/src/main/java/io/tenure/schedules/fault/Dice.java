package io.tenure.schedules.fault;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random choices that faults make. */
record Dice(RandomGenerator random) {
  boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Each is taken with the same chance, which is itself drawn. */
  <T> List<T> someOf(List<T> choices) {
    int chance = random.nextInt(30, 100);
    return choices.stream().filter(_ -> percent(chance)).toList();
  }

  Duration upTo(Duration longest) {
    return Duration.ofNanos(random.nextLong(longest.toNanos()));
  }

  /** Every order of magnitude in the range is as likely as another. */
  long between(long least, long most) {
    return (long) Math.exp(random.nextDouble(Math.log((double) least), Math.log((double) most)));
  }
}
