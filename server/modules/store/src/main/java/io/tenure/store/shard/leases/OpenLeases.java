package io.tenure.store.shard.leases;

import io.tenure.store.shard.rows.LeaseKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The leases that one log entry has named, each once. The next entry uses the same objects. */
final class OpenLeases {
  /** A larger entry's further leases are left to the collector. */
  private static final int MOST_KEPT = 1024;

  /** The first {@link #count} are open, and at least one more is spare. */
  private final List<OpenLease> leases = new ArrayList<>(List.of(new OpenLease()));

  /** The first lease with each hash. */
  private final OpenLease[] slots = new OpenLease[MOST_KEPT];

  /** Those whose slot was taken. Users choose the names, and could make that all of them. */
  private Map<LeaseKey, OpenLease> others = new HashMap<>();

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
    OpenLease first = slots[slotOf(spare)];
    if (first == null) {
      slots[slotOf(spare)] = spare;
    } else {
      OpenLease found = first.key.equals(spare.key) ? first : others.putIfAbsent(spare.key, spare);
      if (found != null) {
        return found;
      }
    }
    spare.isLoaded = false;
    spare.isChanged = false;
    if (++count == leases.size()) {
      leases.add(new OpenLease());
    }
    return spare;
  }

  private static int slotOf(OpenLease lease) {
    return lease.key.hash & (MOST_KEPT - 1);
  }

  void clear() {
    for (int i = 0; i < count; i++) {
      slots[slotOf(leases.get(i))] = null;
    }
    if (count >= MOST_KEPT) {
      leases.subList(MOST_KEPT, leases.size()).clear();
    }
    // A map that is cleared stays as large as it ever was, and takes that long to clear again.
    others = others.isEmpty() ? others : new HashMap<>();
    count = 0;
  }
}
