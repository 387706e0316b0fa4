package io.tenure.raft;

import static io.tenure.raft.Group.await;

import io.tenure.kv.Folders;
import io.tenure.wire.RaftMessage;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A new group stops when its first leader has written an entry that no peer has received. */
@Execution(ExecutionMode.CONCURRENT)
class FoundersTest {
  private Group group;

  @BeforeEach
  void stopWithOneEntry(@TempDir Path root) {
    group = new Group(root);
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft && raft.getCall().getHasEntries()
                ? RaftMessage.getDefaultInstance()
                : message);
    group.start("a", "b", "c");
    await().ignoreExceptions().until(() -> hasEntry("a") || hasEntry("b") || hasEntry("c"));
    group.stop("a", "b", "c");
    group.network.tamper(message -> message);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void allRestartOnTheirOwnDisks_theyNeedNoOperator() {
    group.start("a", "b", "c");

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void twoLoseTheirLogsOnceTheGroupHasData_theyCountAsEmptied() throws Exception {
    group.start("a", "b", "c");
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("b", "c");
    await().until(() -> !isMarkedAsFounder("a") && !isMarkedAsFounder("b"));
    group.stop("a", "b", "c");
    Folders.delete(group.folder("a").resolve("log"));
    Folders.delete(group.folder("b").resolve("log"));

    group.start("a", "b", "c");

    group.awaitWaitingFor("c", "disks of a and b");
  }

  private boolean isMarkedAsFounder(String node) {
    return group.folder(node).resolve("meta").resolve("founding").toFile().exists();
  }

  private boolean hasEntry(String node) throws Exception {
    return Folders.list(group.folder(node).resolve("log")).getFirst().toFile().length() > 0;
  }
}
