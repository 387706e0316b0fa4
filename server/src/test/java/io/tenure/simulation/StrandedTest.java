package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A socket at the edge in region c listens to an object of region a, whose own edge writes. */
@ParameterizedClass
@MethodSource("seeds")
class StrandedTest {
  private static final String OBJECT = "tape/room";
  private static final ByteString ARGUMENTS =
      ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}");

  private final World world;
  private final SimCluster cluster;
  private final SimNode edge;
  private final SimSocket socket;
  private SimNode writer;
  private int written;
  private String owner;

  StrandedTest(long seed, Duration idleRelease) {
    world = new World(seed);
    cluster =
        new SimCluster(world, new Weather(true, idleRelease, Duration.ofHours(1), 1, 0, 0, false));
    edge = cluster.edges.getLast();
    writer = cluster.edges.getFirst();
    socket = new SimSocket(OBJECT, edge, OptionalLong.of(0), 0);
  }

  /** An object with subscribers hibernates when it is idle, which must not look like a call. */
  static Stream<Arguments> seeds() {
    return LongStream.rangeClosed(1, 7)
        .mapToObj(seed -> Arguments.of(seed, Duration.ofSeconds(seed <= 5 ? 60 : 1)));
  }

  @BeforeEach
  void listen() {
    world.runFor(5000);
    leadFromHome();
    writeFor(2);
    socket.seat = cluster.laneOf(edge).join(OBJECT, "", socket.after, socket);
    writeFor(3);
    assertThat(owner).startsWith("a-");
  }

  @Test
  void theEdgeAloneLosesTheOwnersRegion_theSocketIsSentAway() {
    between(List.of(edge), region("a"), cluster.network::cut);

    writeFor(15);
    assertThat(socket.wasStranded).isFalse();
    writeFor(10);
    assertThat(socket.wasStranded).isTrue();
  }

  @Test
  void theObjectGoesHomeToARegionThatTheEdgeStillCannotReach_theSocketIsSentAway() {
    List<SimNode> home = List.of(cluster.stores.getFirst(), node("a-host-1"), node("a-host-2"));
    between(home, allBut(home), cluster.network::cut);
    writeFor(20);
    assertThat(owner).doesNotStartWith("a-");

    List<SimNode> lucky = allBut(home).stream().filter(node -> !node.equals(edge)).toList();
    between(home, lucky, cluster.network::mend);
    leadFromHome();
    writeFor(60);

    assertThat(owner).startsWith("a-");
    assertThat(socket.wasStranded).isTrue();
  }

  @Test
  void theObjectFallsIdleOutOfReach_itMovesAndAFollowerSuppliesWhatWasMissed() {
    between(List.of(edge), region("a"), cluster.network::cut);
    writeFor(5);
    world.runFor(40_000);

    assertStayedAndHasEveryEvent();
  }

  @Test
  void theEdgeLosesTheOwnersRegionBrieflyAgainAndAgain_theSocketStays() {
    for (int round = 0; round < 4; round++) {
      between(List.of(edge), region("a"), cluster.network::cut);
      writeFor(13);
      between(List.of(edge), region("a"), cluster.network::mend);
      writeFor(3);
    }

    assertStayedAndHasEveryEvent();
  }

  @Test
  void noHostIsLeftToTakeOverForAMinute_theSocketStays() {
    cluster.hosts.forEach(SimNode::kill);
    writeFor(60);
    node("b-host").start();

    assertStayedAndHasEveryEvent();
  }

  /** Each new leader lets the dead owner's tenancy run afresh, and redirects to it meanwhile. */
  @Test
  void theOwnerDiesAndItsShardIsDownForAMinute_theSocketStays() {
    node(owner).kill();
    List<SimNode> lost = cluster.stores.subList(0, 2);
    for (int round = 0; round < 2; round++) {
      lost.forEach(SimNode::kill);
      writeFor(60);
      lost.forEach(SimNode::start);
      writeFor(2);
    }

    assertStayedAndHasEveryEvent();
  }

  @Test
  void theEdgesWholeRegionIsCutOffBrieflyAgainAndAgain_theSocketStays() {
    for (int round = 0; round < 4; round++) {
      between(region("c"), allBut(region("c")), cluster.network::cut);
      writeFor(15);
      between(region("c"), allBut(region("c")), cluster.network::mend);
      writeFor(3);
    }

    assertStayedAndHasEveryEvent();
  }

  @Test
  void theEdgesWholeRegionIsCutOff_theSocketIsSentAway() {
    assertSentAwayWhenCutOff(socket, region("c"));

    world.runFor(15_000);
    assertThat(socket.marks).as("one that stays is owed all").hasSizeGreaterThanOrEqualTo(written);
  }

  @Test
  void theEdgeIsCutOffFromEverybody_theSocketIsSentAway() {
    assertSentAwayWhenCutOff(socket, List.of(edge));
  }

  @Test
  void theEdgeIsCutOffTogetherWithTheOwner_theSocketIsSentAway() {
    var near = new SimSocket(OBJECT, cluster.edges.getFirst(), OptionalLong.of(0), 0);
    near.seat = cluster.laneOf(near.edge).join(OBJECT, "", near.after, near);
    world.runFor(1000);

    assertSentAwayWhenCutOff(near, region("a"));
  }

  @Test
  void theEdgeIsPausedForAMinute_theSocketStays() {
    node(owner).kill();
    cluster.stores.forEach(SimNode::freeze);
    writeFor(5);
    edge.freeze();
    cluster.stores.forEach(SimNode::thaw);
    writeFor(60);
    edge.thaw();

    assertStayedAndHasEveryEvent();
  }

  /** Nobody writes through the edge that is cut off, so nothing but the room tells it. */
  private void assertSentAwayWhenCutOff(SimSocket cutOff, List<SimNode> side) {
    writer = cluster.edges.stream().filter(it -> !side.contains(it)).findFirst().orElseThrow();
    between(side, allBut(side), cluster.network::cut);
    writeFor(15);
    assertThat(cutOff.wasStranded).isFalse();
    writeFor(15);
    assertThat(cutOff.wasStranded).isTrue();
    writeFor(30);
    between(side, allBut(side), cluster.network::mend);
  }

  private void assertStayedAndHasEveryEvent() {
    world.runFor(15_000);
    assertThat(socket.wasStranded).isFalse();
    assertThat(socket.marks).hasSizeGreaterThanOrEqualTo(written);
  }

  private void writeFor(int seconds) {
    var write = new Invocation(OBJECT, "append", ARGUMENTS, false, "", "a", false);
    for (int i = 0; i < 2 * seconds; i++) {
      cluster
          .laneOf(writer)
          .call(
              new Client(),
              write,
              result -> {
                if (result.code() == Code.OK) {
                  written++;
                  owner = result.owner();
                }
              });
      world.runFor(500);
    }
  }

  private void leadFromHome() {
    SimGroup shard = cluster.groups.get(1);
    while (!cluster.stores.getFirst().equals(shard.leader())) {
      shard.elect();
    }
  }

  private SimNode node(String id) {
    return cluster.network.nodes.get(id);
  }

  private List<SimNode> region(String region) {
    return allBut(List.of()).stream().filter(it -> it.info.getRegion().equals(region)).toList();
  }

  private List<SimNode> allBut(List<SimNode> these) {
    return cluster.network.nodes.values().stream().filter(it -> !these.contains(it)).toList();
  }

  private static void between(
      List<SimNode> these, List<SimNode> those, BiConsumer<SimNode, SimNode> change) {
    for (SimNode one : these) {
      for (SimNode other : those) {
        change.accept(one, other);
        change.accept(other, one);
      }
    }
  }
}
