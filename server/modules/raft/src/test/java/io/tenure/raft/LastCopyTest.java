package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a and b get the last writes, and b loses them. Whatever a still has of them must count. */
class LastCopyTest extends GroupTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void runningReplicaFindsAnEntryDamaged_itsTableStandsInForIt(int line) throws IOException {
    writeTwoLinesToAllAndThreeWithoutC();
    group.stop("b");
    group.wipe("b");
    damageLine("a", line);

    group.start("b", "c");

    group.awaitAllSavedOn("c", "b", "a");
  }

  @Test
  void startingReplicaFindsAnEntryDamaged_theThirdHasThatOne_andIsLentTheRest() throws IOException {
    writeTwoLinesToAllAndThreeWithoutC();
    group.stop("a", "b");
    group.wipe("b");
    damageLine("a", 0);

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "b", "a");
  }

  @Test
  void lastEntryOfATermIsDamaged_theThirdEndsWithThatOne_andIsLentTheRest() throws IOException {
    beginATermWhereTheLogOfCEnds();
    group.stop("a", "b");
    group.wipe("b");
    damageTheLastEntryOfCOnA();

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "b", "a");
  }

  @Test
  void lastEntryOfATermWasDamagedUnderAnEarlierRelease_theRestIsLent() throws IOException {
    beginATermWhereTheLogOfCEnds();
    group.stop("a", "b");
    group.wipe("b");
    damageTheLastEntryOfCOnA();
    deleteNotesOfTermsOnA();

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "b", "a");
  }

  /** Expected to fail: see journal/bugs/bad-entry-before-a-new-term-hides-the-rest.md. */
  @Test
  void lastEntryOfATermWasWipedOutUnderAnEarlierRelease_theRestIsLent_expectedToFail()
      throws IOException {
    beginATermWhereTheLogOfCEnds();
    group.stop("a", "b");
    group.wipe("b");
    Path ofC = Folders.list(group.folder("c").resolve("log")).getLast();
    Path ofA = group.folder("a").resolve("log").resolve(ofC.getFileName());
    Files.write(ofA, new byte[(int) Files.size(ofC)], StandardOpenOption.WRITE);
    deleteNotesOfTermsOnA();

    group.start("a", "b", "c");

    group.awaitWaitingFor("c", "Waiting for the disks of a and b,");
    group.assertNobodyLeads("a", "b", "c");
  }

  @Test
  void twoLogsAreDamagedInDifferentEntries_togetherTheyAreWhole() throws IOException {
    writeTwoLinesToAllAndThreeWithoutC();
    group.stop("a", "b");
    damageLine("a", 2);
    damageLine("b", 3);

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "b", "a");
  }

  @Test
  void logHasABadEntryAndATornTail_itsSoundEntriesAreLent_butItStillCountsAsEmptied()
      throws IOException {
    writeTwoLinesToAllAndThreeWithoutC();
    group.stop("a", "b");
    group.wipe("b");
    damageLine("a", 0);
    tearTail("a");

    group.start("a", "b", "c");

    for (String node : List.of("a", "b", "c")) {
      group.awaitWaitingFor(node, "Waiting for the disks of a and b,");
    }
    group.assertNobodyLeads("a", "b", "c");
    List.of("a", "b", "c").forEach(group::vouch);
    group.awaitAllSavedOn("c", "b", "a");
  }

  @Test
  void logHasABadEntryAndATornTail_aVouchWaitsUntilItsEntriesHaveArrived() throws IOException {
    writeTwoLinesToAllAndThreeWithoutC();
    group.stop("a", "b");
    damageLine("a", 0);
    tearTail("a");
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft && raft.hasFormerEntries()
                ? raft.toBuilder().clearFormerEntries().build()
                : message);
    group.start("a", "c");

    for (String node : List.of("a", "c")) {
      group.awaitWaitingFor(node, "Waiting to hear from b,");
      group.vouch(node);
      group.awaitWaitingFor(node, "the entries that a set aside");
    }
    group.network.tamper(message -> message);

    group.awaitAllSavedOn("c", "a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneLogHasTwoBadEntries_andAnotherOneBetweenThem_togetherTheyAreWhole(boolean cKeepsItsDisk)
      throws IOException {
    writeTwoLinesToAllAndThreeWithoutC();
    writeWithoutC(4);
    group.stop("a", "b");
    damageLine("a", 2);
    damageLine("b", 4);
    damageLine("a", 6);
    if (!cKeepsItsDisk) {
      group.wipe("c");
    }

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "b", "a");
  }

  @Test
  void whatASalvageKeptIsDamagedToo_whatItSetAsideIsStillLent() throws IOException {
    group.write("a", 2);
    writeTwoLinesToAllAndThreeWithoutC();
    group.stop("a", "b");
    damageLine("a", 2);
    group.start("a");
    group.awaitWaitingFor("a", "Waiting to hear from");
    group.stop("a");
    damageLine("a", 0);
    group.start("a", "c");

    for (String node : List.of("a", "c")) {
      group.awaitWaitingFor(node, "Waiting to hear from b,");
      group.vouch(node);
    }

    group.awaitAllSavedOn("c", "a");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void tableOnDiskIsAheadOfTheDamage_itStandsInForTheLog(int line) throws IOException {
    writeTwoLinesToAllAndThreeWithoutC();
    group.flushTable("a");
    group.stop("a", "b");
    group.wipe("b");
    damageLine("a", line);

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "b", "a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"seal", "__raft_snapshot_meta"})
  void descriptionOfTheCheckpointIsDamagedAfterTheLogWasCut_anotherIsMade(String name)
      throws IOException {
    group.stop("c");
    while (Files.exists(group.folder("a").resolve("log/00000000000000000001.log"))) {
      group.writePastCheckpoints("a", 1);
    }
    awaitCommitMark();
    group.stop("a", "b");
    group.wipe("b");
    for (Path checkpoint : Folders.list(group.folder("a").resolve("checkpoints"))) {
      flip(checkpoint.resolve(name), 1);
    }

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "b", "a");
    assertThat(ReplicaFolders.damaged(group.folder("a"))).doesNotExist();
  }

  @Test
  void holderRestartsWithoutItsVolumeBeforeAnOldDiskHasCaughtUp_theGroupWaitsForIt()
      throws IOException {
    group.stop("b");
    group.backUp("b");
    group.start("b");
    await().until(() -> group.status("b").admitted());
    group.network.isolate("c");
    group.write("a", 3);
    group.stop("b");
    group.rollBack("b");
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft && raft.hasCall()
                ? raft.toBuilder().clearCall().build()
                : message);
    group.network.rejoin("c");
    group.start("b");
    group.awaitWaitingFor("b", "Catching up");

    group.stop("a");
    group.backUp("a");
    group.wipe("a");
    group.network.tamper(message -> message);
    group.start("a");
    group.awaitWaitingFor("a", "were committed");

    group.stop("a");
    group.rollBack("a");
    group.start("a");
    group.awaitAllSavedOn("c", "b", "a");
  }

  private void writeTwoLinesToAllAndThreeWithoutC() {
    group.write("a", 2);
    group.awaitAllSavedOn("b", "c");
    group.stop("c");
    writeWithoutC(3);
  }

  private void beginATermWhereTheLogOfCEnds() {
    group.write("a", 2);
    group.awaitAllSavedOn("b", "c");
    group.stop("c");
    group.network.isolate("a");
    await().until(() -> !group.leads("a"));
    group.network.rejoin("a");
    group.awaitLeader("a");
    writeWithoutC(3);
  }

  private void deleteNotesOfTermsOnA() throws IOException {
    for (Path file : Folders.list(group.folder("a").resolve("meta"))) {
      if (file.getFileName().toString().contains("follows-term")) {
        Files.delete(file);
      }
    }
  }

  private void damageTheLastEntryOfCOnA() throws IOException {
    Path file = Folders.list(group.folder("c").resolve("log")).getLast();
    flip(group.folder("a").resolve("log").resolve(file.getFileName()), (int) Files.size(file) - 1);
  }

  private void writeWithoutC(int lines) {
    group.write("a", lines);
    group.awaitAllSavedOn("b");
    awaitCommitMark();
  }

  private void awaitCommitMark() {
    long index = group.notebook("a").parts.table().appliedIndex();
    var marks = new CommitMarkFile(group.folder("a"), Runnable::run, 0);
    await().until(() -> marks.load().index() >= index);
  }

  private void damageLine(String node, int line) throws IOException {
    for (Path file : Folders.list(group.folder(node).resolve("log"))) {
      int offset = Files.readString(file, ISO_8859_1).indexOf(group.saved.get(line));
      if (offset >= 0) {
        flip(file, offset);
        return;
      }
    }
    throw new AssertionError("the log of %s lacks line %d".formatted(node, line));
  }

  /** Adds the start of a record that was never synced. */
  private void tearTail(String node) throws IOException {
    Path file = Folders.list(group.folder(node).resolve("log")).getLast();
    Files.write(file, new byte[] {0, 0, 0, 90, 1, 2}, StandardOpenOption.APPEND);
  }

  private static void flip(Path path, int offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int sound = file.read();
      file.seek(offset);
      file.write(sound ^ 1);
    }
  }
}
