package io.tenure.raft.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tenure.kv.Folders;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Voters;
import io.tenure.raft.log.LoggingNode.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running node's log. {@link RedoTest} has what follows a crash. */
class NodeLogTest {
  private static final Duration LAP = Duration.ofNanos(NodeLog.LAP_NANOS);
  private static final Duration STALE = Duration.ofNanos(NodeFiles.STALE_NANOS);

  @TempDir Path root;
  private LoggingNode node;

  @BeforeEach
  void start() {
    node = new LoggingNode(root.resolve("groups"));
  }

  @AfterEach
  void close() {
    node.close();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1000", "false, 0", "false, 1000"})
  void entriesOfAnySizeAreWrittenAndReplaced_theyAreReadBack_andAStopLeavesOnlyOwnFiles(
      boolean isDirect, int slowSeconds) throws IOException {
    node.close();
    node = new LoggingNode(node.root, isDirect, Duration.ofSeconds(slowSeconds));
    Log one = node.open(1, 0);
    one.write(1, 0, 4062, 4063, 1);
    one.write(1, 3 << 20, (1 << 20) - 20, 5);
    one.write(1, NodeWrite.MOST_BYTES_OF_ONE_LOG - NodeRecord.MOST_OVERHEAD_BYTES);
    one.write(1, 10, 10, 10);
    one.truncateFrom(one.entries.size() - 1);
    one.write(2, 7);
    ByteString piece = ByteString.copyFromUtf8("a piece of a rope".repeat(100));
    one.append(2, piece.concat(piece.substring(3)));
    one.write(2, 8);

    assertThat(one.log.read(1, 99, Integer.MAX_VALUE)).isEqualTo(one.entries);
    node.close();
    assertThat(node.files()).isEmpty();
    assertThat(Tag.allIn(one.folder)).isEmpty();
    node = new LoggingNode(node.root);
    assertThat(node.open(1, 99).entries).isEqualTo(one.entries);
    assertThat(one.failures).isEmpty();
  }

  @Test
  void manyGroupsSyncInOnePass_theyShareOneWakeUpAndOneWrite_andTheirFilesWait()
      throws IOException {
    List<Log> logs = openMany(20);
    List<Runnable> afterPass = new CopyOnWriteArrayList<>();
    node.awaitAsleep();
    node.afterPass = afterPass::add;

    logs.forEach(log -> log.append(1, 100));
    var syncs = logs.stream().map(log -> log.sync(0)).toList();

    assertThat(afterPass).hasSize(1);
    afterPass.getFirst().run();
    syncs.forEach(CompletableFuture::join);
    assertThat(Files.size(node.files().getFirst())).isEqualTo(2 * BlockWriter.BLOCK_BYTES);
    assertThat(logs.getLast().files().getFirst()).isEmptyFile();
  }

  @Test
  void nobodyWaitsForAnEntry_itIsWrittenWithTheNextOfAnyGroupThatIsWaitedFor() throws IOException {
    List<Log> logs = openMany(2);
    logs.getFirst().append(1, 10);
    var patient = logs.getFirst().sync(Long.MAX_VALUE);
    await().during(Duration.ofMillis(200)).until(() -> !patient.isDone());

    logs.getLast().write(1, 100);

    assertThat(patient).isDone();
  }

  @Test
  void moreIsQueuedThanOneWriteHolds_allOfItSurvivesACrash() throws IOException {
    List<Log> logs = openMany(12);
    logs.forEach(log -> log.append(1, 200_000));
    var syncs = logs.stream().map(log -> log.sync(Duration.ofMillis(200).toNanos())).toList();
    syncs.forEach(CompletableFuture::join);

    try (var restarted = new LoggingNode(node.copyTo(root.resolve("crashed")))) {
      for (int group = 0; group < logs.size(); group++) {
        assertThat(restarted.open(group, 99).entries).isEqualTo(logs.get(group).entries);
      }
    }
  }

  @Test
  void aLaterWrite_changesNoBlockThatHasAcknowledgedRecords() throws IOException {
    Log one = node.open(1, 0);
    one.write(1, 100);
    byte[] before = Files.readAllBytes(node.files().getFirst());

    one.write(1, 100);

    assertThat(Files.readAllBytes(node.files().getFirst()))
        .startsWith(Arrays.copyOf(before, BlockWriter.BLOCK_BYTES));
  }

  @Test
  void aReplicaHasYetToSyncItsOwnFile_itsRecordsAreNotOverwritten() throws IOException {
    List<Log> logs = openMany(2);
    logs.getFirst().write(1, 100);
    List<Runnable> heldBack = new CopyOnWriteArrayList<>();
    node.background = heldBack::add;

    for (int i = 0; i < 100; i++) {
      // Three laps end by their size.
      logs.getLast().write(1, 30_000);
      logs.getLast().log.completeFiles();
      logs.getLast().write(1, 500_000);
      logs.getLast().log.completeFiles();
    }

    assertThat(node.files()).hasSize(4);
    try (var restarted = new LoggingNode(node.copyTo(root.resolve("crashed")))) {
      assertThat(restarted.open(0, 1).entries).isEqualTo(logs.getFirst().entries);
    }
    node.background = Thread::startVirtualThread;
    heldBack.forEach(Runnable::run);
  }

  @Test
  void lapsEnd_theFileIsReused_andWhatIsNotOverwrittenLeavesTheDisk() throws IOException {
    Log one = node.open(1, 0);
    one.append(1, ByteString.copyFromUtf8("x".repeat(50_000) + "secret"));
    one.write(1, 10);
    List<Path> files = node.files();
    node.endLapAfter(LAP, one);
    one.write(1, 10);
    assertThat(node.files()).isEqualTo(files);
    assertThat(textOf(files)).contains("secret");

    for (int lap = 0; lap < 6; lap++) {
      node.endLapAfter(STALE.dividedBy(2), one);
      one.write(1, 10);
    }

    assertThat(node.files()).isEqualTo(files);
    assertThat(textOf(files)).doesNotContain("secret");
  }

  @Test
  void theNodeFallsIdle_itsLogIsDeleted() throws IOException {
    Log one = node.open(1, 0);
    one.write(1, 10);

    node.endLapAfter(LAP, one);
    node.endLapAfter(STALE, one);

    assertThat(node.files()).isEmpty();
    assertThat(one.files().getFirst()).hasBinaryContent(LogRecord.encode(one.entries.getFirst()));
  }

  @Test
  void oneReplicasFilesFail_theOthersGoOn_andItsEntriesAreKeptUntilItOpensAgain()
      throws IOException {
    node.segmentBytes = 100;
    Log failing = node.open(1, 0);
    Log sound = node.open(2, 0);
    Path obstacle = Files.createDirectory(Segments.fileIn(failing.folder.resolve("log"), 2));
    failing.write(1, 100);
    failing.append(1, 100);
    failing.log.sync(0, () -> {});
    await().until(() -> !failing.failures.isEmpty());
    failing.log.close();
    Path kept = node.files().getFirst();

    for (int lap = 0; lap < 3; lap++) {
      sound.write(1, 5000);
      node.endLapAfter(STALE, sound);
    }
    Files.delete(obstacle);

    assertThat(node.open(1, 2).entries).isEqualTo(failing.entries);
    node.endLapAfter(STALE, sound);
    assertThat(kept).doesNotExist();
    assertThat(sound.failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0", "1000"})
  void aWriteOfTheNodesLogFails_nothingInItIsAcknowledged_andLaterOnesGoToAnotherFile(
      int slowSeconds) throws IOException {
    node.close();
    node = new LoggingNode(node.root, false, Duration.ofSeconds(slowSeconds));
    List<Log> logs = openMany(2);
    logs.getFirst().write(1, 10);
    node.endLapAfter(LAP, logs.getFirst());
    assumeThat(Path.of("/dev/full")).exists();
    Path file = node.files().getFirst();
    Files.delete(file);
    Files.createSymbolicLink(file, Path.of("/dev/full"));

    logs.getFirst().append(1, 10);
    var failed = logs.getFirst().sync(0);
    await().until(() -> !logs.getFirst().failures.isEmpty());
    logs.getLast().sync(0).join();
    logs.getLast().write(1, 10);

    assertThat(failed).isNotDone();
    assertThat(logs.getLast().failures).isEmpty();
  }

  @Test
  void anEarlierReleaseMayOpenTheFolder_everySyncGoesToTheOwnFile_inTheFormThatJRaftWrote()
      throws IOException {
    node.keepsOldForm = true;
    Log map = node.open(0, 0);
    var voters = new Voters(List.of(new ReplicaId("a", 2)), List.of(new ReplicaId("b", 0)));
    map.entries.add(Entry.naming(voters, 1, 1));
    map.log.append(0, List.copyOf(map.entries));
    map.write(1);
    map.append(1, ByteString.copyFromUtf8("x".repeat(300)));
    map.write(1);

    // Each record's length and checksum, and then what the encoder of JRaft 1.4.1 gives.
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(map.files().getFirst())))
        .matches(
            "00000018.{8}bbd201000000080310011801"
                + "2203613a332a03623a313200"
                + "0000013b.{8}bbd201000000080210011802"
                + "32ac02(78){300}");
    assertThat(Folders.list(node.root)).containsExactly(map.folder);
    assertThat(Folders.list(map.folder)).hasSize(2);

    node.keepsOldForm = false;
    map.write(1, 10);
    map.write(1, 10);
    assertThat(node.files()).hasSize(1);
  }

  private List<Log> openMany(int count) throws IOException {
    List<Log> logs = new ArrayList<>();
    for (int group = 0; group < count; group++) {
      logs.add(node.open(group, 0));
    }
    return logs;
  }

  private static String textOf(List<Path> files) throws IOException {
    var text = new StringBuilder();
    for (Path file : files) {
      text.append(Files.readString(file, ISO_8859_1));
    }
    return text.toString();
  }
}
