package io.tenure.system.faults;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(0)
class FrozenOwnerTest extends FaultTest {
  private static final Duration FREEZE = Duration.ofSeconds(20);
  private static final Duration ALONE = Duration.ofSeconds(1);

  FrozenOwnerTest() {
    super(Clusters.start("frozen-owner", Clusters.FAR_APART));
  }

  /** Its edge freezes too, and wakes with an old hint and calls that wait to follow it. */
  @Test
  void ownerIsFrozenFor20s_wakesAndNeitherCommitsNorAnswersFromItsOldState() {
    Name counter = Name.fresh("counter");
    Reply old = cluster.edge("a").insist(add(counter, 1).withKey(Keys.timed()));
    Node owner = cluster.node(old.owner());
    long thawAtNanos = System.nanoTime() + FREEZE.toNanos();

    Reply takeover =
        assertRecovers(
            owner::freeze, () -> cluster.edge("b").insist(add(counter, 100).withKey(Keys.timed())));
    assertJson(takeover.value(), "101");
    Patience.letPass(Duration.ofNanos(thawAtNanos - System.nanoTime()));

    // For a moment nobody can tell it that it was replaced, so it has only its clock to go by.
    List<Node> others = cluster.nodes().stream().filter(node -> !node.equals(owner)).toList();
    Client edge = owner.client();
    others.forEach(Node::freeze);
    var firstAttempts = new HashMap<Call, CompletableFuture<Reply>>();
    firstAttempts.put(counter.get("get"), edge.sendAsync(counter.get("get")));
    owner.thaw();
    // The writes come later, or the read would be held back behind them, lease or no lease.
    Patience.letPass(ALONE.dividedBy(2));
    for (int i = 0; i < 10; i++) {
      Call write = add(counter, 1).withKey(Keys.timed());
      firstAttempts.put(write, edge.sendAsync(write));
    }
    Patience.letPass(ALONE.dividedBy(2));
    others.forEach(Node::thaw);

    firstAttempts.forEach(
        (call, attempt) -> {
          Reply reply =
              attempt.join().isRetryable()
                  ? edge.insistWithin(PROMISED_RECOVERY, call)
                  : attempt.join();
          assertThat(reply.value().longValue()).isBetween(101L, 111L);
          assertThat(reply.epoch()).isGreaterThan(old.epoch());
        });
    assertThat(cluster.edges()).map(each -> totalOf(counter, each)).containsOnly(111L);
  }
}
