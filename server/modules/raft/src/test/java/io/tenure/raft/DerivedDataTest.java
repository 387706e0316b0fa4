package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a and b have the last writes, and both suffer the same damage. Nothing may be lost. */
class DerivedDataTest extends GroupTestBase {
  private static final List<String> HOLDERS = List.of("a", "b");
  private static final String FIRST_LOG = "log/00000000000000000001.log";

  @ParameterizedTest
  @CsvSource({
    "table, .sst",
    "table, CURRENT",
    "table, MANIFEST",
    "meta, vote",
    "checkpoints, __raft_snapshot_meta",
    "checkpoints, seal"
  })
  void logsAreWhole_whateverElseIsDamagedIsRebuiltFromThem(String folder, String name)
      throws IOException {
    group.stop("c");
    // One large entry makes exactly one checkpoint due, and the log is cut only at the second.
    group.write("a", List.of("x".repeat(40 << 10)));
    await().until(() -> HOLDERS.stream().allMatch(it -> group.status(it).checkpoints() > 0));
    group.write("a", 1);
    stopHolders();
    flipABitIn(folder, name);

    assertNothingIsLost();
  }

  @ParameterizedTest
  @CsvSource({
    "table, CURRENT",
    "table, MANIFEST",
    "meta, vote",
    "checkpoints, CURRENT",
    "checkpoints, MANIFEST"
  })
  void logsHaveBeenCut_theTableAndTheCheckpointAreRebuiltFromEachOther(String folder, String name)
      throws IOException {
    group.stop("c");
    group.writePastCheckpoints("a", 4);
    stopHolders();
    flipABitIn(folder, name);

    assertNothingIsLost();
  }

