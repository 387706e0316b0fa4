package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Address;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call.Kind;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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

  @Test
  void newcomerAnswersButNeverCatchesUp_theMoveCanBeCalledOffAndAnotherMade() {
    // JRaft takes a newcomer that is within a thousand entries to have caught up.
    while (group.status("a").appliedIndex() < 1100) {
      group.write("a", 100);
    }
    var refused = new AtomicInteger();
    group.remap("a", "b", "d");
    group.start("d");
    group.network.listen(
        Address.raft("d"),
        (from, message) -> {
          if (((RaftMessage) message).getCall().getKind() == Kind.INSTALL_CHECKPOINT) {
            refused.incrementAndGet();
          } else {
            group.node("d").receive(from, message);
          }
        });
    group.tell("a", "b", "c");
    await().until(() -> refused.get() > 0);

    group.remap("a", "b", "c");
    group.tell("a", "b", "c", "d");

    await().until(() -> group.status("a").revision() == 3);
    awaitVoters("a", "a", "b", "c");
    group.remap("a", "b", "e");
    group.start("e");
    group.tell("a", "b", "c");
    awaitVoters("a", "a", "b", "e");
  }

  private void awaitVoters(String leader, String... voters) {
    await().untilAsserted(() -> assertThat(group.status(leader).voters()).containsExactly(voters));
  }
}
