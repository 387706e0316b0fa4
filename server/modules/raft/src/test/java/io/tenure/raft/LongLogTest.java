package io.tenure.raft;

import static io.tenure.raft.Group.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
          group.saved.add("line " + group.saved.size());
        }
        proposeUntilApplied(group.notebook("a"), group.saved);
        group.awaitAllSavedOn("a");
      }
      group.stop("a", "b");
      group.wipe("b");

      group.start("a", "b", "c");

      await().atMost(Duration.ofSeconds(90)).until(() -> group.leads("a"));
      group.awaitAllSavedOn("a", "b", "c");
    }
  }

  /**
   * A sync of two seconds makes home give up the lead for a while. What it has not applied when it
   * leads again was dropped, so no line is proposed in a way that could save it twice.
   */
  static void proposeUntilApplied(Notebook home, List<String> lines) {
    while (home.lines.size() < lines.size()) {
      long term = home.ledTerm;
      lines.stream()
          .skip(home.lines.size())
          .forEach(line -> home.proposeInTerm(term, line + PADDING));
      await().until(() -> home.lines.size() >= lines.size() || home.ledTerm != term);
    }
  }
}
