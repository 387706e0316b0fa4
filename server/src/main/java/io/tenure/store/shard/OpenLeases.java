package io.tenure.store.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The leases that one log entry has named, each once. The next entry uses the same objects. */
final class OpenLeases {
  /** A larger entry's further leases are left to the collector. */
  private static final int MOST_KEPT = 1024;

  private static final int FIRST_SLOTS = 64;

  /** Users choose the names, and must not be able to put them all into one run of slots. */
  private final long salt = System.identityHashCode(this);

  /** The first {@link #count} are open, and at least one more is spare. */
  private final List<OpenLease> leases = new ArrayList<>(List.of(new OpenLease()));

  /** A place in the list plus one, or 0. */
  private int[] slots = new int[FIRST_SLOTS];

  private int count;

  int count() {
    return count;
  }

  /** In the order in which they were first named. */
  OpenLease get(int place) {
    return leases.get(place);
  }

  /** One that is new to this entry has yet to be loaded. */
  OpenLease named(byte[] name, int from, int to) {
    leases.get(count).key.set(name, from, to);
    return findOrTakeSpare();
  }

  OpenLease named(String object) {
    leases.get(count).key.set(object);
    return findOrTakeSpare();
  }

  private OpenLease findOrTakeSpare() {
    OpenLease spare = leases.get(count);
    int slot = slotOf(spare.key);
    if (slots[slot] != 0) {
      return leases.get(slots[slot] - 1);
    }
    spare.isLoaded = false;
    spare.isChanged = false;
    slots[slot] = ++count;
    if (count == leases.size()) {
      leases.add(new OpenLease());
    }
    if (count > slots.length / 2) {
      slots = new int[2 * slots.length];
      for (int place = 0; place < count; place++) {
        slots[slotOf(leases.get(place).key)] = place + 1;
      }
    }
    return spare;
  }

  private int slotOf(LeaseKey key) {
    int slot = key.hashWith(salt) & (slots.length - 1);
    while (slots[slot] != 0 && !leases.get(slots[slot] - 1).key.is(key.bytes, 0, key.size)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  void clear() {
    if (count >= MOST_KEPT) {
      leases.subList(MOST_KEPT, leases.size()).clear();
      slots = new int[2 * MOST_KEPT];
    } else if (count > 0) {
      Arrays.fill(slots, 0);
    }
    count = 0;
  }
}
