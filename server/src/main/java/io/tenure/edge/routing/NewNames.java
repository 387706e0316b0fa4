package io.tenure.edge.routing;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the names that one lane is putting to use at a time. A further one is refused before it
 * has a home, so it costs the directory and its shard no log entry, and its retry is still seen as
 * new.
 */
final class NewNames {
  private static final int MOST_NAMES = 4096;

  private final Map<String, Integer> callsByName = new HashMap<>();

  /** If this returns true, the call is owed one {@link #end}. */
  boolean tryBegin(String object) {
    if (callsByName.size() >= MOST_NAMES && !callsByName.containsKey(object)) {
      return false;
    }
    callsByName.merge(object, 1, Integer::sum);
    return true;
  }

  void end(String object) {
    callsByName.computeIfPresent(object, (_, calls) -> calls == 1 ? null : calls - 1);
  }
}
