package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A folder's replicas never serve in another cluster, whichever file is lost. */
class ClusterMarkTest {
  private static final NodeInfo SELF = NodeInfo.newBuilder().setId("a").setRegion("a").build();

  @TempDir private Path path;

  @ParameterizedTest
  @CsvSource({"map,true", "map,false", "groups/cluster,true", "groups/cluster,false"})
  void oneFileIsLost_onlyTheOwnClusterGetsTheReplicas(String file, boolean isDeleted)
      throws IOException {
    assertThat(restart().mark().claimFor("ours")).isTrue();
    writeAsTheLastRelease();
    if (isDeleted) {
      Files.delete(path.resolve(file));
    } else {
      damage(file);
    }

    ClusterMark mark = restart().mark();

    assertThat(mark.claimFor("other")).isFalse();
    assertThat(mark.claimFor("ours")).isTrue();
    assertThat(path.resolve("groups/1/log")).exists();
  }

  @Test
  void lastReleaseWroteTheFolder_itIsMarkedAtTheFirstStart() throws IOException {
    writeAsTheLastRelease();

    assertThat(restart().savedMap().getCluster()).isEqualTo("ours");
    Files.delete(path.resolve("map"));

    assertThat(restart().mark().cluster()).contains("ours");
    assertThat(path.resolve("groups/1/log")).exists();
  }

  @Test
  void unmarkedFoldersMapIsDamagedButNamesTheCluster_theReplicasStay() throws IOException {
    writeAsTheLastRelease();
    damage("map");

    assertThat(restart().mark().claimFor("ours")).isTrue();

    assertThat(path.resolve("groups/1/log")).exists();
  }

  @Test
  void nothingSpeaksForTheReplicas_theyAreSetAsideAndKept() throws IOException {
    writeAsTheLastRelease();
    damage("map");

    assertThat(restart().mark().claimFor("other")).isTrue();

    assertThat(path.resolve("groups/1")).doesNotExist();
    try (Stream<Path> files = Files.walk(path)) {
      assertThat(files).anyMatch(file -> file.endsWith("1/log"));
    }
  }

  @Test
  void mapIsOfAnotherClusterThanTheReplicas_itIsIgnored() throws IOException {
    writeAsTheLastRelease();
    restart();
    CheckedFiles.write(path.resolve("map"), mapOf("other"));

    assertThat(restart().savedMap().getVersion()).isZero();
  }

  @Test
  void founderCrashesBeforeItsFirstMap_itKeepsItsReplica() throws IOException {
    restart().mark().beginFounding();
    Files.createDirectories(path.resolve("groups/0/log"));

    assertThat(restart().mark().claimFor("ours")).isTrue();

    assertThat(path.resolve("groups/0/log")).exists();
  }

  /** Expected to fail: see journal/old-disk-without-its-map-joins-a-restored-cluster.md. */
  @Test
  void unmarkedFounderIsOfferedAnotherCluster_itsReplicasAreNotUsed_expectedToFail()
      throws IOException {
    Files.createDirectories(path.resolve("groups/0/log"));
    Files.createDirectories(path.resolve("groups/1/log"));
    ClusterMark mark = restart().mark();
    mark.beginFounding();

    boolean usesThem = mark.claimFor("other") && Files.exists(path.resolve("groups/1"));

    assertThatThrownBy(() -> assertThat(usesThem).isFalse()).isInstanceOf(AssertionError.class);
  }

  private void writeAsTheLastRelease() throws IOException {
    CheckedFiles.write(path.resolve("map"), mapOf("ours"));
    Files.createDirectories(path.resolve("groups/1/log"));
  }

  private void damage(String file) throws IOException {
    byte[] bytes = Files.readAllBytes(path.resolve(file));
    bytes[0] ^= 1;
    Files.write(path.resolve(file), bytes);
  }

  private DataFolder restart() throws IOException {
    // An earlier start in this process still holds the lock on the old file.
    Files.deleteIfExists(path.resolve("lock"));
    var folder = new DataFolder(path, SELF);
    var _ = folder.savedMap();
    return folder;
  }

  private static byte[] mapOf(String cluster) {
    return ClusterMap.newBuilder().setCluster(cluster).setVersion(1).build().toByteArray();
  }
}
