package io.tenure.store.shard;

import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.wire.CommitKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import java.util.function.Consumer;

/** Runs a rule on a lease that a test keeps, which goes through its stored form each time. */
public final class LeaseEdits {
  private LeaseEdits() {}

  public static void edit(String object, Lease.Builder lease, Consumer<OpenLease> rule) {
    OpenLease open = OpenLease.of(object, lease.build());
    rule.accept(open);
    lease.clear().mergeFrom(open.toMessage());
  }

  public static void addKey(KeyRecords keys, String object, KeyRecord record, Lease.Builder lease) {
    edit(object, lease, open -> keys.add(CommitKey.of(record), open));
  }
}
