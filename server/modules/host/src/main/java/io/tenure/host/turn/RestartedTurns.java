package io.tenure.host.turn;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The unfinished turns that had to start over, because a callee wanted to call independently. A
 * turn that takes over half of its time has no room for that, so its retry must know beforehand.
 * Forgetting one costs only another attempt.
 */
public final class RestartedTurns {
  private static final int MOST = 1024;

  private record Entry(String object, String key) {}

  private final SequencedSet<Entry> entries = new LinkedHashSet<>();

  /** A turn without a key has no retry. */
  public void add(String object, String key) {
    if (!key.isEmpty()) {
      entries.addLast(new Entry(object, key));
    }
    if (entries.size() > MOST) {
      entries.removeFirst();
    }
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public boolean contains(String object, String key) {
    return entries.contains(new Entry(object, key));
  }

  public void remove(String object, String key) {
    entries.remove(new Entry(object, key));
  }
}
