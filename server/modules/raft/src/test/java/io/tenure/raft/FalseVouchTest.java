package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import io.tenure.raft.log.LogSurvey;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Terms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Only a and b have some writes. Then b is emptied, and an operator vouches for it all the same.
 */
class FalseVouchTest extends GroupTestBase {
  private static final String STOPPED = "It has stopped, because its group has lost writes";

  @Test
  void theHolderWasCutOff_itStopsAndKeepsItsFiles_untilAnOperatorTakesThem() throws IOException {
    writeWithoutC();
    group.network.isolate("a");
    goOnWithoutA();

    group.network.rejoin("a");

    group.awaitWaitingFor("a", STOPPED);
    assertThat(group.notebook("a").lines).hasSize(4);
    group.stop("a");
    group.start("a");
    group.awaitWaitingFor("a", STOPPED);
    group.stop("a");
    group.wipe("a");
    group.start("a");
    group.awaitAllSavedOn("a");
  }

  @Test
  void theHolderWasDown_itsTableShowsWhatWasCommitted() throws IOException {
    writeWithoutC();
    group.flushTable("a");
    group.stop("a");
    goOnWithoutA();

    group.start("a");

    group.awaitWaitingFor("a", STOPPED);
  }

  @Test
  void theHolderWasDown_andOnlyItsLogHasTheWrites_itStillKnowsThemToBeCommitted()
      throws IOException {
    writeWithoutC();
    long lastIndex = await().until(this::appliedOnA, index -> index > group.saved.size());
    var marks = new CommitMarkFile(group.folder("a"), Runnable::run, 0);
    await().until(() -> marks.load().index() >= lastIndex);
    group.stop("a");
    goOnWithoutA();

    group.start("a");

    group.awaitWaitingFor("a", STOPPED);
  }

  @Test
  void theStoppedReplicaIsRetired_itsFilesAreKept() throws IOException {
    writeWithoutC();
    group.network.isolate("a");
    goOnWithoutA();
    group.network.rejoin("a");
    group.awaitWaitingFor("a", STOPPED);
    Path kept = group.folder("a").resolveSibling("diverged-" + group.id);

    group.retire("a");

    await().untilAsserted(() -> assertThat(kept.resolve("log")).isNotEmptyDirectory());
  }

  @Test
  void theTableOfTheOneVouchedForIsAheadOfEveryLog_itStops() throws IOException {
    writeWithoutC();
    group.flushTable("b");
    group.stop("a", "b");
    Folders.delete(group.folder("b").resolve("log"));
    group.network.rejoin("c");
    group.start("b");
    group.awaitWaitingFor("b", "from a,");

    group.vouch("b");

    group.awaitWaitingFor("b", STOPPED);
  }

  @Test
  void theHolderDoesNotKnowThatItsLastWritesWereCommitted_itKeepsACopyOfThem() throws IOException {
    writeWithoutC();
    List<String> lost = List.copyOf(group.saved);
    group.stop("a");
    Folders.delete(group.folder("a").resolve("meta").resolve("committed"));
    Folders.delete(group.folder("a").resolve("table"));
    goOnWithoutA();

    group.start("a");

    group.awaitAllSavedOn("a");
    assertCopyHas(lost);
  }

