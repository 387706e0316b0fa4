package io.tenure.raft;

import static io.tenure.raft.Group.await;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a and b have five writes, and the last three are damaged in both their logs. */
class DamagedTailsTest extends GroupTestBase {
  private static final List<String> HOLDERS = List.of("a", "b");
  private static final int LOST = 3;

  @Test
  void theGroupWaits_andAtAnOperatorsWordGoesOnWithTheRest_throughRestartsToo() throws IOException {
    damageBothLogs();
    group.start("a", "b", "c");
    HOLDERS.forEach(node -> group.awaitWaitingFor(node, "were committed"));

    HOLDERS.forEach(node -> group.vouch(node));

    group.awaitAllSavedOn("a", "b", "c");
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("b", "c");
    group.stop("a", "b", "c");
    group.start("a", "b", "c");
    group.awaitAllSavedOn("a", "b", "c");
  }

  private void damageBothLogs() throws IOException {
    group.stop("c");
    group.write("a", 5);
    group.awaitAllSavedOn("b");
    for (String node : HOLDERS) {
      var marks = new CommitMarkFile(group.folder(node), Runnable::run, 0);
      await().until(() -> marks.load().index() > group.saved.size());
    }
    group.stop("a", "b");
    for (String node : HOLDERS) {
      Path log = Folders.list(group.folder(node).resolve("log")).getLast();
      byte[] bytes = Files.readAllBytes(log);
      bytes[bytes.length - LOST * 1000 + 500] ^= 1;
      Files.write(log, bytes);
    }
    group.saved.subList(group.saved.size() - LOST, group.saved.size()).clear();
  }
}
