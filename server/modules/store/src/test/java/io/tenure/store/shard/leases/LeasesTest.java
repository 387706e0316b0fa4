package io.tenure.store.shard.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.MemoryTable;
import io.tenure.wire.Lease;
import org.junit.jupiter.api.Test;

class LeasesTest {
  private final MemoryTable table = new MemoryTable();
  private final Leases leases = new Leases(table, () -> 200);

  @Test
  void anEntryChangesMoreLeasesThanTheCacheHolds_noneIsLost_beforeOrAfterItsCommit() {
    for (int epoch = 1; epoch <= 3; epoch++) {
      for (int i = 0; i < 500; i++) {
        assertThat(leases.of("counter/" + i).getEpoch()).isEqualTo(epoch - 1);
        leases.put("counter/" + i, Lease.newBuilder().setEpoch(epoch).build());
      }
      for (int i = 0; i < 500; i++) {
        assertThat(leases.of("counter/" + i).getEpoch()).isEqualTo(epoch);
      }
      leases.stage();
      table.commit(epoch);
    }
  }
}
