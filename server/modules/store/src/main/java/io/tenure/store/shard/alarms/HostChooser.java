package io.tenure.store.shard.alarms;

import java.util.Optional;
import java.util.function.Predicate;

/** Says which of a shard's hosts should own an object, by the same rule that edges follow. */
@FunctionalInterface
public interface HostChooser {
  Optional<String> choose(String object, Predicate<String> isUsable);
}
