package io.tenure.store.shard;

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

  private Map<LeaseKey, OpenLease> byName = new HashMap<>();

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
    OpenLease found = byName.putIfAbsent(spare.key, spare);
    if (found != null) {
      return found;
    }
    spare.isLoaded = false;
    spare.isChanged = false;
    if (++count == leases.size()) {
      leases.add(new OpenLease());
    }
    return spare;
  }

  void clear() {
    if (count >= MOST_KEPT) {
      leases.subList(MOST_KEPT, leases.size()).clear();
      // A map that is cleared stays as large as it ever was, and takes that long to clear again.
      byName = new HashMap<>();
    }
    byName.clear();
    count = 0;
  }
}
