package io.tenure.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Restore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a manifest says of the cluster that it came from. */
class ManifestTest {
  @Test
  void itWasWrittenWithoutASecretForIds_itOpens() throws BackupException {
    String json =
        "{'id':'a','takenAt':'2026-01-01T00:00:00Z','cluster':'old','generation':0,'sources':[]}";
    byte[] file = Manifest.seal(Formats.THIRD, json.replace('\'', '"').getBytes(UTF_8));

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

  private static Manifest backup(String id, String cluster, long logIndex) {
    var shard = new Manifest.Source(2, true, "a", logIndex, 0, List.of());
    return new Manifest(Formats.NEWEST, id, "2026-01-01T00:00:00Z", cluster, 0, "", List.of(shard));
  }
}