  @Test
  void damageIsInAPartOfTheLogThatTheCheckpointCovers_onlyThatPartGoes() throws IOException {
    group.stop("c");
    for (int line = 0; line < 10; line++) {
      group.write("a", 1);
      group.awaitAllSavedOn("b");
    }
    group.write("a", List.of("x".repeat(40 << 10)));
    await().until(() -> HOLDERS.stream().allMatch(it -> group.status(it).checkpoints() > 0));
    stopHolders();
    flipABitIn("log", "00000000000000000001.log");

    assertNothingIsLost();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void startFailsAgainAndAgain_theSoundLogStays() throws IOException {
    group.write("a", 40);
    group.awaitAllSavedOn("b");
    await().until(() -> group.status("b").checkpoints() > 0);
    group.stop("b");
    // A start must delete an unfinished checkpoint, and cannot reach a path of over 4,096 bytes.
    String deep = ("d".repeat(200) + "/").repeat(15);
    Path outside = group.folder("b").resolveSibling("obstacle");
    Files.createDirectories(outside.resolve(deep));
    Path inside =
        Files.createDirectories(group.folder("b").resolve("checkpoints/temp/" + deep))
            .resolve("obstacle");
    Files.move(outside, inside);

    group.start("b");

    await()
        .during(Duration.ofSeconds(4))
        .until(() -> Files.notExists(ReplicaFolders.damaged(group.folder("b"))));
    Files.move(inside, outside);
    group.write("a", 1);
    group.awaitAllSavedOn("b");
  }

  /** As after a crash in the middle of making the checkpoint again. */
  @Test
  void checkpointsFilesAreGone_theyAreMadeAgainFromTheTable() throws IOException {
    group.stop("c");
    group.writePastCheckpoints("a", 4);
    stopHolders();
    for (String node : HOLDERS) {
      for (String name : List.of(".sst", "CURRENT", "MANIFEST")) {
        for (Path file : files(node, "checkpoints", name)) {
          Files.delete(file);
        }
      }
    }

    assertNothingIsLost();
  }

  @Test
  void checkpointCameFromAPeer_aDamagedTableIsRebuiltFromIt() throws IOException {
    group.stop("b");
    group.writePastCheckpoints("a", 4);
    group.wipe("b");
    group.start("b");
    group.awaitAllSavedOn("b");
    await().until(() -> group.status("b").admitted());
    group.stop("c");
    group.write("a", 1);
    stopHolders();
    flipABitIn("table", "CURRENT");

    assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sharedFilesAreDamagedAfterTheLogsWereCut_theThirdGetsTheLastEntriesFromThoseLogs(
      boolean thirdRestarts) throws IOException {
    cutAllLogs();
    group.network.isolate("c");
    group.write("a", 3);
    stopHolders();
    destroyTableFiles();
    if (thirdRestarts) {
      group.stop("c");
      group.start("c");
    }
    group.network.rejoin("c");

    group.start("a", "b");

    group.awaitAllSavedOn("c", "a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sharedFilesAreDamaged_andTheThirdHasEntriesThatWereNeverCommitted_thoseAreReplaced(
      boolean firstGuessFails) throws IOException {
    cutAllLogs();
    group.network.isolate("a");
    IntStream.range(0, 8).forEach(line -> group.notebook("a").propose("lost " + line));
    String leader = group.awaitLeader("b", "c");
    group.write(leader, 3);
    group.awaitAllSavedOn("b", "c");
    group.stop("a", "b", "c");
    destroyTableFiles("b");
    // The other holder has lost its whole disk.
    group.wipe("c");
    AtomicBoolean isFirst = new AtomicBoolean(firstGuessFails);
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft
                    && raft.hasFormerEntries()
                    && isFirst.getAndSet(false)
                ? raft.toBuilder().clearFormerEntries().build()
                : message);

    group.start("a", "b", "c");

    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void sharedFilesOfTheOnlyTwoVotersAreDamaged_theThirdGetsTheirLogs_andPassesThemBack()
      throws IOException {
    cutAllLogs();
    goOnWithTwoVoters();
    group.write("a", 3);
    stopHolders();
    destroyTableFiles();

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
    await().until(() -> group.status("a").voters().size() == 3);
    group.write("a", 1);
  }

  @Test
  void sharedFilesOfOneOfTwoVotersAreDamaged_andTheOtherHasAnOldDisk_theThirdPassesTheLogBack()
      throws IOException {
    restartBAndKeepItsDisk();
    cutAllLogs();
    goOnWithTwoVoters();
    group.write("a", 3);
    stopHolders();
    group.rollBack("b");
    destroyTableFiles("a");

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
  }

  @Test
  void sharedFilesOfOneOfTwoVotersAreDamaged_andTheOtherIsOld_aThirdThatIsLeavingPassesTheLogBack()
      throws IOException {
    restartBAndKeepItsDisk();
    cutAllLogs();
    goOnWithTwoVoters();
    group.write("a", 3);
    stopHolders();
    group.rollBack("b");
    destroyTableFiles("a");
    group.remap("a", "b", "d");

    group.start("a", "b", "c", "d");

    group.awaitAllSavedOn("a", "b", "d");
    await().until(() -> group.status("a").voters().equals(List.of("a", "b", "d")));
  }

  @Test
  void sharedFilesOfOneHolderAreDamaged_andTheOtherHasAnOldDisk_theLogThatWasSetAsideIsUsed()
      throws IOException {
    cutAllLogs();
    group.stop("b");
    group.backUp("b");
    group.start("b");
    await().until(() -> group.status("b").admitted());
    group.stop("c");
    group.write("a", 3);
    stopHolders();
    group.rollBack("b");
    destroyTableFiles("a");

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
  }

  @Test
  void sharedFilesAreDamaged_andTheProcessEndsAsItSetsTheFolderAside_theLogIsStillUsed()
      throws IOException {
    cutAllLogs();
    group.stop("c");
    group.write("a", 3);
    stopHolders();
    destroyTableFiles("a");
    group.wipe("b");
    try (Rocks rocks = new Rocks(group.folder("a").getParent(), 8 << 20)) {
      assertThat(Salvage.run(rocks, group.folder("a"))).isFalse();
    }
    // Whatever was written after the renaming is lost.
    Folders.delete(group.folder("a"));

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
  }

  @Test
  void sharedFilesOfTheLeaderAreDamaged_andItsPeersRestartOnceItIsLetIn_theGroupGoesOn()
      throws IOException {
    cutAllLogs();
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft && raft.hasCall()
                ? raft.toBuilder().clearCall().build()
                : message);
    group.notebook("a").propose("only on a");
    await().until(() -> !group.leads("a"));
    group.stop("a");
    destroyTableFiles("a");
    group.start("a");
    group.awaitWaitingFor("a", "Catching up");
    group.stop("b", "c");
    group.network.tamper(message -> message);

    group.start("b", "c");

    group.awaitLeader("a", "b", "c");
  }

  @Test
  void sharedFilesAreDamaged_andAllCrashInALongTransfer_itGoesOnAfterwards() throws IOException {
    cutAllLogs();
    makeNoMoreCheckpoints();
    group.stop("c");
    // Three batches' worth, in steps that the leader never refuses.
    IntStream.range(0, 5).forEach(_ -> group.write("a", 500));
    stopHolders();
    destroyTableFiles();
    AtomicInteger batches = new AtomicInteger();
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft
                    && raft.hasFormerEntries()
                    && batches.incrementAndGet() > 1
                ? raft.toBuilder().clearFormerEntries().build()
                : message);
    group.start("a", "b", "c");
    await().until(() -> batches.get() > 2);

    group.stop("a", "b", "c");
    group.network.tamper(message -> message);
    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
  }

  @Test
  void sharedFilesAreDamaged_andTheLogsPartFarBeyondWhatTheThirdKnowsToBeCommitted_theyStillMeet()
      throws IOException {
    cutAllLogs();
    makeNoMoreCheckpoints();
    IntStream.range(0, 3).forEach(_ -> group.write("a", 400));
    List<Long> offers = leaveAThirdForWhichTheFirstGuessFails();

    group.start("a", "b", "c");

    await().until(() -> offers.size() > 1);
    group.awaitAllSavedOn("c", "a", "b");
  }

  @Test
  void sharedFilesAreDamaged_andTheSearchForWhereTheLogsPartIsLong_vouchingLosesNothing()
      throws IOException {
    cutAllLogs();
    makeNoMoreCheckpoints();
    // Three batches' worth, which are offered 5 s apart.
    IntStream.range(0, 6).forEach(_ -> group.write("a", 400));
    List<Long> offers = leaveAThirdForWhichTheFirstGuessFails();
    group.start("a", "c");
    group.awaitWaitingFor("a", "Waiting to hear from b,");
    await().until(() -> !offers.isEmpty());

    group.vouch("a");
    group.vouch("c");

    await().until(() -> offers.size() > 2 || group.leads("c"));
    group.awaitLeader("a", "c");
    group.awaitAllSavedOn("c", "a");
  }

  @Test
  void sharedFilesAreDamaged_andTheLogIsLongOnItsWay_vouchingLosesNothing() throws IOException {
    cutAllLogs();
    group.stop("c");
    group.write("a", 3);
    stopHolders();
    destroyTableFiles("a");
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft && raft.hasFormerEntries()
                ? raft.toBuilder().clearFormerEntries().build()
                : message);
    group.start("a", "c");
    List.of("a", "c").forEach(node -> group.awaitWaitingFor(node, "Waiting to hear from b,"));

    group.vouch("a");
    group.vouch("c");
    await().pollDelay(Duration.ofSeconds(25)).until(() -> true);
    group.network.tamper(message -> message);

    group.awaitLeader("a", "c");
    group.awaitAllSavedOn("c", "a");
  }

