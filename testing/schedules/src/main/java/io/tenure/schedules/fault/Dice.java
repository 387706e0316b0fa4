package io.tenure.schedules.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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

  /** At least one, if there are any. Every number is as likely as another. */
  <T> List<T> someOf(List<T> choices) {
    List<T> shuffled = new ArrayList<>(choices);
    Collections.shuffle(shuffled, random);
    return choices.isEmpty() ? choices : shuffled.subList(0, 1 + random.nextInt(choices.size()));
  }

  Duration upTo(Duration longest) {
    return Duration.ofNanos(random.nextLong(longest.toNanos()));
  }

  /** Every order of magnitude in the range is as likely as another. */
  long between(long least, long most) {
    return (long) Math.exp(random.nextDouble(Math.log((double) least), Math.log((double) most)));
  }
}
