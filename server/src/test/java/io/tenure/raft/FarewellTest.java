package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica stops in order while c is cut off, which makes it one of two voters. a leads. */
class FarewellTest extends GroupTestBase {
  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void theThirdReturnsAfterTheStop_theGroupGoesOn(String stopped, String survivor) {
    sayFarewellWhileCIsAway(stopped);
    group.stop(stopped);

    group.network.rejoin("c");

    group.write(group.awaitLeader(survivor, "c"), 1);
    group.start(stopped);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void thePartnerReturnsFirst_theTwoGoOn() {
    sayFarewellWhileCIsAway("b");
    group.stop("b");
    awaitAStandsAmongThree();

    group.start("b");

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("b");
  }

  @Test
  void thePartnerHasBeenLetInAgain_theSurvivorDoesNotGoOnWithoutIt() {
    sayFarewellWhileCIsAway("b");
    group.stop("b");
    awaitAStandsAmongThree();
    // Only probes and their answers pass, so that no election puts an end to the farewell.
    group.network.tamper(
        it -> it instanceof RaftMessage raft && raft.hasCall() ? emptied(raft) : it);
    group.start("b");
    await().until(() -> group.status("b").admitted());

    group.network.isolate("b");
    group.network.tamper(it -> it);
    group.network.rejoin("c");

    group.assertNobodyLeads("a", "c");
  }

  @Test
  void theThirdHasRestarted_theSurvivorWaitsAsAfterACrash() {
    sayFarewellWhileCIsAway("b");
    group.stop("b");
    awaitAStandsAmongThree();

    group.stop("c");
    group.start("c");

    group.awaitWaitingFor("c", "Catching up");
    group.assertNobodyLeads("a", "c");
  }

  @Test
  void theStoppingProcessLingers_itDoesNotLetAnEmptiedSurvivorIn() throws IOException {
    sayFarewellWhileCIsAway("b");
    group.network.isolate("b");
    group.network.rejoin("c");
    await().until(() -> group.status("a").voters().size() == 3);
    group.write(group.awaitLeader("a"), 3);

    group.stop("a");
    group.wipe("a");
    group.network.isolate("c");
    group.network.rejoin("b");
    group.start("a");

    group.assertNobodyLeads("a", "b");
    group.awaitWaitingFor("a", "Waiting to hear from b and c,");
    group.stop("b");
    group.start("b");
    group.network.rejoin("c");
    group.awaitAllSavedOn("a", "b", "c");
  }

  /** Expected to fail: see journal/stop-during-a-short-pause-stops-every-shard.md. */
  @Test
  void theThirdHasAnEntryThatTheSurvivorLacks_theGroupGoesOn_expectedToFail() {
    sayFarewellWhileCIsAway("b");
    group.stop("b");
    group.start("b");
    group.write(group.awaitLeader("a"), 1);
    var hasReachedC = new AtomicBoolean();
    var hasSaidFarewell = new AtomicBoolean();
    group.network.tamper(
        message -> {
          if (isFarewell(message)) {
            hasSaidFarewell.set(true);
          }
          String addressee = addresseeOfThreeVoters(message);
          if (addressee.equals("c")) {
            hasReachedC.set(true);
          }
          return addressee.equals("b") ? emptied((RaftMessage) message) : message;
        });
    group.network.rejoin("c");
    await().untilTrue(hasReachedC);

    group.node("a").sayFarewell();
    await().untilTrue(hasSaidFarewell);
    group.stop("a");

    assertThatThrownBy(
            () ->
                await()
                    .atMost(Duration.ofSeconds(5))
                    .until(() -> group.leads("b") || group.leads("c")))
        .isInstanceOf(ConditionTimeoutException.class);
  }

  /** Empty unless the message carries the entry that begins to add the third voter. */
  private static String addresseeOfThreeVoters(Message message) {
    if (!(message instanceof RaftMessage raft) || !raft.getCall().getHasEntries()) {
      return "";
    }
    try {
      var append = AppendEntriesRequest.parseFrom(raft.getCall().getBody());
      boolean addsTheThird =
          append.getEntriesList().stream().anyMatch(entry -> entry.getOldPeersCount() == 2);
      return addsTheThird ? PeerId.parsePeer(append.getPeerId()).getIp() : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves a write that c lacks. */
  private void sayFarewellWhileCIsAway(String node) {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.isolate("c");
    group.write("a", 3);
    group.node(node).stopLeading();
    await().until(group.node(node)::areReadyToStop);
    var hasArrived = new AtomicBoolean();
    group.network.tamper(
        message -> {
          if (isFarewell(message)) {
            hasArrived.set(true);
          }
          return message;
        });
    group.node(node).sayFarewell();
    await().untilTrue(hasArrived);
  }

  /** This is said after some seconds without a leader, long after it has begun to stand. */
  private void awaitAStandsAmongThree() {
    group.awaitWaitingFor("a", "The only other voter, b, is silent");
  }

  private static boolean isFarewell(Message message) {
    return message instanceof RaftMessage raft && raft.getProbe().getIsFarewell();
  }

  private static RaftMessage emptied(RaftMessage message) {
    return message.toBuilder().clearContent().build();
  }
}
