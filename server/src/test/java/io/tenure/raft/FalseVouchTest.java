package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.store.kv.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    group.node("b").vouch();

    group.awaitWaitingFor("b", STOPPED);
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
    group.node("b").vouch();
    group.saved.retainAll(List.of(group.saved.getFirst()));
    group.write(group.awaitLeader("b"), 6);
  }
}
