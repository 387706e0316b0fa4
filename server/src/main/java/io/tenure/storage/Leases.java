package io.tenure.storage;

import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.wire.Lease;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Every object's lease. Each commit is checked against one, so the recent ones stay in memory. */
final class Leases {
  /** At about 300 bytes each, a store's six or so shards take a twentieth of the heap. */
  private static final long MAX_CACHED = Runtime.getRuntime().maxMemory() / 32_000;

  private static final class Cached {
    final String object;
    Lease lease;
    boolean isChanged;

    /** Since it last came up for eviction. Moving it to the back at each use costs much more. */
    boolean wasUsed;

    Cached(String object, Lease lease) {
      this.object = object;
      this.lease = lease;
    }
  }

  private final Table table;
  private final long maxCached;
  private final SequencedMap<String, Cached> cache = new LinkedHashMap<>();
  private final List<Cached> changed = new ArrayList<>();

  Leases(Table table) {
    this(table, MAX_CACHED);
  }

  Leases(Table table, long maxCached) {
    this.table = table;
    this.maxCached = maxCached;
  }

  Lease of(String object) {
    return cached(object).lease;
  }

  void put(String object, Lease lease) {
    Cached cached = cached(object);
    cached.lease = lease;
    if (!cached.isChanged) {
      cached.isChanged = true;
      changed.add(cached);
    }
  }

  /** To be called just before the table commits. */
  void stage() {
    for (Cached cached : changed) {
      table.put(Rows.lease(cached.object), cached.lease.toByteArray());
      cached.isChanged = false;
    }
    changed.clear();
  }

  private Cached cached(String object) {
    Cached cached = cache.get(object);
    if (cached != null) {
      cached.wasUsed = true;
      return cached;
    }
    makeRoom();
    cached = new Cached(object, Records.parse(Lease.parser(), table.get(Rows.lease(object))));
    cache.put(object, cached);
    return cached;
  }

  /** It gives up after a few tries, which bounds the pause; the next miss carries on. */
  private void makeRoom() {
    for (int tries = 0; tries < 16 && cache.size() >= maxCached; tries++) {
      Cached oldest = cache.pollFirstEntry().getValue();
      // The table lacks a change until its entry ends.
      if (oldest.isChanged || oldest.wasUsed) {
        oldest.wasUsed = false;
        cache.put(oldest.object, oldest);
      }
    }
  }
}
