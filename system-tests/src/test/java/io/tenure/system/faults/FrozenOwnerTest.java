package io.tenure.system.faults;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(1)
class FrozenOwnerTest extends FaultTest {
  private static final Duration FREEZE = Duration.ofSeconds(20);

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
    List<Call> calls =
        IntStream.range(0, 20)
            .mapToObj(i -> i % 2 == 0 ? counter.get("get") : add(counter, 1).withKey(Keys.timed()))
            .toList();
    var firstAttempts = calls.stream().map(owner.client()::sendAsync).toList();
    Patience.letPass(Duration.ofMillis(500));
    owner.thaw();

    for (int i = 0; i < calls.size(); i++) {
      Reply reply = firstAttempts.get(i).join();
      if (reply.isRetryable()) {
        reply = owner.client().insist(calls.get(i));
      }
      assertThat(reply.value().longValue()).isBetween(101L, 111L);
      assertThat(reply.epoch()).isGreaterThan(old.epoch());
    }
    assertThat(cluster.edges()).map(edge -> totalOf(counter, edge)).containsOnly(111L);
  }
}
