package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.core.Checksums;
import io.tenure.wire.Address;
import io.tenure.wire.Leader;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.WhoLeads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest extends GroupTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logsTailIsTorn_theRestIsKept_andTheTailIsFetchedAgain(boolean tableIsAhead)
      throws IOException {
    group.write("a", 5);
    group.awaitAllSavedOn("b");
    if (tableIsAhead) {
      group.flushTable("b");
    }
    group.stop("b");
    try (FileChannel log = FileChannel.open(files("b", "log", ".log").getLast(), WRITE)) {
      assertThat(log.size()).isGreaterThan(5000);
      log.truncate(log.size() - 500);
    }

    group.start("b");

    group.write("a", 1);
    group.awaitAllSavedOn("b");
    assertThat(setAside("b")).doesNotExist();
  }

  @Test
  void readOnAnotherThreadMeetsDamage_theGroupIsIdle_theReplicaIsExaminedAllTheSame() {
    group.write("a", 5);
    group.awaitAllSavedOn("b");
    Notebook before = group.notebook("b");

    before
        .parts
        .table()
        .readAside(
            () -> {
              throw DiskException.damaged("a block does not match its checksum");
            });

    await().until(() -> !before.equals(group.notebook("b")));
    group.awaitAllSavedOn("b");
  }

  /** {@link DerivedDataTest} has the damage that a replica mends by itself. */
  @ParameterizedTest
  @CsvSource({"., .sst", "checkpoints, __raft_snapshot_meta", "checkpoints, seal"})
  void checkpointIsBeyondRepair_andTheLogIsCut_theReplicaIsSetAsideAndRebuilt(
      String folder, String ending) throws IOException {
    await()
        .until(
            () -> {
              group.write("a", 20);
              return !Files.exists(group.folder("b").resolve("log/00000000000000000001.log"));
            });
    group.awaitAllSavedOn("b");
    group.stop("b");
    scribbleOn(files("b", folder, ending));
    scribbleOn(files("b", "table", "CURRENT"));

    group.start("b");

    await().until(() -> Files.exists(setAside("b")) && group.status("b").admitted());
    group.write("a", 1);
    group.awaitAllSavedOn("b");
  }

  @Test
  void olderFileOfTheLogIsDamaged_theReplicaIsSetAsideAndRebuilt() throws IOException {
    group.write("a", 20);
    group.awaitAllSavedOn("b");
    group.write("a", 1);
    group.awaitAllSavedOn("b");
    await().until(() -> files("b", "log", ".log").size() > 1);
    group.stop("b");
    // A checkpoint or a table, if there is one already, would make that file unnecessary.
    Folders.delete(group.folder("b").resolve("table"));
    Folders.delete(group.folder("b").resolve("checkpoints"));
    scribbleOn(files("b", "log", ".log").subList(0, 1));

    group.start("b");

    await().until(() -> Files.exists(setAside("b")) && group.status("b").admitted());
    group.write("a", 1);
    group.awaitAllSavedOn("b");
  }

  @Test
  void logBeginsBeyondTheCheckpoint_theReplicaIsSetAsideAndRebuilt() throws IOException {
    group.write("a", 40);
    await().until(() -> group.status("b").checkpoints() > 0);
    for (int lines : List.of(9, 1)) {
      group.write("a", lines);
      group.awaitAllSavedOn("b");
    }
    group.stop("b");
    Folders.delete(group.folder("b").resolve("table"));
    List<Path> files = files("b", "log", ".log");
    for (Path file : files.subList(0, files.size() - 1)) {
      Files.delete(file);
    }

    group.start("b");

    await().until(() -> Files.exists(setAside("b")) && group.status("b").admitted());
    group.write("a", 1);
    group.awaitAllSavedOn("b");
  }

  @Test
  void entryIsDamagedOnTheWay_itIsRefused_andSentAgain() {
    AtomicInteger tampered = new AtomicInteger();
    group.network.tamper(
        message -> {
          RaftMessage.Builder raft = ((RaftMessage) message).toBuilder();
          byte[] body = raft.getCall().getBody().toByteArray();
          int at = new String(body, ISO_8859_1).indexOf("0 x");
          if (at < 0 || tampered.incrementAndGet() > 2) {
            return message;
          }
          body[at]++;
          raft.getCallBuilder().setBody(ByteString.copyFrom(body));
          return raft.build();
        });

    group.write("a", 1);

    group.awaitAllSavedOn("b", "c");
    assertThat(tampered).hasValueGreaterThan(2);
  }

  @Test
  void filesAreOfAnOlderFormat_theReplicaSaysSo_andLeavesThem() throws IOException {
    group.stop("b");
    Files.writeString(group.folder("b").resolve("meta/vote"), "bf49718e 1 1 a:1\n");

    group.start("b");

    group.awaitWaitingFor("b", "has format 1");
    assertThat(setAside("b")).doesNotExist();
  }

  @Test
  void leadersCheckpointIsDamaged_itFindsOutAsItSendsIt_andAnotherSendsASoundOne()
      throws IOException {
    group.stop("c");
    group.writePastCheckpoints("a", 3);
    group.awaitAllSavedOn("b");
    scribbleOn(files("a", "checkpoints", ".sst"));

    group.start("c");

    await().until(() -> Files.exists(setAside("a")));
    group.awaitAllSavedOn("c", "a");
  }

  @Test
  void checkpointIsDamagedOnTheWay_itIsNotInstalled_andIsFetchedAgain() {
    group.stop("c");
    group.writePastCheckpoints("a", 3);
    AtomicInteger tampered = new AtomicInteger();
    group.network.tamper(
        message -> {
          RaftMessage.Builder raft = ((RaftMessage) message).toBuilder();
          byte[] data = raft.getCheckpoint().getPiece().getData().toByteArray();
          int at = new String(data, ISO_8859_1).indexOf("0 x");
          if (at < 0 || tampered.incrementAndGet() > 2) {
            return message;
          }
          data[at]++;
          var piece = raft.getCheckpointBuilder().getPieceBuilder();
          piece.setData(ByteString.copyFrom(data));
          // The second time, only the check of the whole checkpoint can notice.
          if (tampered.get() == 2) {
            piece.setChecksum(Checksums.of(piece.getData()));
          }
          return raft.build();
        });

    group.start("c");

    group.awaitAllSavedOn("c");
    assertThat(tampered).hasValueGreaterThan(2);
    assertThat(setAside("c")).doesNotExist();
  }

  @Test
  void diskRefusesAWrite_theReplicaSaysWhy_keepsItsFiles_andRetries() throws IOException {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    Path obstacle = Files.createDirectory(group.folder("c").resolve("meta/vote.next"));
    group.network.isolate("a");

    group.awaitWaitingFor("c", "vote.next");
    group.network.rejoin("a");
    Folders.delete(obstacle);

    await().until(() -> group.status("c").admitted() && group.status("c").leader().equals("a"));
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("c");
    assertThat(setAside("c")).doesNotExist();
  }

  @Test
  void replicaFailsAfterEveryStart_itDoesNotPassForSoundInBetween() {
    AtomicInteger failures = new AtomicInteger();
    group.beforeApplying.put(
        "c",
        _ -> {
          if (failures.incrementAndGet() <= 3) {
            throw DiskException.of(new IOException("No space left on device"));
          }
        });

    group.write("a", 1);

    group.awaitAllSavedOn("c");
    group.awaitWaitingFor("c", "again and again");
    await().until(() -> group.status("c").admitted());
  }

  @Test
  void diskIsFull_theReplicaTellsAnEdgeThatAsksIt() {
    Path obstacle = group.folder("c").resolveSibling("write-check/not-empty");
    // The check's own file may be there for a moment.
    await().ignoreExceptions().until(() -> Files.exists(Files.createDirectories(obstacle)));
    group.beforeApplying.put(
        "c",
        _ -> {
          throw DiskException.of(new IOException("No space left on device"));
        });
    group.write("a", 1);
    group.awaitWaitingFor("c", "No space left");
    Address edge = Address.edgeLane("a", 0);
    var answer = new CompletableFuture<Message>();
    group.network.listen(edge, (_, message) -> answer.complete(message));

    await()
        .until(
            () -> {
              group
                  .network
                  .outbox(edge)
                  .send(Address.replica("c", group.id), WhoLeads.getDefaultInstance());
              return answer.isDone();
            });

    assertThat(answer.join())
        .isEqualTo(Leader.newBuilder().setGroup(group.id).setCannotSave(true).build());
  }

  private Path setAside(String node) {
    return group.folder(node).resolveSibling(group.id + ".damaged");
  }

  private List<Path> files(String node, String folder, String ending) throws IOException {
    try (Stream<Path> all = Files.walk(group.folder(node).resolve(folder))) {
      List<Path> found = all.filter(file -> file.toString().endsWith(ending)).sorted().toList();
      assertThat(found).isNotEmpty();
      return found;
    }
  }

  private static void scribbleOn(List<Path> files) throws IOException {
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.write(ByteBuffer.wrap(new byte[] {0x7f, 0x7f, 0x7f, 0x7f}));
      }
    }
  }
}
