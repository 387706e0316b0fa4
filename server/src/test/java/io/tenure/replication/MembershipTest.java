package io.tenure.replication;

import static io.tenure.replication.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest extends GroupTestBase {
  @Test
  void deadMemberIsReplaced_theNewcomerCatchesUpAndCounts() {
    group.writePastCheckpoints("a", 3);
    group.stop("c");

    group.remap("a", "b", "d");
    group.start("d");
    group.tell("a", "b");

    awaitVoters("a", "a", "b", "d");
    group.stop("b");
    group.write("a", 3);
    group.awaitAllSavedOn("d");
  }

  @Test
  void leaderIsReplaced_itHandsOverFirst_andTheNewHomeEndsUpLeading() {
    group.write("a", 3);

    group.remap("d", "b", "c");
    group.start("d");
    group.tell("a", "b", "c");

    awaitVoters("d", "d", "b", "c");
    group.node("a").remove(group.id);
    group.write("d", 1);
    assertThat(group.node("a").status()).isEmpty();
    await().until(() -> !Files.exists(group.folder("a")));
  }

  @Test
  void leaderHasAnOldMap_itDoesNotUndoTheMove() {
    group.remap("a", "b", "d");
    group.start("d");
    group.tell("a", "b");
    awaitVoters("a", "a", "b", "d");
    group.stop("a");

    // Both a and c, which still runs, now believe the first map.
    group.start(new Placement(group.id, List.of("a", "b", "c"), true, 1), "a");

    awaitVoters("a", "a", "b", "d");
    await()
        .during(Duration.ofSeconds(2))
        .failFast(() -> group.status("a").voters().contains("c"))
        .until(() -> true);
  }

  private void awaitVoters(String leader, String... voters) {
    await().untilAsserted(() -> assertThat(group.status(leader).voters()).containsExactly(voters));
  }
}