  @Test
  void theHolderIsSentACheckpoint_itKeepsACopyOfItsOwnWithItsLog() throws IOException {
    group.writePastCheckpoints("a", 2);
    writeWithoutC();
    List<String> lost = List.copyOf(group.saved);
    group.stop("a");
    goOnWithoutA();
    group.writePastCheckpoints("b", 6);

    group.start("a");

    group.awaitAllSavedOn("a");
    assertCopyHas(lost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothSidesWereVouchedFor_theLoserKeepsACopy(boolean isSentACheckpoint) throws IOException {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.stop("a", "b");
    group.start("a");
    group.awaitWaitingFor("a", "from b,");
    group.vouch("a");
    group.write(group.awaitLeader("a"), 3);
    List<String> lost = List.copyOf(group.saved);
    group.stop("a", "c");
    Folders.delete(group.folder("a").resolve("meta").resolve("committed"));
    Folders.delete(group.folder("a").resolve("table"));
    group.wipe("c");
    group.start("b", "c");
    for (String node : List.of("b", "c")) {
      group.awaitWaitingFor(node, "from a,");
      group.vouch(node);
    }
    group.saved.subList(1, group.saved.size()).clear();
    group.write(group.awaitLeader("b"), 6);
    if (isSentACheckpoint) {
      group.writePastCheckpoints("b", 6);
    }
    // Its log may be the higher one, so it could otherwise win.
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft
                    && raft.getCall().getKind() == RaftMessage.Call.Kind.PRE_VOTE
                    && raft.getCall().getPrevious().getIndex() < group.saved.size()
                ? raft.toBuilder().clearCall().build()
                : message);

    group.start("a");

    group.awaitAllSavedOn("a");
    group.network.tamper(message -> message);
    assertCopyHas(lost);
  }

  @Test
  void theHolderIsRetiredBeforeItMeetsTheNewLeader_itsFilesAreKept() throws IOException {
    writeWithoutC();
    group.network.isolate("a");
    goOnWithoutA();

    assertThat(logsKeptByRetiring("a")).singleElement().satisfies(this::assertHasEntries);
  }

  @Test
  void theWordOnlyLowersAFloor_aHolderThatIsRetiredStillKeepsItsFiles() throws IOException {
    writeWithoutC();
    group.stop("b");
    group.wipe("b");
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft && raft.hasCall()
                ? raft.toBuilder().clearCall().build()
                : message);
    group.network.rejoin("c");
    group.start("b");
    group.awaitWaitingFor("b", "Catching up");
    group.network.isolate("a");
    group.awaitWaitingFor("b", "only a can supply");
    group.network.tamper(message -> message);
    group.vouch("b");
    group.saved.subList(1, group.saved.size()).clear();
    group.write(group.awaitLeader("b"), 1);

    assertThat(logsKeptByRetiring("a")).singleElement().satisfies(this::assertHasEntries);
  }

  @Test
  void aReplicaThatHasFollowedTheNewLeaderIsRetired_itsFilesAreDeleted() throws IOException {
    writeWithoutC();
    group.network.isolate("a");
    goOnWithoutA();
    group.awaitAllSavedOn("c");

    assertThat(logsKeptByRetiring("c")).isEmpty();
  }

  /** Expected to fail: see journal/bugs/replicas-differ-after-a-false-vouch.md. */
  @Test
  void theLoserOfTwoVouchesHasTheHigherTerm_andIsRetired_itsFilesAreKept_expectedToFail()
      throws IOException {
    writeWithoutC();
    group.network.isolate("a");
    goOnWithoutA();
    long winnersTerm = group.status("b").term() - Terms.SKIPPED_BY_VOUCH / 10;
    Path disk = group.folder("b").getParent();
    group.stop("b");

    new ReplicaFolders(disk).retire(new ReplicaFolders.Key(group.id, 0), winnersTerm);

    assertThat(Folders.list(disk)).noneMatch(it -> Files.exists(it.resolve("log")));
  }

  private List<Path> logsKeptByRetiring(String node) throws IOException {
    Path disk = group.folder(node).getParent();
    await().until(() -> group.status("b").roundedTerm() > 0);
    group.retire(node);
    group.stop(node);
    return Folders.list(disk).stream().map(it -> it.resolve("log")).filter(Files::exists).toList();
  }

  private void assertHasEntries(Path log) throws IOException {
    assertThat(LogSurvey.of(log).lastTerm().orElse(0)).isPositive();
  }

  /** Starts the group again from the copy alone. */
  private void assertCopyHas(List<String> lines) throws IOException {
    group.stop("a", "b", "c");
    List<Path> copies =
        Folders.list(group.folder("a").getParent()).stream()
            .filter(it -> it.getFileName().toString().startsWith("before-vouch-" + group.id))
            .toList();
    assertThat(copies).hasSize(1);
    Folders.delete(group.folder("a"));
    Folders.rename(copies.getFirst(), group.folder("a"));
    group.wipe("b");
    group.wipe("c");
    group.start("a", "b", "c");
    group.awaitWaitingFor("b", "disks of b and c");
    group.vouch("b");
    group.saved.clear();
    group.saved.addAll(lines);
    group.awaitAllSavedOn("a", "b", "c");
  }

  private long appliedOnA() {
    return group.status("a").appliedIndex();
  }

  private void writeWithoutC() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.isolate("c");
    group.write("a", 3);
    group.awaitAllSavedOn("b");
  }

  private void goOnWithoutA() throws IOException {
    group.stop("b");
    group.wipe("b");
    group.network.rejoin("c");
    group.start("b");
    group.awaitWaitingFor("b", "from a,");
    group.vouch("b");
    group.saved.subList(group.saved.size() - 3, group.saved.size()).clear();
    group.write(group.awaitLeader("b"), 6);
  }
}
