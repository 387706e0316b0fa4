package io.tenure.client;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * The generation in which each object's subscriber was last told to reload. Many subscribers then
 * subscribe afresh, after a number that they have just read. That number is from this generation,
 * and a cluster that was lately restored has to be told so, or it would ask for another reload.
 */
final class Reloads {
  private static final int MOST_OBJECTS = 1024;

  private final SequencedMap<String, Long> generations = new LinkedHashMap<>();

  synchronized void note(String path, long generation) {
    generations.putLast(path, generation);
    if (generations.size() > MOST_OBJECTS) {
      generations.pollFirstEntry();
    }
  }

  synchronized OptionalLong generationOf(String path) {
    Long generation = generations.get(path);
    return generation == null ? OptionalLong.empty() : OptionalLong.of(generation);
  }
}
