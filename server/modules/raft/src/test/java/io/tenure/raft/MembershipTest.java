package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.raft.core.Calls;
import io.tenure.raft.core.Entry;
import io.tenure.wire.Address;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest extends GroupTestBase {
  private final AtomicInteger finalVotersLost = new AtomicInteger();

  @Test
  void deadMemberIsReplaced_theNewcomerCatchesUpAndCounts() {
    group.writePastCheckpoints("a", 3);
    group.stop("c");

    group.remap("a", "b", "d");
    group.start("d");
    group.tell("a", "b");

    awaitVoters("a", "a", "b", "d");
    group.stop("b");
    group.write("a", 3);
    group.awaitAllSavedOn("d");
  }

  @Test
  void leaderIsReplaced_itHandsOverFirst_andTheNewHomeEndsUpLeading() {
    group.write("a", 3);

    group.remap("d", "b", "c");
    group.start("d");
    group.tell("a", "b", "c");

    awaitVoters("d", "d", "b", "c");
    Path folder = group.folder("a");
    group.retire("a");
    group.write("d", 1);
    assertThat(group.node("a").status()).isEmpty();
    await().until(() -> !Files.exists(folder));

    // As after a restart with a map that could not be saved.
    group.stop("a");
    group.start(new Placement(group.id, List.of("a", "b", "c"), true, 1), "a");
    assertThat(group.node("a").status()).isEmpty();
  }

  @Test
  void leaderHasAnOldMap_itDoesNotUndoTheMove() {
    group.remap("a", "b", "d");
    group.start("d");
    group.tell("a", "b");
    awaitVoters("a", "a", "b", "d");
    group.stop("a");

    // Both a and c, which still runs, now believe the first map.
    group.start(new Placement(group.id, List.of("a", "b", "c"), true, 1), "a");

    awaitVoters("a", "a", "b", "d");
    await()
        .during(Duration.ofSeconds(2))
        .failFast(() -> group.status("a").voters().contains("c"))
        .until(() -> true);
  }

  @Test
  void onlyWitnessOfACalledOffMoveForgetsItsMap_theRetiredNewcomerIsNotAdded() {
    group.write("a", 1);
    group.remap("d", "b", "c");
    Placement calledOff = group.placement();
    group.remap("a", "b", "c");
    group.tell("a", "b");
    group.tell(calledOff, "c");
    // On this report the coordinator retires d. Neither c nor d hears of that.
    await().until(() -> group.status("a").revision() == 3);

    group.stop("b");
    group.start(calledOff, "b");
    await().until(() -> group.status("b").admitted());
    group.stop("a");
    group.start(calledOff, "d");
    group.awaitLeader("b", "c");

    await()
        .during(Duration.ofSeconds(4))
        .failFast(() -> Stream.of("b", "c").anyMatch(it -> group.status(it).voters().contains("d")))
        .until(() -> true);
  }

  @Test
  void newcomerAnswersButNeverCatchesUp_theMoveCanBeCalledOffAndAnotherMade() {
    // Raft takes a newcomer that is within a thousand entries to have caught up.
    while (group.status("a").appliedIndex() < 1100) {
      group.write("a", 100);
    }
    var refused = new AtomicInteger();
    group.remap("a", "b", "d");
    group.start("d");
    group.network.listen(
        Address.raft("d"),
        (from, message) -> {
          if (((RaftMessage) message).getCall().getKind() == Kind.INSTALL_CHECKPOINT) {
            refused.incrementAndGet();
          } else {
            group.node("d").receive(from, message);
          }
        });
    group.tell("a", "b", "c");
    await().until(() -> refused.get() > 0);

    group.remap("a", "b", "c");
    group.tell("a", "b", "c", "d");

    await().until(() -> group.status("a").revision() == 3);
    awaitVoters("a", "a", "b", "c");
    group.remap("a", "b", "e");
    group.start("e");
    group.tell("a", "b", "c");
    awaitVoters("a", "a", "b", "e");
  }

  @Test
  void nodeIsGivenTheGroupAgain_itDoesNotVouchForAnEmptiedPeer() throws IOException {
    group.write("a", 1);
    group.stop("c");
    replaceAByD();
    group.retire("a");
    group.write("d", 5);
    group.stop("b", "d");
    group.wipe("b");

    group.remap("a", "b", "c");
    group.tell("a");
    group.start("b", "c");
    await()
        .during(Duration.ofSeconds(4))
        .failFast(() -> Stream.of("a", "b", "c").anyMatch(group::leads))
        .until(() -> true);

    group.start("d");
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void twoRetiredReplicasComeBackFromBackups_aStaleThirdWithTheNewMapIgnoresThem()
      throws IOException {
    group.write("a", 1);
    group.stop("a", "b", "c");
    group.backUp("a");
    group.backUp("b");
    group.start("a", "b", "c");
    await().until(() -> group.status("a").admitted() && group.status("b").admitted());
    group.network.isolate("c");
    replaceAByD();
    group.retire("a");
    group.remap("d", "e", "c");
    group.start("e");
    group.tell("b", "d");
    awaitVoters("d", "d", "e", "c");
    group.retire("b");
    group.remap("d", "e", "c");
    group.tell("c");

    group.stop("a", "b", "d", "e");
    group.rollBack("a");
    group.rollBack("b");
    group.start(new Placement(group.id, List.of("a", "b", "c"), true, 1), "a", "b");
    group.network.rejoin("c");

    await()
        .during(Duration.ofSeconds(4))
        .failFast(() -> Stream.of("a", "b", "c").anyMatch(group::leads))
        .until(() -> true);
  }

  @Test
  void replicaMissedAMove_andTheLeaderDies_itVotesForTheNewcomer() {
    group.network.isolate("c");
    replaceAByD();
    group.retire("a");
    group.write("d", 1);

    group.stop("b");
    group.network.isolate("d");
    await().until(() -> !group.leads("d"));
    group.network.rejoin("d");
    group.network.rejoin("c");

    group.write(group.awaitLeader("d"), 1);
  }

  @Test
  void onlyTheLeavingAndTheArrivingReplicaHaveTheLog_theyPassItOn_andAStayingOneLeads() {
    leaveTheLogOnlyOnCAndD();

    assertThat(group.awaitLeader("b", "c", "d")).isEqualTo("b");
    awaitVoters("b", "a", "b", "d");
    group.write("b", 1);
  }

  @Test
  void onlyTheLeavingAndTheArrivingReplicaHaveTheLog_andOneIsFar_oneLeadsInTime() {
    List.of("a", "b", "d").forEach(node -> group.network.delayOneWay(node, "c", 250));
    leaveTheLogOnlyOnCAndD();

    await().atMost(Duration.ofSeconds(10)).until(() -> group.leads("b"));
  }

  @Test
  void leaderDiesAsItRemovesAReplica_thatReplicaStillHelpsToElectAnother() {
    group.network.tamperByRoute(
        (route, message) -> route.to().equals("c") ? message : loseFinalVoters(message));
    group.remap("a", "b", "d");
    group.start("d");
    group.tell("a", "b", "c");
    await().until(() -> finalVotersLost.get() > 0);
    await().during(Duration.ofMillis(500)).until(() -> true);

    group.stop("a");
    group.network.tamper(message -> message);

    awaitVoters("b", "a", "b", "d");
  }

  /** The leader dies as it replaces c by d, and b has missed that change. */
  private void leaveTheLogOnlyOnCAndD() {
    group.write("a", 1);
    group.network.isolate("b");
    group.network.tamper(this::loseFinalVoters);
    group.remap("a", "b", "d");
    group.start("d");
    group.tell("a", "b", "c");
    await().until(() -> finalVotersLost.get() > 0);

    group.stop("a");
    group.network.tamper(message -> message);
    group.network.rejoin("b");
  }

  private void replaceAByD() {
    group.remap("d", "b", "c");
    group.start("d");
    group.tell("a", "b");
    awaitVoters("d", "d", "b", "c");
  }

  /** Loses the append that would end the joint configuration with d in place of c. */
  private Message loseFinalVoters(Message message) {
    boolean isFinal =
        message instanceof RaftMessage raft
            && raft.hasCall()
            && Calls.check(raft.getCall()).entries().stream()
                .filter(Entry::namesVoters)
                .map(Entry::voters)
                .anyMatch(it -> !it.areChanging() && it.include(new ReplicaId("d", 1)));
    finalVotersLost.addAndGet(isFinal ? 1 : 0);
    return isFinal ? RaftMessage.getDefaultInstance() : message;
  }

  private void awaitVoters(String leader, String... voters) {
    await().untilAsserted(() -> assertThat(group.status(leader).voters()).containsExactly(voters));
  }
}
