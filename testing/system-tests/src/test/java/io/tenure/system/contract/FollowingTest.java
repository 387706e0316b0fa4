package io.tenure.system.contract;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two counters begin in region a, and are then called only from region c. */
class FollowingTest {
  @AutoClose private final Cluster cluster = Clusters.start("following", Clusters.FAR_APART);

  @Test
  void theOneWhoseHomeWasNotAskedForMovesToItsCallers_andEachWriteAppliesOnce() {
    Name free = Name.fresh("counter");
    Name pinned = Name.fresh("counter");
    cluster.edge("a").insist(add(free, 0).withKey(Keys.timed()));
    cluster.edge("a").insist(add(pinned, 0).withKey(Keys.timed()).withHome("a"));
    var rounds = new AtomicLong();

    Patience.await("the counter in region c")
        .until(
            () -> {
              rounds.incrementAndGet();
              for (Name counter : List.of(pinned, free)) {
                Reply reply = cluster.edge("c").insist(add(counter, 1).withKey(Keys.timed()));
                assertThat(reply.value().longValue()).isEqualTo(rounds.get());
              }
              return cluster.admin().placementOf(free).home().equals("c");
            });

    assertThat(cluster.admin().placementOf(pinned).home()).isEqualTo("a");
    assertThat(totalOf(free, cluster.edge("a"))).isEqualTo(rounds.get());
    assertThat(letFollow(pinned).status()).isEqualTo(200);
    assertThat(letFollow(Name.fresh("counter")).status()).isEqualTo(404);
  }

  private Reply letFollow(Name object) {
    return cluster.edge("a").send(Call.of("POST", object.adminPath() + "/follow"));
  }
}
