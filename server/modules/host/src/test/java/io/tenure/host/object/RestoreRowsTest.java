package io.tenure.host.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import org.junit.jupiter.api.Test;

/** What a host tells the command that restores one object about the cluster's history. */
class RestoreRowsTest {
  @Test
  void theMapLacksAVouchForTheObjectsShard_theHistoryHasItAndThoseOfAllOtherShards() {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    map.addGroupsBuilder().setId(1).setKind(Group.Kind.PARTITION).setRoundedTerm(1_000_000);
    map.addGroupsBuilder().setId(2).setKind(Group.Kind.SHARD);
    map.addGroupsBuilder().setId(3).setKind(Group.Kind.SHARD);
    map.addRetiredShardsBuilder().setId(4).setKind(Group.Kind.SHARD).setRoundedTerm(1_250_000);

    assertThat(RestoreRows.historyIn(map.build(), 2, 1_500_000).getGroupsList())
        .extracting(Group::getId, Group::getRoundedTerm)
        .containsExactly(tuple(2, 1_500_000L), tuple(3, 0L), tuple(4, 1_250_000L));
  }
}
