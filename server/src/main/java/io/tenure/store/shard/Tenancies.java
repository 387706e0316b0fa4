package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import io.tenure.raft.api.Records;
import io.tenure.store.kv.Table;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.TenancyRecord;
import io.tenure.wire.TenancyTable;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** A shard's living tenancies. An id is never used twice, so one that has ended stays ended. */
final class Tenancies {
  private final Table table;
  private final Map<Long, TenancyRecord> alive = new TreeMap<>();
  private long last;

  Tenancies(Table table) {
    this.table = table;
    TenancyTable stored = Records.parse(TenancyTable.parser(), table.get(Rows.tenancies()));
    stored.getAliveList().forEach(tenancy -> alive.put(tenancy.getId(), tenancy));
    last = stored.getLastTenancy();
  }

  long open(String host, OpenTenancy terms) {
    last++;
    alive.put(last, TenancyRecord.newBuilder().setId(last).setHost(host).setTerms(terms).build());
    return last;
  }

  void renew(TenancyRecord tenancy, long batch) {
    alive.put(tenancy.getId(), tenancy.toBuilder().setLastBatch(batch).build());
  }

  void setShares(long id, ByteString shares) {
    alive.put(id, alive.get(id).toBuilder().setShares(shares).build());
  }

  /** Frees all of a tenancy's leases at once, unless a batch after this one has renewed it. */
  void end(long id, long lastBatch) {
    TenancyRecord tenancy = alive.get(id);
    if (tenancy != null && tenancy.getLastBatch() == lastBatch) {
      alive.remove(id);
    }
  }

  /** Returns null unless the tenancy is alive. */
  TenancyRecord find(long id) {
    return alive.get(id);
  }

  long lastBatchOf(long id) {
    return alive.getOrDefault(id, TenancyRecord.getDefaultInstance()).getLastBatch();
  }

  Collection<TenancyRecord> alive() {
    return alive.values();
  }

  long last() {
    return last;
  }

  void stage() {
    TenancyTable all =
        TenancyTable.newBuilder().setLastTenancy(last).addAllAlive(alive.values()).build();
    table.put(Rows.tenancies(), all.toByteArray());
  }
}
