package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.StringValue;
import io.tenure.wire.Address;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReplicationTest extends GroupTestBase {
  @Test
  void leaderProposes_allThreeApplyInOrder_andAFollowersProposalIsDropped() {
    group.notebook("b").parts.log().propose(ByteString.copyFromUtf8("from a follower"));
    group.write("a", 25);

    group.awaitAllSavedOn("a", "b", "c");
    await()
        .untilAsserted(() -> assertThat(group.status("a").voters()).containsExactly("a", "b", "c"));
    assertThat(group.status("b").voters()).isEmpty();
    assertThat(group.notebook("c").leader).isEqualTo("a");
  }

  @Test
  void messageToAReplica_reachesItsMachine() {
    CompletableFuture<Message> echo = new CompletableFuture<>();
    group.network.listen(Address.host("h"), (_, message) -> echo.complete(message));

    group
        .network
        .outbox(Address.host("h"))
        .send(Address.replica("a", group.id), StringValue.of("hi"));

    await().untilAsserted(() -> assertThat(echo).isCompletedWithValue(StringValue.of("hi")));
  }

  @Test
  void followerIsBehindTheLog_itInstallsACheckpoint_andItsOldMachinesTimersDie() {
    group.write("a", 3);
    group.awaitAllSavedOn("c");
    Notebook old = group.notebook("c");
    group.network.isolate("c");
    group.writePastCheckpoints("a", 3);
    group.network.rejoin("c");

    group.awaitAllSavedOn("c");
    await().until(() -> group.status("c").checkpointsInstalled() > 0);
    await().untilAsserted(() -> assertThat(group.notebook("c").leader).isEqualTo("a"));

    AtomicInteger ran = new AtomicInteger();
    old.parts.loop().execute(() -> ran.addAndGet(10));
    group.notebook("c").parts.loop().execute(ran::incrementAndGet);
    await().until(() -> ran.get() > 0);
    assertThat(ran).hasValue(1);
  }

  @Test
  void followerMissedOneCheckpoint_itCatchesUpFromTheLog() {
    group.write("a", 1);
    group.awaitAllSavedOn("c");
    group.stop("c");
    group.write("a", 40);
    await().until(() -> group.status("a").checkpoints() == 1);

    group.start("c");

    group.awaitAllSavedOn("c");
    await().until(() -> group.status("c").appliedIndex() > 40);
    assertThat(group.status("c").checkpointsInstalled()).isZero();
  }

  @Test
  void leaderWritesFasterThanACheckpointTravels_theFollowerStillGetsBackOnTheLog() {
    group.stop("c");
    group.writePastCheckpoints("a", 3);
    group.network.roundTrip("a", "c", 150);
    group.start("c");

    await()
        .pollInterval(Duration.ofMillis(50))
        .until(
            () -> {
              group.write("a", 20);
              return group.status("c").checkpoints() > 0; // Made only by applying entries.
            });
  }

  @Test
  void allRestart_nothingIsLostOrAppliedTwice() {
    group.writePastCheckpoints("a", 2);
    group.write("a", 3);
    group.awaitAllSavedOn("b", "c");
    group.flushTable("a");
    group.flushTable("b");
    group.stop("a", "b", "c");

    group.start("a", "b", "c");

    group.write(group.awaitLeader("a"), 3);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void machineThrows_theEntryIsNotSkipped() {
    group.beforeApplying.put(
        "b",
        _ -> {
          throw new IllegalStateException("a planted bug");
        });
    group.write("a", 3);
    group.awaitWaitingFor("b", "a planted bug");
    assertThat(group.notebook("b").lines).isEmpty();

    group.beforeApplying.remove("b");

    group.awaitAllSavedOn("b");
  }
}
