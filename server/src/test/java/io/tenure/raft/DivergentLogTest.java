package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.tenure.raft.jraft.RaftCalls;
import io.tenure.raft.log.LogMatching;
import io.tenure.wire.Address;
import io.tenure.wire.RaftMessage;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class DivergentLogTest extends GroupTestBase {
  /** So few and so short that no checkpoint is made, which would hide the search. */
  private static final int TAIL_ENTRIES = 150;

  @Test
  void oldLeaderReturnsWithALongUncommittedTail_itIsFoundInAFewRefusals() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.isolate("a");
    for (int i = 0; i < TAIL_ENTRIES; i++) {
      group.notebook("a").propose("lost");
    }
    // If c is elected, it soon hands over to b.
    String leader = group.awaitLeader("b");
    group.write(leader, Collections.nCopies(TAIL_ENTRIES, "kept"));
    group.awaitAllSavedOn("b", "c");
    // A new leader starts its search from the end of its log.
    group.stop(leader);
    group.start(leader);
    AtomicInteger refusals = new AtomicInteger();
    group.network.tamper(
        message -> {
          refusals.addAndGet(LogMatching.isMismatch(response(message)) ? 1 : 0);
          return message;
        });

    group.network.rejoin("a");

    group.awaitAllSavedOn("a");
    assertThat(refusals).hasValueBetween(1, 20);
  }

  @Test
  void appendBuildsOnAnEntryThatTheFollowerHasCompacted_itIsAccepted() {
    AtomicReference<RaftMessage> append = new AtomicReference<>();
    group.write("a", 1);
    group.network.tamper(
        message -> {
          if (message instanceof RaftMessage raft
              && raft.getCall().getBody().size() > 1000
              && raft.getCall().getBody().toStringUtf8().contains("c:1")) {
            append.compareAndSet(null, raft);
          }
          return message;
        });
    group.write("a", 1);
    group.writePastCheckpoints("a", 4);
    group.awaitAllSavedOn("c");
    // A follower that has lagged makes fewer checkpoints than its leader.
    await()
        .until(
            () -> {
              group.write("a", 20);
              group.awaitAllSavedOn("c");
              return group.status("c").checkpoints() >= 2;
            });
    CompletableFuture<Message> reply = new CompletableFuture<>();
    group.network.listen(Address.raft("echo"), (_, message) -> reply.complete(message));

    group
        .network
        .outbox(Address.raft("echo"))
        .send(Address.raft("c"), append.get().toBuilder().setFromReplica(1).build());

    await().until(reply::isDone);
    assertThat(response(reply.join()).getSuccess()).isTrue();
  }

  @Test
  void offeredCheckpointIsOlderThanWhatTheFollowerApplied_itIsAcknowledgedAndNotFetched()
      throws InvalidProtocolBufferException {
    AtomicReference<RaftMessage> envelope = new AtomicReference<>();
    group.network.tamper(
        message -> {
          if (request(message).getPeerId().startsWith("c")) {
            envelope.set((RaftMessage) message);
          }
          return message;
        });
    group.write("a", 4);
    group.awaitAllSavedOn("c");
    assertThat(group.status("c").checkpoints()).isZero();
    AppendEntriesRequest append = request(envelope.get());
    long term = append.getTerm();
    ByteString offer =
        InstallSnapshotRequest.newBuilder()
            .setGroupId(append.getGroupId())
            .setServerId(append.getServerId())
            .setPeerId(append.getPeerId())
            .setTerm(term)
            .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(2).setLastIncludedTerm(term))
            .setUri("")
            .build()
            .toByteString();
    RaftMessage.Builder message = envelope.get().toBuilder().setFromReplica(1);
    message
        .getCallBuilder()
        .clearHasEntries()
        .setKind(RaftMessage.Call.Kind.INSTALL_CHECKPOINT)
        .setBody(offer)
        .setChecksum(RaftCalls.checksum(offer));
    CompletableFuture<Message> reply = new CompletableFuture<>();
    group.network.listen(Address.raft("echo"), (_, answer) -> reply.complete(answer));

    group.network.outbox(Address.raft("echo")).send(Address.raft("c"), message.build());

    await().until(reply::isDone);
    ByteString body = ((RaftMessage) reply.join()).getReply().getBody();
    assertThat(InstallSnapshotResponse.parser().parsePartialFrom(body).getSuccess()).isTrue();
  }

  @Test
  void theOnlyVoterIsBehindTheNewLeader_itIsSentEntriesWithoutAProbe() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.cutOneWay("a", "c");
    group.write("a", 3);
    group.stop("a");
    AtomicInteger probes = new AtomicInteger();
    group.network.tamper(
        message -> {
          AppendEntriesRequest request = request(message);
          boolean isProbe = request.getEntriesCount() == 0 && request.hasData();
          probes.addAndGet(isProbe && request.getPeerId().startsWith("c") ? 1 : 0);
          return message;
        });

    group.write(group.awaitLeader("b"), 1);

    group.awaitAllSavedOn("c");
    assertThat(probes).hasValue(0);
  }

  @Test
  void probeIsDropped_theLeaderDoesNotWaitOutItsTimeLimit() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    AtomicInteger heartbeatsSinceDrop = new AtomicInteger(-1);
    AtomicInteger heartbeatsUntilNextProbe = new AtomicInteger(-1);
    group.network.tamper(
        message -> {
          if (message instanceof RaftMessage raft && raft.getReply().hasLogEnd()) {
            // The new leader would otherwise need no probe.
            return raft.toBuilder().setReply(raft.getReply().toBuilder().clearLogEnd()).build();
          }
          AppendEntriesRequest request = request(message);
          if (!request.getPeerId().startsWith("c") || request.getEntriesCount() > 0) {
            return message;
          }
          if (!request.hasData()) {
            heartbeatsSinceDrop.updateAndGet(count -> count < 0 ? count : count + 1);
          } else if (heartbeatsSinceDrop.compareAndSet(-1, 0)) {
            return RaftMessage.getDefaultInstance();
          } else {
            heartbeatsUntilNextProbe.compareAndSet(-1, heartbeatsSinceDrop.get());
          }
          return message;
        });

    // A new leader begins with a probe.
    group.node("a").stopLeading();

    await().until(() -> heartbeatsUntilNextProbe.get() >= 0);
    assertThat(heartbeatsUntilNextProbe).as("the time limit is 15 heartbeats").hasValueLessThan(10);
  }

  /** JRaft then forgets the offer, but goes on waiting for its answer, and never makes another. */
  @Test
  void appendIsRefusedWhileAnOfferIsOnItsWay_theFollowerStillCatchesUp() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    AtomicReference<RaftMessage> firstLostAppend = new AtomicReference<>();
    AtomicBoolean isCompacted = new AtomicBoolean();
    AtomicBoolean isOffered = new AtomicBoolean();
    group.network.tamper(
        message -> {
          RaftMessage raft = (RaftMessage) message;
          if (isOffered.get()) {
            return message;
          } else if (raft.getCall().getKind() == RaftMessage.Call.Kind.INSTALL_CHECKPOINT) {
            isOffered.set(true);
            refuseOnBehalfOfC(firstLostAppend.get());
          } else if (!request(message).getPeerId().startsWith("c")) {
            return message;
          } else if (raft.getCall().getHasEntries()) {
            firstLostAppend.compareAndSet(null, raft);
            return RaftMessage.getDefaultInstance();
          } else if (isCompacted.get()) {
            // A refused heartbeat makes the leader look for c's position, which it has compacted.
            refuseOnBehalfOfC(raft);
            return RaftMessage.getDefaultInstance();
          }
          return message;
        });

    group.writePastCheckpoints("a", 2);
    isCompacted.set(true);

    await().untilTrue(isOffered);
    group.awaitAllSavedOn("c");
  }

  private void refuseOnBehalfOfC(RaftMessage append) {
    AppendEntriesResponse refusal =
        AppendEntriesResponse.newBuilder()
            .setTerm(request(append).getTerm())
            .setSuccess(false)
            .setLastLogIndex(1)
            .build();
    RaftMessage.Builder reply = RaftMessage.newBuilder().setGroup(append.getGroup());
    reply.getReplyBuilder().setId(append.getCall().getId()).setBody(refusal.toByteString());
    group.network.outbox(Address.raft("c")).send(Address.raft("a"), reply.build());
  }

  private static AppendEntriesRequest request(Message message) {
    RaftMessage.Call call = ((RaftMessage) message).getCall();
    try {
      return call.getKind() == RaftMessage.Call.Kind.APPEND
          ? AppendEntriesRequest.parseFrom(call.getBody())
          : AppendEntriesRequest.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  private static AppendEntriesResponse response(Message message) {
    try {
      return AppendEntriesResponse.parser()
          .parsePartialFrom(((RaftMessage) message).getReply().getBody());
    } catch (InvalidProtocolBufferException _) {
      return AppendEntriesResponse.getDefaultInstance();
    }
  }
}
