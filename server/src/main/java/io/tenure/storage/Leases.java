package io.tenure.storage;

import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.wire.Lease;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Every object's lease. Each commit is checked against one, so the recent ones stay in memory. */
final class Leases {
  private static final int MAX_CACHED = 50_000;

  private final Table table;
  private final LinkedHashMap<String, Lease> cached = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<String, Lease> changed = new HashMap<>();

  Leases(Table table) {
    this.table = table;
  }

  Lease of(String object) {
    Lease lease = cached.get(object);
    return lease != null ? lease : Records.parse(Lease.parser(), table.get(Rows.lease(object)));
  }

  void put(String object, Lease lease) {
    cached.put(object, lease);
    changed.put(object, lease);
  }

  /** Evicts only here, at the end of an entry: until then the table lacks what was changed. */
  void stage() {
    changed.forEach((object, lease) -> table.put(Rows.lease(object), lease.toByteArray()));
    changed.clear();
    while (cached.size() > MAX_CACHED) {
      cached.pollFirstEntry();
    }
  }
}
