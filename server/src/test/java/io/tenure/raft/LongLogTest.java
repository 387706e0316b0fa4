package io.tenure.raft;

import static io.tenure.raft.Group.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongLogTest {
  /** Together they are more than the 96 MiB that a follower keeps in memory. */
  private static final int BATCHES = 104;

  private static final int LINES_PER_BATCH = 2;
  private static final String PADDING = " ".repeat(512 << 10);

  @Test
  void restartedLeadersLogExceedsItsFollowersMemory_itCommitsAllOfIt(@TempDir Path root)
      throws IOException {
    try (Group group = new Group(root)) {
      group.checkpointBytes = 1L << 40;
      group.found();
      group.stop("c");
      for (int batch = 0; batch < BATCHES; batch++) {
        for (int i = 0; i < LINES_PER_BATCH; i++) {
          String line = "line " + group.saved.size();
          group.notebook("a").propose(line + PADDING);
          group.saved.add(line);
        }
        group.awaitAllSavedOn("a");
      }
      group.stop("a", "b");
      group.wipe("b");

      group.start("a", "b", "c");

      await().atMost(Duration.ofSeconds(90)).until(() -> group.leads("a"));
      group.awaitAllSavedOn("a", "b", "c");
    }
  }
}
