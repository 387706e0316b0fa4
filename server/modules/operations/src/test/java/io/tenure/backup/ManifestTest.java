package io.tenure.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.legacy.EarlierFormats;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Restore;
import io.tenure.wire.Terms;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a manifest says of the cluster that it came from. */
class ManifestTest {
  @Test
  void itWasWrittenWithoutASecretForIds_itOpens() throws BackupException {
    String json =
        "{'id':'a','takenAt':'2026-01-01T00:00:00Z','cluster':'old','generation':0,'sources':[]}";
    byte[] file = Manifest.seal(EarlierFormats.THIRD, json.replace('\'', '"').getBytes(UTF_8));

    assertThat(Manifest.decode(file).idSecret()).isEmpty();
  }

  @Test
  void aClusterWentBackToMonday_tuesdayAndOtherClustersAreNotInItsPast() {
    Manifest monday = backup("monday", "old", 20);
    ClusterMap map =
        ClusterMap.newBuilder()
            .setCluster("new")
            .setRestore(
                Restore.newBuilder()
                    .setBackup("monday")
                    .setSourceCluster("old")
                    .addAllSourcePositions(monday.positions()))
            .build();

    assertThat(
            List.of(
                backup("sunday", "old", 10),
                monday,
                backup("tuesday", "old", 30),
                backup("staging", "other", 10),
                backup("friday", "new", 40)))
        .filteredOn(it -> it.isInThePastOf(map))
        .extracting(Manifest::id)
        .containsExactly("sunday", "monday", "friday");
  }

  @Test
  void itWasWrittenWithoutTerms_itOpens() throws BackupException {
    String json =
        "{'id':'a','takenAt':'2026-01-01T00:00:00Z','cluster':'old','generation':0,'sources':"
            + "[{'group':2,'isShard':true,'region':'a','logIndex':9,'objects':0,'chunks':[]}]}";
    byte[] file = Manifest.seal(EarlierFormats.THIRD, json.replace('\'', '"').getBytes(UTF_8));

    assertThat(Manifest.decode(file).sources()).isEqualTo(backup("a", "old", 9).sources());
  }

  @Test
  void aShardWasVouchedFor_onlyBackupsSinceThenAreInThePast() {
    ClusterMap.Builder map = ClusterMap.newBuilder().setCluster("own");
    map.getRestoreBuilder().setBackup("origin");
    map.addGroupsBuilder().setId(2).setRoundedTerm(Terms.SKIPPED_BY_VOUCH);

    assertThat(
            List.of(
                backup("origin", "old", 10),
                backup("before", "own", 20),
                backup("after", "own", 30, Terms.SKIPPED_BY_VOUCH)))
        .filteredOn(it -> it.isInThePastOf(map.build()))
        .extracting(Manifest::id)
        .containsExactly("after");
  }

  @Test
  void aShardWasVouchedForAndHasRetired_aBackupSinceThenIsInThePast() throws BackupException {
    ClusterMap.Builder map = ClusterMap.newBuilder().setCluster("own");
    map.addRetiredShardsBuilder().setId(3).setRoundedTerm(Terms.SKIPPED_BY_VOUCH);
    Manifest before = backup("before", "own", 20);
    Map<Integer, Long> retired = Manifest.retiredTermsIn(map.build());
    var after =
        new Manifest(
            Formats.NEWEST,
            "after",
            before.takenAt(),
            "own",
            0,
            "",
            /* inheritsLostIds= */ false,
            List.of(),
            retired,
            before.sources());
    ClusterMap reported = map.addAllGroups(map.getRetiredShardsList()).build();

    assertThat(Manifest.decode(after.encode()).isInThePastOf(reported)).isTrue();
    assertThat(before.isInThePastOf(reported)).isFalse();
  }

  @Test
  void aClusterWasRestoredFromAfterAVouch_aBackupFromBeforeItIsNotInItsPast() {
    ClusterMap.Builder map = ClusterMap.newBuilder().setCluster("new");
    map.getRestoreBuilder()
        .setSourceCluster("old")
        .addAllSourcePositions(backup("after", "old", 30, Terms.SKIPPED_BY_VOUCH).positions());

    assertThat(backup("before", "old", 20).isInThePastOf(map.build())).isFalse();
    assertThat(backup("between", "old", 25, Terms.SKIPPED_BY_VOUCH).isInThePastOf(map.build()))
        .isTrue();
  }

  @Test
  void aClusterWasRestoredFromAMomentAfterAVouch_aMomentFromBeforeItIsNotInItsPast() {
    Manifest origin = backup(Manifest.idOfMoment("old", 30), "old", 30, Terms.SKIPPED_BY_VOUCH);
    ClusterMap.Builder map = ClusterMap.newBuilder().setCluster("new");
    map.getRestoreBuilder()
        .setBackup(origin.id())
        .setSourceCluster("old")
        .addAllSourcePositions(origin.positions());

    assertThat(backup(Manifest.idOfMoment("old", 20), "old", 20).isInThePastOf(map.build()))
        .isFalse();
    assertThat(
            backup(Manifest.idOfMoment("old", 25), "old", 25, Terms.SKIPPED_BY_VOUCH)
                .isInThePastOf(map.build()))
        .isTrue();
  }

  @Test
  void itsClusterWasRestored_theNextKnowsAllItsAncestorsOrNone() {
    String time = "2026-01-01T00:00:00Z";
    var knowing =
        new Manifest(
            Formats.NEWEST,
            "id",
            time,
            "second",
            1,
            "",
            /* inheritsLostIds= */ false,
            List.of("first"),
            Map.of(),
            List.of());
    var unknowing =
        new Manifest(
            Formats.NEWEST,
            "id",
            time,
            "second",
            1,
            "",
            /* inheritsLostIds= */ false,
            List.of(),
            Map.of(),
            List.of());

    assertThat(backup("id", "first", 1).ancestorsOfItsRestore()).containsExactly("first");
    assertThat(knowing.ancestorsOfItsRestore()).containsExactly("first", "second");
    assertThat(unknowing.ancestorsOfItsRestore()).isEmpty();
  }

  private static Manifest backup(String id, String cluster, long logIndex) {
    return backup(id, cluster, logIndex, 0);
  }

  private static Manifest backup(String id, String cluster, long logIndex, long roundedTerm) {
    var shard = new Manifest.Source(2, true, "a", logIndex, roundedTerm, 0, List.of());
    return new Manifest(
        Formats.NEWEST,
        id,
        "2026-01-01T00:00:00Z",
        cluster,
        0,
        "",
        /* inheritsLostIds= */ false,
        List.of(),
        Map.of(),
        List.of(shard));
  }
}
