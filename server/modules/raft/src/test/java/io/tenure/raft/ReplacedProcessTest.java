package io.tenure.raft;

import static io.tenure.raft.Group.await;

import org.junit.jupiter.api.Test;

/** The process of c freezes, and another takes its id. */
class ReplacedProcessTest extends GroupTestBase {
  @Test
  void itWakesBesideAPeerThatHasRestartedSince_theTwoElectNobody() {
    group.write("a", 1);
    Runnable wake = group.freezeAndReplace("c");
    group.awaitAllSavedOn("c");
    await().until(() -> group.status("c").admitted());
    group.stop("b");
    group.start("b");
    await().until(() -> group.status("b").admitted());
    group.network.isolate("b");
    group.write("a", 3);

    group.network.isolate("a");
    group.network.rejoin("b");
    wake.run();

    await().until(() -> group.status("b").leader().isEmpty());
    group.assertNobodyLeads("b", "c");
    group.awaitWaitingFor("c", "Waiting to hear from a,");
    group.network.rejoin("a");
    group.awaitAllSavedOn("a", "b", "c");
  }
}
