package io.tenure.store.shard.alarms;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The objects that a search has found due, and that wait for a place in the window of wake-ups.
 *
 * <p>There are two lines, which are served in turn. One has the longest overdue. The other is used
 * only during a backlog, for objects that have just fallen due, so that a million alarms of one
 * moment do not delay the unrelated ones that follow.
 */
final class DueObjects {
  final SequencedSet<String> oldest = new LinkedHashSet<>();
  final SequencedSet<String> newest = new LinkedHashSet<>();

  private boolean isTurnOfNewest;

  boolean isEmpty() {
    return oldest.isEmpty() && newest.isEmpty();
  }

  String take() {
    isTurnOfNewest = oldest.isEmpty() || (!isTurnOfNewest && !newest.isEmpty());
    String object = (isTurnOfNewest ? newest : oldest).getFirst();
    oldest.remove(object);
    newest.remove(object);
    return object;
  }

  void addAllTo(Set<String> objects) {
    objects.addAll(oldest);
    objects.addAll(newest);
  }

  void clear() {
    oldest.clear();
    newest.clear();
  }
}
