package io.tenure.coordinator.purges;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.coordinator.membership.Census;
import io.tenure.wire.ArchiveReport;
import io.tenure.wire.Archives;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import io.tenure.wire.Vitals;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchivePlannerTest {
  private static final ArchiveReport UNFLAGGED = ArchiveReport.getDefaultInstance();
  private static final ArchiveReport PLACED = ArchiveReport.newBuilder().addPlaced("").build();
  private static final ArchiveReport DECLINED = ArchiveReport.newBuilder().addDeclined("").build();

  private final ClusterMap.Builder map = ClusterMap.newBuilder().setFormat(Formats.SIXTH);

  ArchivePlannerTest() {
    List.of("a", "b")
        .forEach(it -> map.addNodesBuilder().setId(it).setRegion(it).addRoles(Role.STORE));
    map.addNodesBuilder().setId("edge").setRegion("a").addRoles(Role.EDGE);
    map.addGroupsBuilder().setId(2).setKind(Group.Kind.SHARD).setFounded(true);
  }

  @Test
  void oneStoreHasAPlace_theClusterKeepsItsHistoryUntilAllDecline() {
    hear(UNFLAGGED, UNFLAGGED, PLACED);
    assertThat(Archives.exists(map)).as("an edge has no say").isFalse();
    hear(PLACED, UNFLAGGED);
    assertThat(Archives.keeps(map, "")).isTrue();

    hear(UNFLAGGED, UNFLAGGED);
    hear(DECLINED, UNFLAGGED);
    hear(DECLINED);
    assertThat(Archives.keeps(map, "")).isTrue();
    hear(DECLINED, DECLINED);
    assertThat(Archives.keeps(map, "")).isFalse();
  }

  @Test
  void aJurisdictionHasNoPlace_itsChangesAreKeptUnlessItsStoresDecline() {
    map.addJurisdictionsBuilder().setName("eu").addRegions("a");
    hear(PLACED, PLACED);
    assertThat(Archives.keeps(map, "eu")).isTrue();

    hear(PLACED.toBuilder().addDeclined("eu").build(), PLACED);
    assertThat(Archives.keeps(map, "eu")).isFalse();
  }

  @Test
  void theClusterHasTheEarlierFormat_theMapGainsNothing() {
    map.setFormat(Formats.OLDEST_SERVED);
    hear(PLACED, PLACED);

    assertThat(map.hasArchive()).isFalse();
  }

  @Test
  void aStoreIsSilent_noLeaderIsTheSoleWriter() {
    map.addPurgesBuilder().setRound(1);
    hear(leading(0, 0), PLACED);
    hear(passing(leading(0, 0)));
    assertThat(Archives.isSoleWriter(map, 2, 7)).isFalse();

    hear(passing(leading(0, 0)), passing(PLACED));
    assertThat(Archives.isSoleWriter(map, 2, 7)).isTrue();
    assertThat(Archives.isSoleWriter(map, 2, 8)).isFalse();
  }

  @Test
  void aShardHasRetiredSinceThePass_thePurgeNeedsAnother() {
    map.addPurgesBuilder().setRound(1);
    map.addRetiredShardsBuilder().setId(3);
    hear(leading(1, 0), PLACED);
    assertThat(Archives.hasPurged(map, 1)).isFalse();

    hear(leading(1, 1), PLACED);
    assertThat(Archives.hasPurged(map, 1)).isTrue();
  }

  @Test
  void twoLeadersSeeOtherFiles_noPurgeIsSettled() {
    map.addPurgesBuilder().setRound(1);
    map.addGroupsBuilder().setId(3).setKind(Group.Kind.SHARD).setFounded(true);
    hear(seeing(2, 10L), seeing(3, 11L));
    assertThat(Archives.hasPurged(map, 1)).isFalse();

    hear(seeing(2, 10L), seeing(3, 10L, 11L));
    assertThat(Archives.hasPurged(map, 1)).isTrue();
  }

  private static ArchiveReport seeing(int shard, Long... marks) {
    var writer = ArchiveReport.Writer.newBuilder().setShard(shard).setSettledRound(1);
    return PLACED.toBuilder().addWriters(writer.addAllPlaceMarks(List.of(marks))).build();
  }

  @Test
  void aPlanAddsAShard_onlyThatIsDated() {
    hear(PLACED, PLACED);
    ClusterMap present = map.build();
    map.addGroupsBuilder().setId(3).setKind(Group.Kind.SHARD);

    assertThat(ArchivePlanner.withNewShardsDated(present, map.build(), 99).getGroupsList())
        .extracting(Group::getMadeTime)
        .containsExactly(0L, 99L);
  }

  private static ArchiveReport leading(long settledRound, int retiredShards) {
    var writer = ArchiveReport.Writer.newBuilder().setShard(2).setTerm(7);
    return PLACED.toBuilder()
        .addWriters(writer.setSettledRound(settledRound).setRetiredShards(retiredShards))
        .build();
  }

  private ArchiveReport passing(ArchiveReport report) {
    return report.toBuilder().setPassedFence(map.getArchive().getFence().getNumber()).build();
  }

  /** From the nodes in their order. The others are silent. */
  private void hear(ArchiveReport... reports) {
    var census = new Census(0);
    for (int i = 0; i < reports.length; i++) {
      var vitals = Vitals.newBuilder().setArchive(reports[i]);
      census.note(Report.newBuilder().setNode(map.getNodes(i)).setVitals(vitals).build());
    }
    new ArchivePlanner(map, census).advance();
    map.setVersion(map.getVersion() + 1);
  }
}
