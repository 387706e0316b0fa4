package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cluster.MapChanges;
import io.tenure.coordinator.Coordinator;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.raft.core.Entry;
import io.tenure.raft.log.LogRecord;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapChange;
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

  @Test
  void unmarkedFounderIsOfferedAnotherCluster_itsReplicasAreNotUsed() throws IOException {
    Files.createDirectories(path.resolve("groups/0/log"));
    Files.createDirectories(path.resolve("groups/1/log"));
    ClusterMark mark = restart().mark();
    mark.beginFounding();

    boolean usesThem = mark.claimFor("other") && Files.exists(path.resolve("groups/1"));

    assertThat(usesThem).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"log,true", "log,false", "table,true", "checkpoints/snapshot_9,false"})
  void coordinatorHasLostBothFiles_itsReplicaOfTheMapNamesTheCluster(String part, boolean founds)
      throws IOException {
    if (part.equals("log")) {
      writeLog(
          firstMapOf("ours"), firstMapOf("too late"), MapChange.newBuilder().setVersion(2).build());
    } else {
      writeTable(path.resolve("groups/0").resolve(part));
    }
    Files.createDirectories(path.resolve("groups/1/log"));

    ClusterMark mark = restart().mark();
    if (founds) {
      mark.beginFounding();
    }

    assertThat(mark.cluster()).contains("ours");
    assertThat(mark.claimFor("other")).isFalse();
    assertThat(mark.claimFor("ours")).isTrue();
    assertThat(path.resolve("groups/1/log")).exists();
  }

  @ParameterizedTest
  @CsvSource({"ours,true", "other,false"})
  void founderCrashesWithAFirstMapInItsLog_onlyThatClusterGetsTheLog(String id, boolean isKept)
      throws IOException {
    restart().mark().beginFounding();
    writeLog(firstMapOf("ours"));

    assertThat(restart().mark().claimFor(id)).isTrue();

    assertThat(Files.exists(path.resolve("groups/0"))).isEqualTo(isKept);
  }

  @Test
  void formerStoreHasBegunToFound_theNewMapDoesNotSpeakForItsOldReplicas() throws IOException {
    Files.createDirectories(path.resolve("groups/1/log"));
    restart().mark().beginFounding();
    writeTable(path.resolve("groups/0/table"));

    assertThat(restart().mark().claimFor("ours")).isTrue();

    assertThat(path.resolve("groups/0")).exists();
    assertThat(path.resolve("groups/1")).doesNotExist();
  }

  private static MapChange firstMapOf(String cluster) throws IOException {
    return MapChanges.between(ByteString.EMPTY, ClusterMap.parseFrom(mapOf(cluster)));
  }

  private void writeLog(MapChange... changes) throws IOException {
    Path log = Files.createDirectories(path.resolve("groups/0/log"));
    try (var out = Files.newOutputStream(log.resolve("%020d.log".formatted(1)))) {
      for (int i = 0; i < changes.length; i++) {
        var entry = new Entry(i + 1, 1, Entry.Kind.COMMAND, changes[i].toByteString());
        out.write(LogRecord.encode(entry));
      }
    }
  }

  private void writeTable(Path folder) throws IOException {
    Files.createDirectories(folder.getParent());
    try (Rocks rocks = new Rocks(path, 8 << 20);
        RocksTable table = RocksTable.open(rocks, path.resolve("scratch"))) {
      table.put(Coordinator.mapRow(), mapOf("ours"));
      table.commit(9);
      table.checkpoint(folder);
    }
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
