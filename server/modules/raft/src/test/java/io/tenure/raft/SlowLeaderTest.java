package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.Loop;
import io.tenure.loop.ThreadLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whoever leads is given 50 lines a second, and a slow machine applies fewer. */
class SlowLeaderTest extends GroupTestBase {
  private static final List<String> NODES = List.of("a", "b", "c");

  private final ThreadLoop clients = new ThreadLoop("clients");

  @AfterEach
  void stopClients() {
    clients.close();
  }

  @Test
  void onlyTheLeaderIsSlow_itHandsOver_andGetsTheLeadBackOnlyOnceItIsQuickAgain() {
    slowDown("a", Duration.ofMillis(100));
    keepProposing(1);

    // If b has a slow moment just then, the lead reaches it by way of c.
    group.awaitLeader("b");
    // With nothing to apply it keeps up, as a follower may, but its machine is still slow.
    clients.close();
    var isSlow = new AtomicBoolean(true);
    occupy(group.notebook("a").parts.loop(), isSlow);
    group.beforeApplying.remove("a");
    await().until(() -> group.notebook("a").lines.equals(group.notebook("b").lines));
    assertLeadStaysWith("b", Duration.ofSeconds(15));

    isSlow.set(false);
    group.awaitLeader("a");
  }

  @Test
  void allThreeAreAsSlow_nothingMoves() {
    NODES.forEach(node -> slowDown(node, Duration.ofMillis(100)));
    keepProposing(1);

    assertLeadStaysWith("a", Duration.ofSeconds(8));
  }

  @Test
  void theLeaderIsQuickButHasMoreWorkThanAnyCouldDo_nothingMoves() {
    // Only a leader has this work, as with reads. So the followers have time to spare.
    slowDown("a", Duration.ofMillis(1));
    keepProposing(30);

    assertLeadStaysWith("a", Duration.ofSeconds(8));
    assertThat(group.notebook("b").lines.size() - group.notebook("a").lines.size())
        .as("the leader's backlog")
        .isGreaterThan(500);
  }

  @Test
  void theLeadersMachineIsVeryBusyForAFewSeconds_asAfterAColdStart_nothingMoves() {
    keepProposing(1);
    assertLeadStaysWith("a", Duration.ofSeconds(1));
    var isSlow = new AtomicBoolean(true);
    clients.after(Duration.ofMillis(2500).toNanos(), () -> isSlow.set(false));

    occupy(group.notebook("a").parts.loop(), isSlow);

    assertLeadStaysWith("a", Duration.ofSeconds(5));
  }

  private static void occupy(Loop machine, AtomicBoolean isSlow) {
    machine.execute(
        () -> {
          if (isSlow.get()) {
            LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
            occupy(machine, isSlow);
          }
        });
  }

  private void slowDown(String node, Duration eachLine) {
    group.beforeApplying.put(node, _ -> LockSupport.parkNanos(eachLine.toNanos()));
  }

  private void keepProposing(int linesAtATime) {
    clients.every(
        Duration.ofMillis(20),
        () -> NODES.stream().filter(group::leads).forEach(it -> propose(it, linesAtATime)));
  }

  private void propose(String leader, int lines) {
    for (int i = 0; i < lines; i++) {
      group.notebook(leader).propose("line");
    }
  }

  private void assertLeadStaysWith(String leader, Duration time) {
    long term = group.notebook(leader).ledTerm;
    await()
        .during(time)
        .failFast(() -> assertThat(NODES).allMatch(it -> group.status(it).term() <= term))
        .until(() -> true);
  }
}
