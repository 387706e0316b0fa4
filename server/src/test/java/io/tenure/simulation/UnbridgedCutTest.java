package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The edge in region c is cut from the region of an object's owner. The simulation has no detours,
 * so this is a cut that no relay bridges. Two of the shard's replicas and two hosts still reach
 * each other and both edges.
 */
class UnbridgedCutTest {
  private static final Invocation WRITE =
      new Invocation(
          "tape/room",
          "append",
          ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}"),
          false,
          "",
          "a",
          false);

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world, new Weather(true, Duration.ofMinutes(1), Duration.ofHours(1), 1, 0, 0, false));
  private final SimNode near = cluster.edges.getFirst();
  private final SimNode far = cluster.edges.getLast();

  @Test
  void noOtherEdgeCalls_theCutOffEdgeIsServedWithinTenSeconds() {
    cutFarEdgeFromOwner();

    assertThat(writeForTenSeconds(List.of(far))).map(Result::code).contains(Code.OK);
  }

  @Test
  void anotherEdgeKeepsCalling_theCutOffEdgeIsServedWithinTenSeconds() {
    cutFarEdgeFromOwner();

    assertThat(writeForTenSeconds(List.of(near, far))).map(Result::code).contains(Code.OK);
  }

  @Test
  void bothEdgesKeepCalling_noCallOfEitherFails() {
    cutFarEdgeFromOwner();

    assertNoCallFailsInAMinute();
  }

  @Test
  void noHostReachesBothEdges_eachIsServedInTurn() {
    cutFarEdgeFromOwner();
    for (SimNode host : cluster.hosts.subList(2, 4)) {
      cluster.network.cut(host, near);
      cluster.network.cut(near, host);
    }

    assertNoCallFailsInAMinute();
  }

  /** An edge fails a call that it could not deliver within ten seconds. */
  private void assertNoCallFailsInAMinute() {
    List<Result> results = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      cluster.laneOf(near).call(new Client(), WRITE, results::add);
      cluster.laneOf(far).call(new Client(), WRITE, results::add);
      world.runFor(100);
    }
    world.runFor(15_000);

    assertThat(results).hasSize(1200).map(Result::code).containsOnly(Code.OK);
  }

  private void cutFarEdgeFromOwner() {
    world.runFor(5000);
    assertThat(writeForTenSeconds(List.of(near, far)))
        .isNotEmpty()
        .allMatch(result -> result.code() == Code.OK && result.owner().startsWith("a-"));
    world.runFor(1000);
    for (SimNode node : cluster.network.nodes.values()) {
      if (node.info.getRegion().equals("a")) {
        cluster.network.cut(node, far);
        cluster.network.cut(far, node);
      }
    }
  }

  /** Writes through each of these edges twice a second, and returns what the far one answered. */
  private List<Result> writeForTenSeconds(List<SimNode> edges) {
    List<Result> results = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      for (SimNode edge : edges) {
        cluster.laneOf(edge).call(new Client(), WRITE, edge.equals(far) ? results::add : _ -> {});
      }
      world.runFor(500);
    }
    return results;
  }
}
