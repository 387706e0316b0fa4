package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.cluster.Layout;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Objects that begin in region a, and are then called from region c, or from both. */
class FollowingHomesTest {
  private static final int GAP_MILLIS = 250;

  private final Workbench bench = new Workbench(1, Till.class);
  private final SimCluster cluster = bench.cluster;
  private final Lane inA = cluster.laneOf(cluster.edges.getFirst());
  private final Lane inC = cluster.laneOf(cluster.edges.getLast());
  private final List<String> answers = new ArrayList<>();
  private String till = "till/x";
  private int calls;
  private int moves;

  @BeforeEach
  void awaitTheShards() {
    bench.world.runFor(4000);
  }

  @AfterEach
  void everyCallAppliedOnce() {
    bench.world.runFor(5000);
    assertThat(answers)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, calls).mapToObj(Integer::toString).toList());
  }

  @ParameterizedTest
  @CsvSource({"false,'',c", "false,a,a", "true,'',c", "true,a,a"})
  void calledOnlyFromAnotherRegion_itMovesUnlessItsHomeWasAskedFor(
      boolean isGenerated, String askedHome, String finalHome) {
    if (isGenerated) {
      byte[] json = inA.generateName(askedHome, bench.world.random).value().toByteArray();
      till = "till/" + JsonMapping.VALUES.readTree(json).get("name").asString();
    }
    create(isGenerated ? "" : askedHome);

    callFor(20, inC);

    assertThat(cluster.regionOf(till)).isEqualTo(finalHome);
  }

  @Test
  void createdAtAnEarlierFormat_itStaysUntilAnOperatorLetsItGo() {
    cluster.network.forger =
        (_, _, it) ->
            it instanceof Question asked ? asked.toBuilder().clearMayFollow().build() : it;
    create("");
    cluster.network.forger = (_, _, it) -> it;
    callFor(40, inC);
    assertThat(moves).isZero();

    List<Code> codes = new ArrayList<>();
    inA.letFollow("till/unused", result -> codes.add(result.code()));
    inA.letFollow(till, result -> codes.add(result.code()));
    callFor(40, inC);

    assertThat(codes).containsExactlyInAnyOrder(Code.NOT_FOUND, Code.OK);
    assertThat(cluster.regionOf(till)).isEqualTo("c");
  }

  @Test
  void movedBackByAnOperator_itStaysThere() {
    create("");
    callFor(20, inC);

    inA.move(till, "a", _ -> {});
    callFor(150, inC);

    assertThat(moves).isEqualTo(2);
    assertThat(cluster.regionOf(till)).isEqualTo("a");
  }

  @Test
  void callersAreSplit_itStays() {
    create("");

    callFor(120, inC, inA, inC);

    assertThat(moves).isZero();
  }

  @Test
  void callersTakeTurns_itSoonStopsFollowingThem() {
    create("");

    for (int turn = 0; turn < 8; turn++) {
      callFor(40, turn % 2 == 0 ? inC : inA);
    }

    assertThat(moves).isEqualTo(2);
  }

  @Test
  void theHostsAtHomeAreDownForAWhile_itStays() {
    create("");

    cluster.hosts.stream().filter(host -> host.id().startsWith("a")).forEach(SimNode::kill);
    bench.world.runFor(10_000);
    callFor(60, inC);

    assertThat(moves).isZero();
  }

  @Test
  void someRegionsEdgesAreDown_itStays() {
    create("");

    var marked = new Layout(cluster.layout.map().toBuilder().setAreCallersDisplaced(true).build());
    cluster.network.nodes.keySet().forEach(node -> cluster.laterLayouts.put(node, marked));
    callFor(60, inC);

    assertThat(moves).isZero();
  }

  private void create(String home) {
    add(inA, home);
    bench.world.runFor(2000);
  }

  private void callFor(int seconds, Lane... lanes) {
    for (int i = 0; i < seconds * 1000 / GAP_MILLIS; i++) {
      String before = cluster.regionOf(till);
      add(lanes[i % lanes.length], "");
      bench.world.runFor(GAP_MILLIS);
      moves += cluster.regionOf(till).equals(before) ? 0 : 1;
    }
  }

  private void add(Lane lane, String home) {
    calls++;
    var add = new Invocation(till, "add", ByteString.EMPTY, false, "", home, false);
    lane.call(new Client(), add, result -> answers.add(result.value().toStringUtf8()));
  }
}
