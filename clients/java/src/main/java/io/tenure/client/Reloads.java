package io.tenure.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.WeakHashMap;

/**
 * Many subscribers answer a reset by closing their subscription, reading the state, and subscribing
 * afresh. Their new number is from the reset's generation, and a restored cluster has to be told
 * so, or it would ask for another reload. No other subscriber may claim that generation, since its
 * number may be from the lost history.
 */
final class Reloads {
  /** One object's subscribers that were reset, each with the generation that it was reset to. */
  private record Resets(Map<Subscriber<?>, Long> generations, long lastSeq, long lastNanos) {}

  private static final int MOST_OBJECTS = 1024;
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  private final SequencedMap<String, Resets> byPath = new LinkedHashMap<>();

  /** A subscription has been closed after this subscriber was given a reset. */
  synchronized void expectSuccessor(
      String path, Subscriber<?> subscriber, long generation, long lastSeq) {
    Resets earlier = byPath.get(path);
    Map<Subscriber<?>, Long> generations =
        earlier == null ? new WeakHashMap<>() : earlier.generations;
    generations.put(subscriber, generation);
    byPath.putLast(path, new Resets(generations, lastSeq, System.nanoTime()));
    if (byPath.size() > MOST_OBJECTS) {
      byPath.pollFirstEntry();
    }
  }

  /** The generation of a new subscription's number, if that subscription is such a successor. */
  synchronized OptionalLong claim(String path, Subscriber<?> subscriber) {
    Resets resets = byPath.get(path);
    Long generation = resets == null ? null : resets.generations.remove(subscriber);
    return generation == null ? OptionalLong.empty() : OptionalLong.of(generation);
  }

  /**
   * How long a subscription waits before it connects. A program is reset each time if it comes back
   * with a number from before the reset, or of unknown generation, and it must not spin.
   */
  synchronized Duration pause(String path, long after, OptionalLong generation) {
    Resets resets = byPath.get(path);
    return resets == null || (after >= resets.lastSeq && (after == 0 || generation.isPresent()))
        ? Duration.ZERO
        : RELOAD_INTERVAL.minusNanos(System.nanoTime() - resets.lastNanos);
  }
}
