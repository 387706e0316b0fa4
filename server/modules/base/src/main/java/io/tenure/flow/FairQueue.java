package io.tenure.flow;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * Items that wait in lines, which take turns. However many items crowd into one line, each other
 * line gets as many turns. Within a line they go in order of arrival. It belongs to one loop.
 *
 * @param <L> what names a line
 */
public final class FairQueue<L, T> {
  /** None is empty. The first is served next. */
  private final SequencedMap<L, SequencedSet<T>> lines = new LinkedHashMap<>();

  public boolean isEmpty() {
    return lines.isEmpty();
  }

  /** How many lines have items. */
  public int lineCount() {
    return lines.size();
  }

  public int lengthOf(L line) {
    SequencedSet<T> items = lines.get(line);
    return items == null ? 0 : items.size();
  }

  public boolean contains(L line, T item) {
    SequencedSet<T> items = lines.get(line);
    return items != null && items.contains(item);
  }

  /** Each line that has items, with its oldest. */
  public Stream<Map.Entry<L, T>> fronts() {
    return lines.entrySet().stream()
        .map(line -> Map.entry(line.getKey(), line.getValue().getFirst()));
  }

  /** An item that is in this line already keeps its place. */
  public void add(L line, T item) {
    lines.computeIfAbsent(line, _ -> new LinkedHashSet<>()).add(item);
  }

  /** Does nothing if the item is not in this line. */
  public void remove(L line, T item) {
    SequencedSet<T> items = lines.get(line);
    if (items != null && items.remove(item) && items.isEmpty()) {
      lines.remove(line);
    }
  }

  /** The item whose turn it is. The queue must not be empty. */
  public T peek() {
    return lines.firstEntry().getValue().getFirst();
  }

  /** Takes that item, and ends its line's turn. */
  public T take() {
    Map.Entry<L, SequencedSet<T>> line = lines.pollFirstEntry();
    T item = line.getValue().removeFirst();
    if (!line.getValue().isEmpty()) {
      lines.putLast(line.getKey(), line.getValue());
    }
    return item;
  }
}
