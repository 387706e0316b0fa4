package io.tenure.raft;

import static io.tenure.raft.Group.await;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The leader a is gone, b has an old disk, and c is behind. The learner d has the last writes, and
 * does not know that they were committed.
 */
class LearnerBesideAnOldDiskTest extends GroupTestBase {
  @ParameterizedTest
  @ValueSource(ints = {3, 1500})
  void anOperatorVouchesForTheOldDisk_nothingIsLost(int lines) throws IOException {
    group.checkpointBytes = 64 << 20;
    group.setLearners("d");
    group.stop("a", "b", "c");
    group.start("a", "b", "c", "d");
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("b", "c", "d");
    group.stop("b");
    group.backUp("b");
    group.start("b");
    await().until(() -> group.status("b").admitted());
    group.network.isolate("c");
    group.write("a", lines);
    group.awaitAllSavedOn("d");
    group.stop("a", "b", "d");
    group.rollBack("b");
    Folders.delete(group.folder("d").resolve("meta").resolve("committed"));
    Folders.delete(group.folder("d").resolve("table"));
    group.network.rejoin("c");
    group.start("b", "d");
    group.awaitWaitingFor("b", "from a,");

    await().until(() -> !group.node("b").vouch(Set.of("a")).isEmpty());

    group.awaitAllSavedOn("b", "c");
  }
}
