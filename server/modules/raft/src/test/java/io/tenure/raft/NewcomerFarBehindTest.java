package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.RaftMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewcomerFarBehindTest extends GroupTestBase {
  @ParameterizedTest(name = "its link is lost: {0}")
  @ValueSource(booleans = {false, true})
  void newcomerIsFarBehind_itBecomesAVoter(boolean isLinkLost) {
    for (int i = 0; i < 15; i++) {
      group.write("a", 100);
    }
    // Only if the log has been cut does the newcomer need a checkpoint, which can be held up.
    group.writePastCheckpoints("a", 2);
    group.network.tamper(
        message ->
            message instanceof RaftMessage raft && raft.getCheckpoint().hasPiece()
                ? RaftMessage.getDefaultInstance()
                : message);
    group.remap("a", "b", "d");
    group.start("d");
    group.tell("a", "b", "c");
    await().until(() -> group.status("d").catchUp().filter(it -> it.total() > 0).isPresent());

    if (isLinkLost) {
      group.node("a").linkLost("d");
    }
    group.network.tamper(message -> message);

    group.awaitAllSavedOn("d");
    await().untilAsserted(() -> assertThat(group.status("a").voters()).contains("d"));
  }
}