  @Test
  void sharedFilesAreDamaged_andTheThirdDeclinesEveryOffer_oneWordIsEnough() throws IOException {
    cutAllLogs();
    // The less it knows to be committed, the more offers it gets, 5 s apart. This makes it two.
    var marks = new CommitMarkFile(group.folder("c"), Runnable::run, 0);
    await().until(() -> marks.load().index() > group.saved.size());
    group.write("a", 1);
    group.awaitAllSavedOn("c");
    group.stop("c");
    int sharedLines = group.saved.size();
    group.write("a", 3);
    stopHolders();
    destroyTableFiles("a");
    // As if the two logs were of different leaders wherever they overlap.
    group.network.tamper(
        message -> {
          if (message instanceof RaftMessage raft && raft.hasFormerEntries()) {
            RaftMessage.Builder changed = raft.toBuilder();
            changed.getFormerEntriesBuilder().getPreviousBuilder().setTerm(Long.MAX_VALUE);
            return changed.build();
          }
          return message;
        });
    group.start("a", "c");
    List.of("a", "c").forEach(node -> group.awaitWaitingFor(node, "Waiting to hear from b,"));

    group.vouch("a");
    group.vouch("c");

    group.awaitLeader("a", "c");
    assertThat(group.notebook("c").lines.size()).isLessThanOrEqualTo(sharedLines);
  }

  @Test
  void sharedFilesAreDamaged_andTheLogBeginsJustAfterTheThirdsEnds_theyStillMeet()
      throws IOException {
    cutAllLogs();
    fillASegment();
    group.stop("c");
    group.write("a", 1);
    stopHolders();
    keepOnlyTheLastSegment("a");
    destroyTableFiles("a");
    group.wipe("b");

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
  }

  @Test
  void sharedFilesAreDamaged_andTheLogBeginsATermJustAfterTheThirdsEnds_theyMeet()
      throws IOException {
    leaveOnlyALogThatBeginsATerm();

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
  }

