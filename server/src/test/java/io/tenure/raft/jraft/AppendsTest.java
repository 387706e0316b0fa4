package io.tenure.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.loop.ManualLoop;
import io.tenure.raft.log.Slack;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Messages to the peer may be 20 ms apart, and one has just gone. */
class AppendsTest {
  private static final Message SAVED =
      AppendEntriesResponse.newBuilder().setTerm(1).setSuccess(true).build();

  private final ManualLoop loop = new ManualLoop();
  private final Slack slack = new Slack();
  private final List<Message> sent = new ArrayList<>();
  private final List<InvokeCallback> open = new ArrayList<>();
  private final List<Message> answered = new ArrayList<>();
  private final Appends appends =
      new Appends(
          "far",
          (_, request, done, _) -> {
            sent.add(request);
            open.add(done);
          },
          slack,
          loop);

  @BeforeEach
  void giveSlack() {
    slack.answeredHeartbeat("near", 30_000_000);
    slack.answeredHeartbeat("far", 70_000_000);
    slack.saved("near", 10);
  }

  @Test
  void consecutiveAppends_goAsOne_whoseAnswerStandsForEach() {
    Message second = append(1, 5, "bb", "c").toBuilder().setCommittedIndex(3).build();
    send(append(1, 4, "a"), second);
    loop.runFor(19);
    assertThat(sent).isEmpty();

    loop.runFor(1);
    assertThat(sent)
        .containsExactly(append(1, 4, "a", "bb", "c").toBuilder().setCommittedIndex(3).build());

    open.getFirst().complete(SAVED, null);
    assertThat(answered).containsExactly(append(1, 4, "a"), second);
  }

  @Test
  void appendsHaveAGapOrAnotherTerm_theyAreNotJoined() {
    Message[] requests = {append(1, 4, "a"), append(1, 6, "b"), append(2, 7, "c")};
    send(requests);
    loop.runFor(20);

    assertThat(sent).containsExactly(requests);
  }

  @Test
  void heartbeatOvertakes_butAProbeDoesNot() {
    Message probe = append(1, 4);
    Message heartbeat = append(1, 4).toBuilder().clearData().build();
    send(append(1, 4, "a"), heartbeat, probe);

    assertThat(sent).containsExactly(heartbeat, append(1, 4, "a"), probe);
  }

  @Test
  void appendComesAfterALull_orIsLarge_itGoesAtOnce() {
    loop.runFor(20);
    send(append(1, 4, "a"), append(1, 5, "x".repeat(1 << 20)));

    assertThat(sent).hasSize(2);
  }

  @Test
  void peerOvertakesTheNearerOne_nothingWaitsAnyMore() {
    send(append(1, 10, "a"));
    loop.runFor(20);
    open.getFirst().complete(SAVED, null);

    send(append(1, 11, "b"));

    assertThat(sent).hasSize(2);
  }

  private void send(Message... requests) {
    for (Message request : requests) {
      appends.send(request, (_, _) -> answered.add(request), 1000);
    }
  }

  private static AppendEntriesRequest append(long term, long afterIndex, String... entries) {
    AppendEntriesRequest.Builder request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("group")
            .setServerId("leader")
            .setPeerId("far")
            .setTerm(term)
            .setPrevLogTerm(1)
            .setPrevLogIndex(afterIndex)
            .setCommittedIndex(0)
            .setData(ByteString.copyFromUtf8(String.join("", entries)));
    for (String entry : entries) {
      request.addEntries(
          EntryMeta.newBuilder()
              .setTerm(term)
              .setType(EntryType.ENTRY_TYPE_DATA)
              .setDataLen(entry.length()));
    }
    return request.build();
  }
}
