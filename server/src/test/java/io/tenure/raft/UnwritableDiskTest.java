package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnwritableDiskTest {
  @Test
  void idleVoterAnswersButItsDiskTakesNoWrites_itLosesItsVoteUntilThatEnds(@TempDir Path root)
      throws IOException {
    try (Group group = new Group(root)) {
      group.shrinkAfter = Duration.ofSeconds(3);
      group.found();
      Path obstacle = root.resolve("c/write-check");
      Files.createDirectories(obstacle.resolve("not-empty"));

      // As when a replica of another group has failed.
      group.insides("c").orElseThrow().engine().context.shared().writeCheck().doubt();

      await()
          .untilAsserted(() -> assertThat(group.status("a").voters()).isEqualTo(List.of("a", "b")));
      Files.delete(obstacle.resolve("not-empty"));
      await().untilAsserted(() -> assertThat(group.status("a").voters()).hasSize(3));
    }
  }
}
