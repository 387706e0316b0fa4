package io.tenure.raft;

import com.google.protobuf.Message;
import io.tenure.wire.RaftMessage;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowVoteTest extends GroupTestBase {
  /** The election time-out is a second. A candidate used to wait for eight at most. */
  @ParameterizedTest
  @ValueSource(ints = {1600, 9000})
  void everyVoteTakesLongerThanTheElectionTimeOut_aLeaderIsElected(int savingMillis) {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.tamperByRoute(
        (route, message) -> holdUpVoter(route.to(), message, Duration.ofMillis(savingMillis)));

    group.stop("a");

    group.awaitLeader("b", "c");
    group.network.tamper(message -> message);
  }

  private Message holdUpVoter(String node, Message message, Duration saving) {
    if (message instanceof RaftMessage raft
        && raft.getCall().getKind() == RaftMessage.Call.Kind.VOTE) {
      Replicas voter = group.node(node);
      if (voter != null) {
        Map<Integer, Replica> replicas = Internals.field(voter, "replicas");
        ReplicaLoop loop = Internals.field(replicas.get(group.id), "loop");
        loop.executeAside(() -> save(saving));
      }
    }
    return message;
  }

  private static void save(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