  /** As if d105f5d5 had cut it: see journal/bugs/former-log-that-begins-where-a-peers-ends.md. */
  @Test
  void sharedFilesAreDamaged_andTheTermBeforeTheLogIsNotKnown_theThirdIsNotElected()
      throws IOException {
    leaveOnlyALogThatBeginsATerm();
    for (Path note : files("a", "meta", "follows-term")) {
      Files.delete(note);
    }

    group.start("a", "b", "c");

    group.awaitWaitingFor("c", "which started empty");
    group.assertNobodyLeads("a", "b", "c");
  }

  @Test
  void sharedFilesAndAnOlderFileOfTheLogAreDamaged_besideAnOldDisk_theRestOfThatLogIsUsed()
      throws IOException {
    restartBAndKeepItsDisk();
    cutAllLogs();
    fillASegment();
    group.stop("c");
    group.write("a", 1);
    stopHolders();
    group.rollBack("b");
    destroyTableFiles("a");
    Files.write(files("a", "log", ".log").stream().sorted().toList().getFirst(), new byte[] {0});

    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
  }

  @Test
  void sharedFilesOfOneHolderAreDamaged_andTheOtherIsGoneForGood_vouchingLosesNothing()
      throws IOException {
    cutAllLogs();
    group.network.isolate("c");
    group.write("a", 3);
    stopHolders();
    destroyTableFiles("a");
    group.network.rejoin("c");
    group.start("a");
    group.awaitWaitingFor("a", "Waiting to hear from b,");

    assertThat(group.vouch("a")).containsExactly(group.id);

    group.awaitLeader("a", "c");
    group.awaitAllSavedOn("c", "a");
  }

