package io.tenure.api;

import java.util.List;

/**
 * A durable list that grows at its end. Entries stay in storage until they are read, so a long log
 * costs no more than a short one.
 *
 * <p>Indexes count from 0 and never shift: a bounded log that drops its oldest entries just starts
 * at a later index. Entries may not be null.
 */
public interface DurableLog<E> extends Versioned<E, DurableLog<E>> {
  /** Adds an entry, and returns its index. */
  long append(E entry);

  /** How many entries were ever appended, dropped ones included; the next entry's index. */
  long size();

  /** A copy of the entry, or null if it was dropped or is yet to come. */
  E get(long index);

  /** The entries kept from index {@code from} up to but not including {@code to}, oldest first. */
  List<E> range(long from, long to);

  /** The newest entries, at most {@code count} of them, oldest first. */
  default List<E> last(int count) {
    if (count < 0) {
      throw new IllegalArgumentException("count is negative: " + count);
    }
    long size = size();
    return range(size - count, size);
  }
}
