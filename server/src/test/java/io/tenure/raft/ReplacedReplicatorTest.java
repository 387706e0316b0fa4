package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.jraft.Internals;
import io.tenure.raft.jraft.RaftNode;
import io.tenure.wire.RaftMessage;
import java.lang.reflect.Method;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacedReplicatorTest extends GroupTestBase {
  @ParameterizedTest(name = "replaced: {0}")
  @ValueSource(booleans = {false, true})
  void newcomerIsFarBehind_itBecomesAVoter(boolean isReplaced) throws ReflectiveOperationException {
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

    if (isReplaced) {
      // What RaftCalls.replaceStalledReplicators does after four quiet seconds.
      Map<Integer, Replica> replicas = Internals.field(group.node("a"), "replicas");
      Engine engine = Internals.field(replicas.get(group.id), "engine");
      Method replace = RaftNode.class.getDeclaredMethod("replaceReplicator", String.class);
      replace.setAccessible(true);
      // After a pause of a second JRaft gives the newcomer up, and has no replicator until it
      // retries.
      await().until(() -> (boolean) replace.invoke(engine.raft, "d:2"));
    }
    group.network.tamper(message -> message);

    group.awaitAllSavedOn("d");
    await().untilAsserted(() -> assertThat(group.status("a").voters()).contains("d"));
  }
}
