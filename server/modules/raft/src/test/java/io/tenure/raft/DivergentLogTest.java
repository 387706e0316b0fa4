package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.raft.core.Calls;
import io.tenure.raft.core.Position;
import io.tenure.raft.core.Raft;
import io.tenure.raft.core.Voters;
import io.tenure.wire.Address;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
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
          Reply reply = ((RaftMessage) message).getReply();
          boolean isMismatch =
              Raft.isAboutTheLog(reply.getKind()) && reply.getVerdict() == Reply.Verdict.NO;
          refusals.addAndGet(isMismatch ? 1 : 0);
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
    group.network.tamperByRoute(
        (route, message) -> {
          if (route.to().equals("c") && callIn(message).getBody().size() > 1000) {
            append.compareAndSet(null, (RaftMessage) message);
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
    assertThat(replyOfCTo(append.get()).getVerdict()).isEqualTo(Reply.Verdict.YES);
  }

  @Test
  void offeredCheckpointIsOlderThanWhatTheFollowerApplied_itIsAcknowledgedAndNotFetched() {
    AtomicReference<RaftMessage> envelope = new AtomicReference<>();
    group.network.tamperByRoute(
        (route, message) -> {
          if (route.to().equals("c") && callIn(message).getKind() == Call.Kind.APPEND) {
            envelope.set((RaftMessage) message);
          }
          return message;
        });
    group.write("a", 4);
    group.awaitAllSavedOn("c");
    assertThat(group.status("c").checkpoints()).isZero();
    RaftMessage.Builder message = envelope.get().toBuilder();
    Call.Builder offer = message.getCallBuilder();
    offer
        .clearHasEntries()
        .setKind(Call.Kind.INSTALL_CHECKPOINT)
        .setPrevious(new Position(offer.getTerm(), 2).toLogEnd())
        .setBody(Voters.of(group.placement().wantedVoters()).toBytes())
        .setChecksum(Calls.checksumOf(offer));

    assertThat(replyOfCTo(message.build()).getVerdict()).isEqualTo(Reply.Verdict.YES);
  }

  /** The call gets an id that the leader has never used, so only this test heeds the reply. */
  private Reply replyOfCTo(RaftMessage message) {
    long id = message.getCall().getId() + Long.MIN_VALUE;
    var reply = new CompletableFuture<Reply>();
    group.network.tamper(
        passing -> {
          Reply said = ((RaftMessage) passing).getReply();
          if (said.getId() == id) {
            reply.complete(said);
          }
          return passing;
        });
    RaftMessage.Builder again = message.toBuilder();
    again.getCallBuilder().setId(id);
    group.network.outbox(Address.raft("a")).send(Address.raft("c"), again.build());
    await().until(reply::isDone);
    return reply.join();
  }

  @Test
  void theOnlyVoterIsBehindTheNewLeader_itIsSentEntriesWithoutAProbe() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.cutOneWay("a", "c");
    group.write("a", 3);
    group.stop("a");
    AtomicInteger probes = new AtomicInteger();
    group.network.tamperByRoute(
        (route, message) -> {
          probes.addAndGet(route.to().equals("c") && isProbe(callIn(message)) ? 1 : 0);
          return message;
        });
    group.write(group.awaitLeader("b"), 1);
    group.awaitAllSavedOn("c");
    assertThat(probes).hasValue(0);
  }

  @Test
  void probeIsDropped_theLeaderSoonSendsAnother() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    AtomicInteger heartbeatsSinceDrop = new AtomicInteger(-1);
    AtomicInteger heartbeatsUntilNextProbe = new AtomicInteger(-1);
    group.network.tamperByRoute(
        (route, message) -> {
          if (route.from().equals("c")
              && ((RaftMessage) message).getReply().getKind() == Call.Kind.VOTE) {
            // With the vote of c, the new leader would need no probe.
            return RaftMessage.getDefaultInstance();
          } else if (!route.to().equals("c")) {
            return message;
          }
          if (callIn(message).getKind() == Call.Kind.HEARTBEAT) {
            heartbeatsSinceDrop.updateAndGet(count -> count < 0 ? count : count + 1);
          } else if (isProbe(callIn(message)) && heartbeatsSinceDrop.compareAndSet(-1, 0)) {
            return RaftMessage.getDefaultInstance();
          } else if (isProbe(callIn(message))) {
            heartbeatsUntilNextProbe.compareAndSet(-1, heartbeatsSinceDrop.get());
          }
          return message;
        });
    // A new leader begins with a probe.
    group.node("a").stopLeading();
    await().until(() -> heartbeatsUntilNextProbe.get() >= 0);
    assertThat(heartbeatsUntilNextProbe).hasValueLessThan(10);
  }

  @Test
  void appendIsRefusedWhileAnOfferIsOnItsWay_theFollowerStillCatchesUp() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    AtomicReference<RaftMessage> firstLostAppend = new AtomicReference<>();
    AtomicBoolean isCompacted = new AtomicBoolean();
    AtomicBoolean isOffered = new AtomicBoolean();
    group.network.tamperByRoute(
        (route, message) -> {
          RaftMessage raft = (RaftMessage) message;
          if (isOffered.get() || !route.to().equals("c") || !raft.hasCall()) {
            return message;
          } else if (raft.getCall().getKind() == Call.Kind.INSTALL_CHECKPOINT) {
            isOffered.set(true);
            refuseOnBehalfOfC(firstLostAppend.get());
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

  private void refuseOnBehalfOfC(RaftMessage refused) {
    Call call = refused.getCall();
    Reply.Builder refusal =
        Calls.notNow(call)
            .setVerdict(Reply.Verdict.NO)
            .setTerm(call.getTerm())
            .setLogEnd(new Position(call.getTerm(), 1).toLogEnd());
    RaftMessage reply =
        RaftMessage.newBuilder().setGroup(refused.getGroup()).setReply(refusal).build();
    group.network.outbox(Address.raft("c")).send(Address.raft("a"), reply);
  }

  private static boolean isProbe(Call call) {
    return call.getKind() == Call.Kind.APPEND && !call.getHasEntries();
  }

  private static Call callIn(Message message) {
    return ((RaftMessage) message).getCall();
  }
}
