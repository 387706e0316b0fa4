package io.tenure.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.tenure.loop.Loop;
import io.tenure.raft.jraft.Internals;
import io.tenure.wire.RaftMessage;
import java.io.UncheckedIOException;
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
    group.network.tamper(message -> holdUpVoter(message, Duration.ofMillis(savingMillis)));

    group.stop("a");

    group.awaitLeader("b", "c");
    group.network.tamper(message -> message);
  }

  private Message holdUpVoter(Message message, Duration saving) {
    if (message instanceof RaftMessage raft
        && raft.getCall().getKind() == RaftMessage.Call.Kind.VOTE) {
      RequestVoteRequest request = parse(raft.getCall());
      Replicas voter = group.node(request.getPeerId().substring(0, 1));
      if (!request.getPreVote() && voter != null) {
        Map<Integer, Replica> replicas = Internals.field(voter, "replicas");
        Loop loop = Internals.field(replicas.get(group.id), "loop");
        loop.execute(() -> save(saving));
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

  private static RequestVoteRequest parse(RaftMessage.Call call) {
    try {
      return RequestVoteRequest.parseFrom(call.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
