package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OldDiskTest extends GroupTestBase {
  /** Without the gate, two replicas elect a leader in little over a second. */
  private static final Duration LONG_ENOUGH_TO_ELECT = Duration.ofSeconds(3);

  @Test
  void followerIsWiped_itCatchesUpAndCounts() throws IOException {
    group.writePastCheckpoints("a", 3);
    group.stop("b");
    group.wipe("b");

    group.start("b");

    group.awaitAllSavedOn("b");
    group.stop("c");
    group.write("a", 3);
  }

  @Test
  void rolledBackWhileTheOtherHolderIsCutOff_itWaits_andNothingIsLost() throws IOException {
    leaveAWriteOnlyOnA();

    group.awaitWaitingFor("b", "Waiting to hear from a,");
    assertNobodyLeads("b", "c");
    group.network.rejoin("a");

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void theOtherHolderAnswersAndIsCutOffAgain_theFloorBarsEveryOlderLog() throws IOException {
    leaveAWriteOnlyOnA();
    group.stop("a");
    // Now a cannot hear c, so it is never let in: it answers b's probe but sends no entries.
    group.network.cutOneWay("c", "a");
    group.start("a");
    group.awaitWaitingFor("b", "Catching up");
    group.network.isolate("a");

    assertNobodyLeads("b", "c");
    group.awaitWaitingFor("b", "only a can supply");
  }

  @Test
  void peerIsGoneForGood_vouchingEndsTheWait_forThatStartOnly() {
    group.write("a", 3);
    group.awaitAllSavedOn("b", "c");
    group.stop("a", "b");
    group.start("b");
    group.awaitWaitingFor("b", "from a,");
    assertThat(group.status("b").waitingFor()).contains("./tenure vouch");

    assertThat(group.vouch("c")).isEmpty();
    assertThat(group.vouch("b")).containsExactly(group.id);

    group.write(group.awaitLeader("b", "c"), 1);
    group.stop("b");
    group.start("b");
    group.awaitWaitingFor("b", "from a,");
  }

  @Test
  void everyDiskIsWiped_theGroupSaysSo_andDoesNotStartAfresh() throws IOException {
    group.write("a", 1);
    group.stop("a", "b", "c");
    group.wipe("a");
    group.wipe("b");
    group.wipe("c");

    group.start("a", "b", "c");

    group.awaitWaitingFor("a", "every replica's disk is empty");
    assertNobodyLeads("a", "b", "c");
  }

  /** Only a and b get the write. Then b forgets it, a is cut off, and c comes back. */
  @Test
  void folderWasCopiedFileByFileAcrossAnElection_theReplicaCatchesUp() throws IOException {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.stop("c");
    group.backUp("c");
    group.start("c");
    await().until(() -> group.status("c").admitted());
    group.stop("a");
    group.write(group.awaitLeader("b", "c"), 3);
    group.start("a");
    await().until(() -> group.status("a").admitted());
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("c");
    group.flushTable("c");
    group.stop("c");
    Path table = group.folder("c").resolve("table");
    Path lateCopy = group.folder("c").getParent().resolveSibling("late-table");
    Files.move(table, lateCopy);
    group.rollBack("c");
    Folders.delete(table);
    Files.move(lateCopy, table);

    group.start("c");

    group.write("a", 1);
    group.awaitAllSavedOn("c");
  }

  private void leaveAWriteOnlyOnA() throws IOException {
    group.write("a", 2);
    group.awaitAllSavedOn("b", "c");
    group.stop("b");
    group.backUp("b");
    group.start("b");
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.isolate("c");
    group.write("a", 1);
    group.network.isolate("a");
    group.stop("b");
    group.rollBack("b");
    group.start("b");
    group.network.rejoin("c");
  }

  private void assertNobodyLeads(String... nodes) {
    await()
        .during(LONG_ENOUGH_TO_ELECT)
        .failFast(() -> assertThat(nodes).noneMatch(group::leads))
        .until(() -> true);
  }
}
