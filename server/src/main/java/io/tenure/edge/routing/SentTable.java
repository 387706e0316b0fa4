package io.tenure.edge.routing;

import io.tenure.edge.routing.Hosts.Sent;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What is out with one host, by id and in the order of sending. Every call passes through it, so
 * its items are their own links, and it allocates nothing for one.
 */
final class SentTable {
  private static final int FIRST_SLOTS = 8;

  /** Hosts may take turns at a lane's ids, and then the low bits of one host's are all alike. */
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private Sent[] slots = new Sent[FIRST_SLOTS];
  private Sent oldest;
  private Sent newest;
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  /** Null if it is empty. The others follow by {@link Sent#newer}. */
  Sent oldest() {
    return oldest;
  }

  /** The table must not change until the stream has ended. */
  Stream<Sent> stream() {
    return Stream.iterate(oldest, Objects::nonNull, sent -> sent.newer);
  }

  /** Returns null if there is none. */
  Sent get(long id) {
    Sent found = slots[slotOf(id)];
    while (found != null && found.id() != id) {
      found = found.nextInSlot;
    }
    return found;
  }

  /** No other item may have its id. */
  void add(Sent sent) {
    if (++size > slots.length / 2) {
      slots = new Sent[2 * slots.length];
      stream().forEach(this::file);
    }
    file(sent);
    sent.older = newest;
    if (newest == null) {
      oldest = sent;
    } else {
      newest.newer = sent;
    }
    newest = sent;
  }

  /** Returns false, and does nothing, if it has been removed before. */
  boolean remove(Sent sent) {
    if (!unfile(sent)) {
      return false;
    }
    if (sent.older == null) {
      oldest = sent.newer;
    } else {
      sent.older.newer = sent.newer;
    }
    if (sent.newer == null) {
      newest = sent.older;
    } else {
      sent.newer.older = sent.older;
    }
    // Whoever still has it must not keep other calls in memory.
    sent.older = null;
    sent.newer = null;
    sent.nextInSlot = null;
    size--;
    return true;
  }

  private void file(Sent sent) {
    int slot = slotOf(sent.id());
    sent.nextInSlot = slots[slot];
    slots[slot] = sent;
  }

  private boolean unfile(Sent sent) {
    int slot = slotOf(sent.id());
    Sent before = null;
    for (Sent each = slots[slot]; each != null; before = each, each = each.nextInSlot) {
      if (each.equals(sent)) {
        if (before == null) {
          slots[slot] = sent.nextInSlot;
        } else {
          before.nextInSlot = sent.nextInSlot;
        }
        return true;
      }
    }
    return false;
  }

  private int slotOf(long id) {
    return (int) ((id * GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(slots.length - 1));
  }
}
