package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnwritableDiskTest {
  @ParameterizedTest
  @CsvSource({"c, a, b", "a, b, c"})
  void idleFollowerOrLeaderAnswersButItsDiskTakesNoWrites_itLosesItsVoteUntilThatEnds(
      String full, String leader, String other, @TempDir Path root) throws IOException {
    try (Group group = new Group(root)) {
      group.shrinkAfter = Duration.ofSeconds(3);
      group.found();
      Path obstacle = root.resolve(full).resolve("write-check/not-empty");

      // The check's own file may be there for a moment.
      await().ignoreExceptions().until(() -> Files.exists(Files.createDirectories(obstacle)));

      await()
          .untilAsserted(
              () -> assertThat(group.status(leader).voters()).containsExactly(leader, other));
      group.awaitWaitingFor(full, "disk is full");
      Files.delete(obstacle);
      await().untilAsserted(() -> assertThat(group.status("a").voters()).hasSize(3));
    }
  }
}
