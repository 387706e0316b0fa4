package io.tenure.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Home needs minutes to apply its log, though no single entry takes long enough to be stuck. */
@Execution(ExecutionMode.CONCURRENT)
class ReplayingLeaderTest {
  private static final int LINES = 1000;
  private static final int MILLIS_PER_LINE = 200;

  private final CompletableFuture<Void> hurried = new CompletableFuture<>();
  private Group group;

  @BeforeEach
  void writeALongLog(@TempDir Path root) {
    group = new Group(root);
    group.checkpointBytes = 1L << 40;
    group.found();
    group.write("a", LINES);
    group.awaitAllSavedOn("b", "c");
    group.beforeApplying.put(
        "a", _ -> hurried.copy().completeOnTimeout(null, MILLIS_PER_LINE, MILLISECONDS).join());
  }

  @AfterEach
  void stop() {
    hurried.complete(null);
    group.close();
  }

  @Test
  void allRestartAndHomeIsSlowestToApply_anotherServes_andHandsBackWhenHomeIsDone() {
    group.stop("a", "b", "c");
    group.start("a", "b", "c");

    group.write(group.awaitLeader("b", "c"), 1);

    assertThat(group.notebook("a").lines.size()).isLessThan(LINES);
    hurried.complete(null);
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void leaderIsLostWhileHomeAppliesItsLog_theThirdServes() {
    group.stop("a");
    String leader = group.awaitLeader("b", "c");
    String third = leader.equals("b") ? "c" : "b";
    group.start("a");
    Group.await().until(() -> group.status("a").admitted() && group.status("a").appliedIndex() > 9);

    group.stop(leader);

    group.write(group.awaitLeader(third), 1);
    assertThat(group.notebook("a").lines.size()).isLessThan(LINES);
  }
}
