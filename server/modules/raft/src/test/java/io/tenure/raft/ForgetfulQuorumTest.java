package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Both a and b come back with old or empty disks, and c is behind. */
class ForgetfulQuorumTest extends GroupTestBase {
  @Test
  void twoStartWithoutTheirVolumes_nobodyLeadsUntilOneIsBack() throws IOException {
    leaveWritesOnlyOnAAndB();
    group.backUp("a");
    group.wipe("a");
    group.wipe("b");

    group.start("a", "b", "c");

    group.assertNobodyLeads("a", "b", "c");
    group.awaitWaitingFor("c", "disks of a and b");
    group.stop("a");
    group.rollBack("a");
    group.start("a");
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void oneIsHalfRefilledWhenTheOtherIsEmptied_aRestartDoesNotHideThat() throws IOException {
    leaveWritesOnlyOnAAndB();
    group.wipe("b");
    // No entries get through, so b is let in but stays below its floor.
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft && raft.getCall().getHasEntries()
                ? RaftMessage.getDefaultInstance()
                : message);
    group.start("a", "b", "c");
    group.awaitWaitingFor("b", "Catching up");
    group.stop("a", "b", "c");
    group.network.tamper(message -> message);
    giveBTheFirstEntries();
    group.wipe("a");

    group.start("a", "b", "c");

    group.assertNobodyLeads("a", "b", "c");
    group.awaitWaitingFor("c", "disks of a and b");
  }

  @Test
  void bothDisksAreGoneForGood_vouchingForOneLetsAllGoOn() throws IOException {
    group.write("a", 3);
    group.awaitAllSavedOn("c");
    group.stop("a", "b", "c");
    group.wipe("a");
    group.wipe("b");
    group.start("a", "b", "c");
    group.awaitWaitingFor("a", "disks of a and b");

    assertThat(group.vouch("a")).containsExactly(group.id);

    group.awaitAllSavedOn("a", "b");
  }

  @Test
  void twoRetiredReplicasComeBackWithTheirOldMap_theyElectNobody() {
    Placement oldMap = group.placement();
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.stop("a", "b", "c");
    // From here on the group lives on other stores, which these three cannot reach.
    group.coordinators = new CompletableFuture<>();

    group.start(oldMap, "a", "b", "c");

    group.assertNobodyLeads("a", "b", "c");
    group.awaitWaitingFor("c", "Waiting for the coordinators");
    group.remap("d", "e", "c");
    group.tell("c");
    group.awaitWaitingFor("c", "Waiting to hear from d and e,");
  }

  @Test
  void allRestartOnTheirOwnDisks_theyGoOnOnceTheMapIsConfirmed() {
    leaveWritesOnlyOnAAndB();
    group.coordinators = new CompletableFuture<>();
    group.start("a", "b", "c");
    group.awaitWaitingFor("a", "Waiting for the coordinators");

    group.coordinators.complete(null);

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void oneRestartsBesideRunningPeers_itNeedsNoCoordinator() throws IOException {
    group.write("a", 3);
    group.coordinators = new CompletableFuture<>();
    group.stop("b");
    group.wipe("b");

    group.start("b");

    group.awaitAllSavedOn("b");
  }

  /** The log of c is just the start of the one that b was being sent. */
  private void giveBTheFirstEntries() throws IOException {
    Path log = group.folder("b").resolve("log");
    Folders.delete(log);
    Folders.create(log);
    for (Path file : Folders.list(group.folder("c").resolve("log"))) {
      Files.copy(file, log.resolve(file.getFileName()));
    }
  }

  /** All three are stopped afterwards. */
  private void leaveWritesOnlyOnAAndB() {
    group.write("a", 1);
    group.awaitAllSavedOn("c");
    group.stop("c");
    group.write("a", 3);
    group.awaitAllSavedOn("b");
    group.stop("a", "b");
  }
}
