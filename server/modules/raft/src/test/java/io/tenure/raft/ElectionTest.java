package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.group.Log;
import io.tenure.wire.Address;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ElectionTest extends GroupTestBase {
  @Test
  void leaderIsLost_anotherLeads_andHandsBackWhenHomeReturns() {
    group.network.roundTrip("b", "c", 150);
    group.write("a", 3);
    group.stop("a");

    group.write(group.awaitLeader("b", "c"), 3);
    group.start("a");

    group.write(group.awaitLeader("a"), 3);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void homeIsLostAndTheFarthestWins_itHandsOverToTheNearer() {
    group.network.cutOneWay("a", "b");
    group.write("a", 3);
    group.stop("a");

    group.awaitLeader("c");
    group.write(group.awaitLeader("b"), 3);
  }

  /** Proving steady would take two seconds, and so eight probes. */
  @Test
  void aStandInIsNamedWhileHomeIsLost_itLeadsAtOnceAndUntilHomeReturns() {
    group.write("a", 3);
    group.awaitAllSavedOn("b", "c");
    group.stop("a");
    String first = group.awaitLeader("b", "c");
    String standIn = first.equals("b") ? "c" : "b";
    var answers = new AtomicInteger();
    group.network.tamperByRoute(
        (route, message) -> {
          boolean counts = route.from().equals(standIn) && !group.leads(standIn);
          answers.addAndGet(counts && ((RaftMessage) message).hasAnswer() ? 1 : 0);
          return message;
        });

    nameStandIn(standIn, "b", "c");

    group.write(group.awaitLeader(standIn), 3);
    assertThat(answers).hasValueLessThan(5);
    Group.await().during(Duration.ofSeconds(4)).until(() -> group.leads(standIn));
    group.start("a");
    group.write(group.awaitLeader("a"), 3);
  }

  @Test
  void aStandInIsNamedWhileHomeLeads_homeLeadsOn() {
    nameStandIn("c", "a", "b", "c");

    Group.await().during(Duration.ofSeconds(3)).until(() -> group.leads("a"));
  }

  private void nameStandIn(String standIn, String... replicas) {
    for (String replica : replicas) {
      var parts = group.notebook(replica).parts;
      parts.loop().execute(() -> parts.log().nameStandIn(standIn));
    }
  }

  @Test
  void leaderIsStopping_anotherLeads_andDoesNotHandBack() {
    group.write("a", 3);

    group.node("a").stopLeading();

    group.awaitLeader("b", "c");
    Group.await().during(Duration.ofSeconds(3)).until(() -> !group.leads("a"));
    group.write(group.awaitLeader("b"), 3);
  }

  @Test
  void leaderIsLost_theNextKnowsThatItsEntriesArrivedBeforeTheElection() {
    group.write("a", 1);
    long sentNanos = System.nanoTime();
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.stop("a");
    long stoppedNanos = System.nanoTime();

    Log log = group.notebook(group.awaitLeader("b", "c")).parts.log();

    long margin = Timeouts.DEFAULT.electionNanos() / 2;
    assertThat(log.lastArrivalNanos(System.nanoTime())).isBetween(sentNanos, stoppedNanos + margin);
  }

  @Test
  void leaderCanSendButNotReceive_theOthersElect() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");

    group.network.cutOneWay("b", "a");
    group.network.cutOneWay("c", "a");

    group.write(group.awaitLeader("b", "c"), 1);
  }

  /** Its heartbeat is repeated for ever, so followers that wait for its silence never elect. */
  @Test
  void leaderCanSendButNotReceive_theOthersElectWithoutWaitingForItsSilence() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    Queue<Message> heartbeats = new ConcurrentLinkedQueue<>();
    group.network.tamper(
        message -> {
          Call call = ((RaftMessage) message).getCall();
          if (call.getKind() == Call.Kind.HEARTBEAT && heartbeats.size() < 10) {
            heartbeats.add(message);
          }
          return message;
        });
    Group.await().until(() -> heartbeats.size() == 10);

    group.network.cutOneWay("b", "a");
    group.network.cutOneWay("c", "a");

    Group.await()
        .pollInterval(Duration.ofMillis(100))
        .until(
            () -> {
              for (String follower : List.of("b", "c")) {
                heartbeats.forEach(it -> group.node(follower).receive(Address.raft("a"), it));
              }
              return group.leads("b") || group.leads("c");
            });
  }

  /** Holding back would break the run of requests for 600 ms in every 1,800. */
  @Test
  void resignedLeaderKeepsAskingForPreVotes_itsFollowerDoesNotHoldBack() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    var runs = new RunsOfRequests();
    group.network.cutOneWay("b", "a");
    group.network.cutOneWay("c", "a");
    group.network.cutOneWay("c", "b");
    group.network.cutOneWay("a", "c");
    group.network.listen(
        Address.raft("c"),
        (_, message) -> {
          if (((RaftMessage) message).getCall().getKind() == Call.Kind.PRE_VOTE) {
            runs.add(System.nanoTime());
          }
        });

    Group.await().atMost(Duration.ofSeconds(60)).until(() -> runs.hasLongRun);
  }

  private static final class RunsOfRequests {
    volatile boolean hasLongRun;
    private long lastNanos = System.nanoTime();
    private long firstNanos = lastNanos;

    void add(long nowNanos) {
      if (nowNanos - lastNanos > Duration.ofMillis(580).toNanos()) {
        firstNanos = nowNanos;
      }
      lastNanos = nowNanos;
      hasLongRun |= nowNanos - firstNanos > Duration.ofMillis(2500).toNanos();
    }
  }

  @Test
  void answersPauseForLongerThanTheElectionTimeOut_butTheLeaderIsHeard_itStays() {
    group.write("a", 1);
    long term = Group.await().until(() -> group.status("a"), it -> it.leader().equals("a")).term();

    group.network.delayOneWay("b", "a", 1600);
    group.network.delayOneWay("c", "a", 1600);
    group.write("a", 1);

    assertThat(group.status("a").leader()).isEqualTo("a");
    assertThat(group.status("a").term()).isEqualTo(term);
  }

  @Test
  void queuesGrowLongerThanTheElectionTimeOut_butAnswersKeepComing_theLeaderStays() {
    long term = Group.await().until(() -> group.status("a"), it -> it.leader().equals("a")).term();
    for (int millis = 200; millis <= 1400; millis += 200) {
      group.network.roundTrip("a", "b", millis);
      group.network.roundTrip("a", "c", millis);
      int lines = group.saved.size();
      // A steady stream, as under load.
      Group.await()
          .pollInterval(Duration.ofMillis(50))
          .until(
              () -> {
                group.notebook("a").propose("line");
                group.saved.add("line");
                return group.notebook("a").lines.size() > lines;
              });
    }

    group.awaitAllSavedOn("a");
    assertThat(group.status("a").term()).isEqualTo(term);
  }

  @Test
  void leadersMachineIsStuck_anotherLeads() {
    CompletableFuture<Void> freed = new CompletableFuture<>();
    group.beforeApplying.put("a", _ -> freed.join());
    try {
      group.notebook("a").propose("stuck");
      group.saved.add("stuck");

      group.write(group.awaitLeader("b", "c"), 1);
      assertThat(group.notebook("a").lines).isEmpty();
    } finally {
      freed.complete(null);
    }
    group.awaitAllSavedOn("a");
  }

  @Test
  void leadersDiskStallsOnlyForReads_anotherLeads() {
    CompletableFuture<Void> freed = new CompletableFuture<>();
    try {
      group.notebook("a").parts.table().readAside(freed::join);

      group.write(group.awaitLeader("b", "c"), 1);
    } finally {
      freed.complete(null);
    }
    group.awaitAllSavedOn("a");
  }
}
