package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Region a can send to the others, but hears nothing from them. */
class DeafRegionTest {
  /** A deaf leader resigns after three seconds, and the election takes up to one more. */
  private static final int LEADERLESS_MILLIS = 4000;

  private static final ByteString ARGUMENTS =
      ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}");
  private static final Invocation WRITE =
      new Invocation("tape/one", "append", ARGUMENTS, false, "", "a", false);

  private final List<String> owners = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void itsHostKeepsAskingWhoLeads_theNextLeaderDoesNotWaitForItToRenew(long seed) {
    World world = new World(seed);
    var weather = new Weather(true, Duration.ofMinutes(1), Duration.ofHours(1), 1, 0, 0, false);
    SimCluster cluster = new SimCluster(world, weather);
    SimGroup shard = cluster.groups.get(1);
    SimNode home = cluster.stores.get(0);
    SimNode near = cluster.stores.get(1);
    SimNode far = cluster.stores.get(2);
    world.runFor(5000);
    while (!home.equals(shard.leader())) {
      shard.elect();
    }
    write(cluster);
    world.runFor(5000);
    assertThat(owners).singleElement().asString().startsWith("a-");

    for (SimNode from : cluster.network.nodes.values()) {
      for (SimNode to : cluster.network.nodes.values()) {
        if (!from.info.getRegion().equals("a") && to.info.getRegion().equals("a")) {
          cluster.network.cut(from, to);
        }
      }
    }
    cluster.network.cut(near, far);
    write(cluster);
    world.runFor(LEADERLESS_MILLIS);
    cluster.network.mend(near, far);
    shard.elect();
    List<Message> sent = new ArrayList<>();
    cluster.network.tap = sent::add;

    world.runFor(700);
    assertThat(sent)
        .as("the write goes out before any grace is over")
        .anyMatch(Call.class::isInstance);
    world.runFor(2000);
    assertThat(owners).hasSize(2).last().asString().startsWith("b-");
  }

  private void write(SimCluster cluster) {
    cluster
        .laneOf(cluster.edges.getLast())
        .call(
            new Client(),
            WRITE,
            result -> owners.add(result.code() == Code.OK ? result.owner() : result.code().name()));
  }
}
