package io.tenure.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * Many subscribers answer a reset by closing their subscription, reading the state, and subscribing
 * afresh. Their new number is from the reset's generation, and a cluster that was lately restored
 * has to be told so, or it would ask for another reload. No other subscription may claim that
 * generation, since its number may be from the lost history.
 */
final class Reloads {
  /** A reset that a subscriber was given, and the generation of the cluster that gave it. */
  record Reset(Subscriber<?> subscriber, long seq, long generation, long atNanos) {}

  private static final int MOST_OBJECTS = 1024;

  /** A subscriber that reloads does so at once. */
  private static final long MOST_RELOAD_NANOS = Duration.ofSeconds(30).toNanos();

  private final SequencedMap<String, Reset> resets = new LinkedHashMap<>();

  /** A subscription that had this reset has been closed. */
  synchronized void expectSuccessor(String path, Reset reset) {
    resets.putLast(path, reset);
    if (resets.size() > MOST_OBJECTS) {
      resets.pollFirstEntry();
    }
  }

  /**
   * The generation of a new subscription's number, if that subscription is such a successor. The
   * subscriber that was told to reload may go back to any number, such as a snapshot's.
   */
  synchronized OptionalLong claim(String path, Subscriber<?> subscriber, long after) {
    Reset reset = resets.get(path);
    if (reset == null
        || (after < reset.seq && !subscriber.equals(reset.subscriber))
        || System.nanoTime() - reset.atNanos > MOST_RELOAD_NANOS) {
      return OptionalLong.empty();
    }
    resets.remove(path);
    return OptionalLong.of(reset.generation);
  }
}
