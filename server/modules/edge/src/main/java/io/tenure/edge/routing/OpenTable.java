package io.tenure.edge.routing;

import java.util.ArrayList;
import java.util.List;

/**
 * Things that are open, each under an id that this table gives it, with the time at which it began.
 *
 * <p>An id's low bits are its slot, and ids whose slots are taken are skipped. So nothing is hashed
 * or linked, and things that begin together lie together in the processor's cache. Ids only rise.
 */
final class OpenTable<T> {
  static final int LEAST_SLOTS = 64;

  private Object[] items = new Object[LEAST_SLOTS];

  /** For each slot, an id and then a time. */
  private long[] numbers = new long[2 * LEAST_SLOTS];

  private long nextId;
  private int size;

  OpenTable(long firstId) {
    nextId = firstId;
  }

  int size() {
    return size;
  }

  int slots() {
    return items.length;
  }

  /** Returns its id. */
  long add(T item, long nowNanos) {
    if (++size > items.length / 2) {
      resize(2 * items.length);
    }
    while (items[slotOf(nextId)] != null) {
      nextId++;
    }
    put(nextId, item, nowNanos);
    return nextId++;
  }

  /** Returns null if there is none. */
  T get(long id) {
    int slot = slotOf(id);
    return numbers[2 * slot] == id ? itemAt(slot) : null;
  }

  /** The id must be open. */
  long sinceNanos(long id) {
    return numbers[2 * slotOf(id) + 1];
  }

  /** The id must be open. */
  void remove(long id) {
    items[slotOf(id)] = null;
    size--;
  }

  /** Those that began at this time or before, mostly the oldest first. It touches no others. */
  List<T> begunBy(long nanos) {
    List<T> found = new ArrayList<>();
    for (int i = 0; size > 0 && i < items.length; i++) {
      int slot = slotOf(nextId + i);
      if (numbers[2 * slot + 1] - nanos <= 0 && items[slot] != null) {
        found.add(itemAt(slot));
      }
    }
    return found;
  }

  /** Gives back some of the room that a crowd has left, unless two ids would then share a slot. */
  void trim() {
    int half = items.length / 2;
    if (half < LEAST_SLOTS || size > half / 8) {
      return;
    }
    for (int slot = 0; slot < half; slot++) {
      if (items[slot] != null && items[slot + half] != null) {
        return;
      }
    }
    resize(half);
  }

  private void resize(int slots) {
    Object[] oldItems = items;
    long[] oldNumbers = numbers;
    items = new Object[slots];
    numbers = new long[2 * slots];
    for (int slot = 0; slot < oldItems.length; slot++) {
      if (oldItems[slot] != null) {
        put(oldNumbers[2 * slot], oldItems[slot], oldNumbers[2 * slot + 1]);
      }
    }
  }

  private void put(long id, Object item, long nanos) {
    int slot = slotOf(id);
    items[slot] = item;
    numbers[2 * slot] = id;
    numbers[2 * slot + 1] = nanos;
  }

  @SuppressWarnings("unchecked")
  private T itemAt(int slot) {
    return (T) items[slot];
  }

  private int slotOf(long id) {
    return (int) id & (items.length - 1);
  }
}
