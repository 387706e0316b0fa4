package io.tenure.store.shard.leases;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.TenancyRecord;
import io.tenure.wire.TenancyTable;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** A shard's living tenancies. An id is never used twice, so one that has ended stays ended. */
public final class Tenancies {
  private final Table table;
  private final Map<Long, TenancyRecord> alive = new TreeMap<>();

  /** Each tenancy's part of the stored row, so that an entry encodes only those that it changes. */
  private final Map<Long, ByteString> encoded = new TreeMap<>();

  private long last;
  private boolean isChanged;

  public Tenancies(Table table) {
    this.table = table;
    TenancyTable stored = Records.parse(TenancyTable.parser(), table.get(Rows.tenancies()));
    stored.getAliveList().forEach(this::put);
    last = stored.getLastTenancy();
  }

  public long open(String host, OpenTenancy terms) {
    last++;
    put(TenancyRecord.newBuilder().setId(last).setHost(host).setTerms(terms).build());
    return last;
  }

  public void renew(TenancyRecord tenancy, long batch) {
    put(tenancy.toBuilder().setLastBatch(batch).build());
  }

  void setShares(long id, ByteString shares) {
    put(alive.get(id).toBuilder().setShares(shares).build());
  }

  /** Frees all of a tenancy's leases at once, unless a batch after this one has renewed it. */
  public void end(long id, long lastBatch) {
    TenancyRecord tenancy = alive.get(id);
    if (tenancy != null && tenancy.getLastBatch() == lastBatch) {
      alive.remove(id);
      encoded.remove(id);
      isChanged = true;
    }
  }

  /** Returns null unless the tenancy is alive. */
  public TenancyRecord find(long id) {
    return alive.get(id);
  }

  public long lastBatchOf(long id) {
    return alive.getOrDefault(id, TenancyRecord.getDefaultInstance()).getLastBatch();
  }

  public Collection<TenancyRecord> alive() {
    return alive.values();
  }

  public long last() {
    return last;
  }

  public void stage() {
    if (!isChanged) {
      return;
    }
    isChanged = false;
    // Encoded messages that are joined decode as one, with the elements of all their lists.
    ByteString head = TenancyTable.newBuilder().setLastTenancy(last).build().toByteString();
    int bytes = head.size();
    for (ByteString part : encoded.values()) {
      bytes += part.size();
    }
    ByteBuffer row = ByteBuffer.allocate(bytes);
    head.copyTo(row);
    encoded.values().forEach(part -> part.copyTo(row));
    table.put(Rows.tenancies(), row.array());
  }

  private void put(TenancyRecord tenancy) {
    alive.put(tenancy.getId(), tenancy);
    encoded.put(
        tenancy.getId(), TenancyTable.newBuilder().addAlive(tenancy).build().toByteString());
    isChanged = true;
  }
}
