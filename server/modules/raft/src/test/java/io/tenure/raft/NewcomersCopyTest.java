package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The voters are a, b and c. The newcomer d has caught up, and c is so far behind that it needs a
 * checkpoint. Then a and b lose their disks, before any log names d.
 */
class NewcomersCopyTest extends GroupTestBase {
  @BeforeEach
  void leaveTheOnlyCopyOnTheNewcomer() throws IOException {
    group.setLearners("d");
    group.tell("a", "b", "c");
    group.start("d");
    group.write("a", 1);
    group.awaitAllSavedOn("c", "d");
    await().until(() -> group.status("d").admitted());
    group.network.isolate("c");
    group.writePastCheckpoints("a", 3);
    group.awaitAllSavedOn("d");
    group.stop("a", "b");
    group.wipe("a");
    group.wipe("b");
    group.network.rejoin("c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b d", "d b c", "a d c"})
  void bothStartEmpty_vouchingLosesNothing(String members) {
    group.remap(members.split(" "));
    group.tell("c", "d");
    group.start("a", "b");

    for (String node : List.of("a", "b")) {
      vouchOnceAllHaveAnswered(node);
    }

    assertThatTheMoveEndsWithEveryWrite();
  }

  @Test
  void oneIsGoneForGood_vouchingLosesNothing() {
    group.remap("d", "b", "c");
    group.tell("c", "d");
    group.start("b");
    group.awaitWaitingFor("b", "Waiting to hear from a,");

    group.vouch("b");

    assertThatTheMoveEndsWithEveryWrite();
  }

  private void vouchOnceAllHaveAnswered(String node) {
    await()
        .untilAsserted(
            () ->
                assertThat(group.status(node).waitingFor())
                    .doesNotContain("Opening its files", "Waiting to hear"));
    group.vouch(node);
  }

  private void assertThatTheMoveEndsWithEveryWrite() {
    String[] members = group.placement().members().toArray(String[]::new);
    await().until(() -> Set.of(members).equals(Set.copyOf(group.status(members[0]).voters())));
    group.write(members[0], 1);
    group.awaitAllSavedOn(members);
  }
}
