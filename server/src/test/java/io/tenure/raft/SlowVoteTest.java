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
import org.junit.jupiter.api.Test;

class SlowVoteTest extends GroupTestBase {
  /** Four syncs of 400 ms, which is longer than the election time-out. */
  private static final Duration SAVING_A_VOTE = Duration.ofMillis(1600);

  @Test
  void everyVoteTakesLongerThanTheElectionTimeOut_aLeaderIsElected() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.tamper(this::holdUpVoter);

    group.stop("a");

    group.awaitLeader("b", "c");
    group.network.tamper(message -> message);
  }

  private Message holdUpVoter(Message message) {
    if (message instanceof RaftMessage raft
        && raft.getCall().getKind() == RaftMessage.Call.Kind.VOTE) {
      RequestVoteRequest request = parse(raft.getCall());
      Replicas voter = group.node(request.getPeerId().substring(0, 1));
      if (!request.getPreVote() && voter != null) {
        Map<Integer, Replica> replicas = Internals.field(voter, "replicas");
        Loop loop = Internals.field(replicas.get(group.id), "loop");
        loop.execute(SlowVoteTest::save);
      }
    }
    return message;
  }

  private static void save() {
    try {
      Thread.sleep(SAVING_A_VOTE);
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
