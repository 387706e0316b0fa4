package io.tenure.system.faults;

import static io.tenure.system.Quillroom.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Admin;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** A store and edge joins in a region that has no member of any partition. */
@Order(2)
class FourthRegionTest extends FaultTest {
  private static final String FOUND = "tenure_edge_homes_found_total";
  private static final String MISSED = "tenure_edge_homes_missed_total";

  @AutoClose
  private final Newcomer fourth =
      new Newcomer("fourth-region-node", cluster.node("a-node-1"))
          .with("--id", "d-node-1")
          .with("--region", "d")
          .with("--roles", "edge,store");

  private final Client newcomer = fourth.client();
  private final List<Name> names = Stream.generate(() -> Name.fresh("counter")).limit(12).toList();

  FourthRegionTest() {
    super(Clusters.start("fourth-region"));
  }

  @Test
  void everyOtherRegionIsFrozen_itStillFindsWhereOlderNamesLive() {
    names.forEach(name -> cluster.edge("a").insist(add(name, 7).withKey(Keys.timed())).value());
    try (Program _ = fourth.start()) {
      Patience.await("a copy of every partition in the fourth region")
          .ignoreException(UncheckedIOException.class)
          .until(() -> isReadyAndLearning() && findsEveryName());
      double found = newcomer.metric(FOUND);

      cluster.nodes().forEach(Node::freeze);
      var reads = names.stream().map(name -> newcomer.sendAsync(name.get("get"))).toList();

      Patience.await("every lookup").until(() -> newcomer.metric(FOUND) == found + names.size());
      cluster.nodes().forEach(Node::thaw);
      assertThat(reads).allSatisfy(read -> assertThat(read.join().value().intValue()).isEqualTo(7));
    }
  }

  private boolean isReadyAndLearning() {
    Reply shards = newcomer.get("/v1/admin/shards");
    return shards.isOk()
        && newcomer.get("/readyz").isOk()
        && shards.value().valueStream().filter(it -> it.get("learners").has(0)).count() == 3;
  }

  /** The admin path leaves no hint behind. */
  private boolean findsEveryName() {
    double missed = newcomer.metric(MISSED);
    names.forEach(new Admin(newcomer)::placementOf);
    return newcomer.metric(MISSED) == missed;
  }
}