  @Test
  void sharedFilesOfOneOfTwoVotersAreDamaged_andTheOthersDiskIsGone_vouchingLosesNothing()
      throws IOException {
    cutAllLogs();
    goOnWithTwoVoters();
    group.write("a", 3);
    stopHolders();
    destroyTableFiles("a");
    group.wipe("b");
    group.start("a", "c");
    group.awaitWaitingFor("a", "Waiting to hear from b,");
    group.vouch("a");
    group.awaitWaitingFor("a", "only c can supply");

    group.start("b");

    for (String node : List.of("b", "c")) {
      group.awaitWaitingFor(node, "were committed");
      group.vouch(node);
    }
    group.awaitAllSavedOn("c", "a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "d"})
  void sharedFilesOfOneOfTwoVotersAreDamaged_andTheOtherNeverReturns_theThirdGoesOnWithIt(
      String seated) throws IOException {
    cutAllLogs();
    goOnWithTwoVoters();
    group.write("a", 3);
    stopHolders();
    destroyTableFiles("a");
    group.wipe("b");
    group.remap("a", seated, "c");
    group.start("a", "c");
    group.awaitWaitingFor("a", "Waiting to hear from");
    group.vouch("a");
    group.awaitWaitingFor("a", "only c can supply");

    assertThat(group.vouch("c")).containsExactly(group.id);

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "c");
    group.start(seated);
    await().until(() -> group.status("a").voters().size() == 3);
    group.awaitAllSavedOn(seated);
  }

  /** The map has given the seat of b, or that of the third, to d. */
  @ParameterizedTest
  @ValueSource(strings = {"c", "b"})
  void sharedFilesOfOneOfTwoVotersAreDamaged_besideASpare_vouchingLosesNothing(String staying)
      throws IOException {
    cutAllLogs();
    goOnWithTwoVoters();
    group.write("a", 3);
    stopHolders();
    destroyTableFiles("a");
    group.wipe("b");
    group.remap("a", staying, "d");
    group.start("a", "c", "d");
    group.awaitWaitingFor("a", "Waiting to hear from b,");
    group.vouch("a");
    group.awaitWaitingFor("a", "only c can supply");

    group.start("b");

    for (String node : List.of("b", "c")) {
      group.awaitWaitingFor(node, "were committed");
      group.vouch(node);
    }
    group.awaitAllSavedOn("a", "b");
  }

  /**
   * No disk has the entries in between any more: see
   * journal/bugs/damaged-tables-discard-sound-logs.md.
   */
  @Test
  void sharedFilesAreDamagedAfterTheLogsWereCutBeyondTheThirds_itIsNotElected() throws IOException {
    group.stop("c");
    while (HOLDERS.stream().anyMatch(node -> Files.exists(group.folder(node).resolve(FIRST_LOG)))) {
      group.writePastCheckpoints("a", 1);
    }
    stopHolders();
    destroyTableFiles();

    group.start("a", "b", "c");

    group.awaitWaitingFor("c", "which started empty");
    group.assertNobodyLeads("a", "b", "c");
  }

  /** It knows of no commits. Returns the indexes after which it is offered entries. */
  private List<Long> leaveAThirdForWhichTheFirstGuessFails() throws IOException {
    group.awaitAllSavedOn("b", "c");
    group.stop("c");
    group.write("a", 3);
    stopHolders();
    destroyTableFiles("a");
    group.wipe("b");
    Files.deleteIfExists(group.folder("c").resolve("meta/committed"));
    Folders.delete(group.folder("c").resolve("table"));
    // The first guess always fails, as if the third's last entry were of another leader.
    List<Long> offers = new CopyOnWriteArrayList<>();
    group.network.tamper(
        message -> {
          if (message instanceof RaftMessage raft && raft.hasFormerEntries()) {
            offers.add(raft.getFormerEntries().getPrevious().getIndex());
            if (offers.getLast().equals(offers.getFirst())) {
              return raft.toBuilder().clearFormerEntries().build();
            }
          }
          return message;
        });
    return offers;
  }

  /** It is on a, whose other files are damaged, and begins just after the end of the log of c. */
  private void leaveOnlyALogThatBeginsATerm() throws IOException {
    cutAllLogs();
    fillASegment();
    group.stop("c");
    group.network.isolate("a");
    await().until(() -> !group.leads("a"));
    group.network.rejoin("a");
    group.write(group.awaitLeader("a", "b"), 1);
    group.awaitAllSavedOn("a");
    stopHolders();
    keepOnlyTheLastSegment("a");
    destroyTableFiles("a");
    group.wipe("b");
  }

  private void restartBAndKeepItsDisk() throws IOException {
    group.write("a", 1);
    group.awaitAllSavedOn("b");
    group.stop("b");
    group.backUp("b");
    group.start("b");
    await().until(() -> group.status("b").admitted());
  }

  private void goOnWithTwoVoters() {
    group.stop("c");
    group.outlastAPause();
    group.node("b").stopLeading();
    await().until(group.node("b")::areReadyToStop);
    await().untilAsserted(() -> assertThat(group.status("a").voters()).isEqualTo(HOLDERS));
  }

  private void cutAllLogs() {
    while (Stream.of("a", "b", "c")
        .anyMatch(node -> Files.exists(group.folder(node).resolve(FIRST_LOG)))) {
      group.writePastCheckpoints("a", 1);
    }
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
  }

  /** Fills a file of every log, so that the next entry begins another. */
  private void fillASegment() {
    group.write("a", List.of("x".repeat(9 << 10)));
    group.awaitAllSavedOn("a", "b", "c");
  }

  private void keepOnlyTheLastSegment(String node) throws IOException {
    List<Path> segments = files(node, "log", ".log").stream().sorted().toList();
    for (Path earlier : segments.subList(0, segments.size() - 1)) {
      Files.delete(earlier);
    }
  }

  private void makeNoMoreCheckpoints() {
    group.stop("a", "b", "c");
    group.checkpointBytes = 64 << 20;
    group.start("a", "b", "c");
    await().until(() -> Stream.of("a", "b", "c").allMatch(it -> group.status(it).admitted()));
    group.awaitLeader("a");
    group.awaitAllSavedOn("a", "b", "c");
  }

  private void destroyTableFiles() throws IOException {
    for (String node : HOLDERS) {
      destroyTableFiles(node);
    }
  }

  private void destroyTableFiles(String node) throws IOException {
    for (Path file : files(node, "", ".sst")) {
      Files.write(file, new byte[] {0});
    }
  }

  private void stopHolders() {
    group.awaitAllSavedOn("b");
    group.stop("a", "b");
  }

  private void assertNothingIsLost() {
    group.start("a", "b", "c");

    group.awaitAllSavedOn("c", "a", "b");
    for (String node : HOLDERS) {
      assertThat(ReplicaFolders.damaged(group.folder(node))).doesNotExist();
    }
  }

  private void flipABitIn(String folder, String name) throws IOException {
    for (String node : HOLDERS) {
      for (Path file : files(node, folder, name)) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
      }
    }
  }

  private List<Path> files(String node, String folder, String name) throws IOException {
    try (Stream<Path> all = Files.walk(group.folder(node).resolve(folder))) {
      List<Path> found = all.filter(it -> it.getFileName().toString().contains(name)).toList();
      assertThat(found).isNotEmpty();
      return found;
    }
  }
}
