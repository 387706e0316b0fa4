package io.tenure.host.usage;

import java.util.SequencedMap;
import java.util.LinkedHashMap;

/**
 * The rival of {@link RemoteCallers}, for two regions. An object moves as soon as a move at some
 * earlier time would have paid for itself. The least recently called object makes room for another.
 */
final class CreditPolicy {
  private static final int CALLS_TO_REPAY = 20;

  private final SequencedMap<String, Integer> credits = new LinkedHashMap<>(16, 0.75f, true);

  void countAtHome(String object) {
    credits.computeIfPresent(object, (_, credit) -> credit == 1 ? null : credit - 1);
  }

  /** Returns whether the object is to move. */
  boolean countFromAfar(String object) {
    credits.merge(object, 1, Integer::sum);
    if (credits.size() > RemoteCallers.MOST_WATCHED) {
      credits.pollFirstEntry();
    }
    return credits.remove(object, CALLS_TO_REPAY);
  }
}
