package io.tenure.store.shard.alarms;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The objects that a search has found due, and that wait for a place in the window of wake-ups.
 *
 * <p>There are three lines, which are served in turn. One has the longest overdue. The others are
 * used only during a backlog, for objects that have just fallen due and for those of the last
 * minute, so that a million alarms of one moment do not delay the unrelated ones that follow.
 */
final class DueObjects {
  final SequencedSet<String> oldest = new LinkedHashSet<>();
  final SequencedSet<String> newest = new LinkedHashSet<>();
  final SequencedSet<String> recent = new LinkedHashSet<>();

  private final List<SequencedSet<String>> lines = List.of(oldest, newest, recent);
  private int turn;

  boolean isEmpty() {
    return oldest.isEmpty() && newest.isEmpty() && recent.isEmpty();
  }

  /** It must not be empty. */
  String take() {
    do {
      turn = (turn + 1) % lines.size();
    } while (lines.get(turn).isEmpty());
    String object = lines.get(turn).getFirst();
    lines.forEach(line -> line.remove(object));
    return object;
  }

  void addAllTo(Set<String> objects) {
    lines.forEach(objects::addAll);
  }

  void clear() {
    lines.forEach(Set::clear);
  }
}
