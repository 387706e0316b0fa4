package io.tenure.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(2)
class FullHostTest extends FaultTest {
  private static final int MORE_THAN_FIT = 100;

  FullHostTest() {
    super(Clusters.start("full-host", "--node-option=--object-bytes=38000"));
  }

  @Test
  void ownerDiesAndEveryOtherHostIsFull_idleObjectsMakeRoomAndNothingIsRefused() {
    List<Name> orphans = fill("a");
    fill("b");
    fill("c");
    assertThat(cluster.nodes()).allMatch(node -> node.metric("tenure_host_evictions_total") > 0);

    assertRecovers(
        () -> cluster.kill(cluster.region("a")),
        () -> cluster.edge("b").insist(add(orphans.getLast())));

    for (Name orphan : orphans.subList(0, orphans.size() - 1)) {
      assertThat(cluster.edge("b").insistWithin(PROMISED_RECOVERY, add(orphan)).value().intValue())
          .isEqualTo(2);
    }
    assertThat(cluster.nodes())
        .filteredOn(Node::isAlive)
        .allMatch(node -> node.metric("tenure_host_memory_refusals_total") == 0);
  }

  private List<Name> fill(String region) {
    List<Name> counters =
        Stream.generate(() -> Name.fresh("counter")).limit(MORE_THAN_FIT).toList();
    counters.forEach(counter -> cluster.edge(region).insist(add(counter)).value());
    return counters;
  }

  private static Call add(Name counter) {
    return counter.post("add", "{\"by\": 1}").withKey(Keys.timed());
  }
}
