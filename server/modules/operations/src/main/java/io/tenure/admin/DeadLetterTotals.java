package io.tenure.admin;

import static java.util.Comparator.comparingLong;

import io.tenure.wire.DeadLetterCount;
import io.tenure.wire.Overview.Sighting;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * The dead letters of the whole cluster, as the shards last reported them.
 *
 * @param objects how many objects have any
 * @param fullObjects how many of those have no room for another
 */
public record DeadLetterTotals(long count, long objects, long fullObjects) {
  /** Goes by each shard's leader. For a shard without one, it takes its replicas' highest count. */
  static DeadLetterTotals of(Collection<Sighting> sightings, Map<Integer, String> leaders) {
    Map<Integer, DeadLetterCount> byShard = new HashMap<>();
    BinaryOperator<DeadLetterCount> higher =
        BinaryOperator.maxBy(comparingLong(DeadLetterCount::getLetters));
    for (Sighting sighting : sightings) {
      String node = sighting.getNode();
      for (var reported : sighting.getVitals().getDeadLettersMap().entrySet()) {
        if (leaders.getOrDefault(reported.getKey(), node).equals(node)) {
          byShard.merge(reported.getKey(), reported.getValue(), higher);
        }
      }
    }
    return new DeadLetterTotals(
        byShard.values().stream().mapToLong(DeadLetterCount::getLetters).sum(),
        byShard.values().stream().mapToLong(DeadLetterCount::getObjects).sum(),
        byShard.values().stream().mapToLong(DeadLetterCount::getFullObjects).sum());
  }

  Optional<String> warning() {
    if (count == 0) {
      return Optional.empty();
    }
    String full =
        fullObjects == 0
            ? ""
            : " %s no room for more, so further failures wait and hold up later messages."
                .formatted(objectsHave(fullObjects));
    return Optional.of(
        "%s %s: messages or effects that failed.%s Resend or discard them with ./tenure dead-letters."
            .formatted(objectsHave(objects), Words.counted(count, "dead letter"), full));
  }

  private static String objectsHave(long objects) {
    return Words.counted(objects, "object") + (objects == 1 ? " has" : " have");
  }
}
