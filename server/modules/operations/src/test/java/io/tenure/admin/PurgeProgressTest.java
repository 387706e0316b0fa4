package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Overview;
import io.tenure.wire.Overview.Sighting;
import io.tenure.wire.PurgeReport;
import io.tenure.wire.Role;
import org.junit.jupiter.api.Test;

/** Each test takes one thing away from a cluster of one store that has ended round 1. */
class PurgeProgressTest {
  private static final int SHARD = 7;

  private final Overview.Builder overview = Overview.newBuilder();
  private final ClusterMap.Builder map = overview.getMapBuilder();
  private final Sighting.Builder store = overview.addSightingsBuilder().setNode("a");

  PurgeProgressTest() {
    map.setFormat(Formats.SIXTH).setPurgeRound(1).setEndedPurgeRound(1);
    map.addNodesBuilder().setId("a").addRoles(Role.STORE);
    map.addGroupsBuilder().setId(SHARD).setKind(Group.Kind.SHARD).setFounded(true).addMembers("a");
    store.setAlive(true).addLeads(SHARD);
    store.putPurges(SHARD, PurgeReport.newBuilder().setRound(1).setArchivedRound(1).build());
    store.getVitalsBuilder().getScrubsBuilder().setRound(1).addShards(SHARD);
    assertThat(status().waitingFor()).isNull();
    assertThat(status().unreached()).isEmpty();
  }

  @Test
  void aStoreHasBeenGivenAShardSinceItsReport_itIsWaitedFor() {
    store.getVitalsBuilder().getScrubsBuilder().clearShards();

    assertThat(status().waitingFor()).contains("rewriting their files: a");
    assertThat(status().blocked()).isFalse();
  }

  @Test
  void aReplicaIsStuck_theWaitIsBlocked() {
    store.getVitalsBuilder().getScrubsBuilder().setRound(0);
    store.getVitalsBuilder().addTroubledReplicasBuilder().setGroup(SHARD).setStuck(true);

    assertThat(status().blocked()).isTrue();
    assertThat(status().unreached()).singleElement().asString().contains("stuck");
  }

  @Test
  void aShardHasNoLeader_theWaitIsBlocked() {
    map.setEndedPurgeRound(0);
    store.clearLeads().clearPurges();

    assertThat(status().blocked()).isTrue();
    assertThat(status().unreached()).singleElement().asString().contains("no leader", ": 7");
  }

  @Test
  void theArchiveHasNotMadeItsLastPass_itIsWaitedFor_andItsObstacleIsNamed() {
    map.addPurgesBuilder().setRound(1);
    assertThat(status().waitingFor()).contains("archive");
    assertThat(status().blocked()).isFalse();

    store.getVitalsBuilder().getArchiveBuilder().addPurgeObstacles("It has no place.");

    assertThat(status().blocked()).isTrue();
    assertThat(status().unreached()).containsExactly("It has no place.");
  }

  @Test
  void aShardHasASecondCopy_itIsNamed() {
    store.getVitalsBuilder().addSecondCopiesBuilder().setObject("chat/x").setShard(SHARD);

    assertThat(status().unreached()).singleElement().asString().contains("second copies");
  }

  @Test
  void aNodeMayRunAnEarlierRelease_itIsNotOver() {
    map.setFormat(Formats.OLDEST_SERVED);

    assertThat(status().waitingFor()).contains("upgraded");
  }

  private ErasureStatus status() {
    return new PurgeProgress(overview.build()).statusOf(1);
  }
}
