package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.wire.Address;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Question;
import io.tenure.wire.Role;
import io.tenure.wire.Wish;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Three nodes grow to twelve under load. Simulated nodes are never short of cores, so these are the
 * waits that the protocols themselves cause. Each object is called every four seconds on average.
 */
class GrowthWaitsTest {
  private static final List<String> REGIONS = List.of("a", "b", "c");
  private static final List<Integer> COMMIT_MILLIS = List.of(30, 30, 80);
  private static final int OBJECTS = 1500;
  private static final int BYTES_PER_OBJECT = 50_000;

  private final ScaleCluster cluster = new ScaleCluster(1, 3, Duration.ofMinutes(5));
  private final World world = cluster.world;
  private final List<ScaleProcess> founders =
      REGIONS.stream()
          .map(it -> cluster.add(it, List.of(Role.STORE, Role.HOST, Role.EDGE)))
          .toList();
  private final List<Long> millisAboveFloor = new ArrayList<>();

  // By object: how many writes it has been sent, and the greatest length that it has answered.
  private final int[] writes = new int[OBJECTS];
  private final int[] lengths = new int[OBJECTS];

  private int callsPerSecond = OBJECTS / 4;
  private boolean hasMergedRetiringShards;

  @Test
  void nineNodesJoin_theStoresAreSoonLevel_andFewCallsWait() {
    foundAndFill();
    Layout small = cluster.newest();
    runOneSecond();
    runOneSecond();
    long p99AtRest = percentile(99);
    millisAboveFloor.clear();

    addNodes(9);
    int seconds = 0;
    for (; seconds < 120 && !isLevel(small); seconds++) {
      runOneSecond();
    }
    world.runFor(11_000);

    System.out.printf(
        "Level after %d s. Above the floor: p99 %d ms (%d at rest), p99.9 %d, longest %d.%n",
        seconds, percentile(99), p99AtRest, percentile(99.9), percentile(100));
    assertThat(seconds).isLessThan(60);
    assertThat(percentile(99)).isLessThan(50);
    assertThat(percentile(100)).isLessThan(1000);
  }

  @Test
  void manyNodesJoinAndAreDrained_shardsSplitAndMergeInRounds_andEveryWriteIsKept() {
    foundAndFill();
    Layout small = cluster.newest();
    callsPerSecond = 50;

    List<ScaleProcess> added = addNodes(27);
    runUntil(() -> copiesByStore(small).size() == 30);
    added.forEach(this::drain);
    runUntil(() -> cluster.newest().groups(Group.Kind.SHARD).size() == 3);
    world.runFor(2000);
    callEveryObject(0);

    assertThat(lengths).isEqualTo(writes);
    assertThat(hasMergedRetiringShards).isTrue();
  }

  @Test
  void shardsHaveRetired_newNamesAreCreatedEvenIfTheEdgeMakesNoGuess() {
    foundAndFill();
    callsPerSecond = 0;
    List<ScaleProcess> added = addNodes(3);
    runUntil(() -> cluster.newest().homes().size() == 6);
    added.forEach(this::drain);
    runUntil(() -> cluster.newest().groups(Group.Kind.SHARD).size() == 3);
    world.runFor(2000);

    int names = 40;
    List<Code> codes = new ArrayList<>();
    ByteString arguments = ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}");
    for (int i = 0; i < names; i++) {
      // This edge is in region a, and never guesses at a name that is wanted elsewhere.
      var write = new Invocation("tape/new-" + i, "append", arguments, false, "", "b", false);
      founders.getFirst().lane().call(new Client(), write, result -> codes.add(result.code()));
    }
    world.runFor(15_000);

    assertThat(codes).hasSize(names).containsOnly(Code.OK);
  }

  private List<ScaleProcess> addNodes(int count) {
    List<ScaleProcess> added =
        IntStream.range(0, count)
            .mapToObj(i -> cluster.add(REGIONS.get(i % 3), List.of(Role.STORE, Role.HOST)))
            .toList();
    added.forEach(process -> process.node.start());
    return added;
  }

  private void drain(ScaleProcess process) {
    Wish.Builder wish =
        Wish.newBuilder().setNode(process.node.id()).setState(NodeInfo.State.DRAINING);
    Address coordinator = Address.replica(cluster.coordinators().leader().id(), Layout.MAP_GROUP);
    cluster
        .network
        .outbox(Address.member(founders.getFirst().node.id()))
        .send(coordinator, Question.newBuilder().setWish(wish).build());
  }

  private void runUntil(BooleanSupplier isReached) {
    for (int seconds = 0; !isReached.getAsBoolean(); seconds++) {
      assertThat(seconds).isLessThan(90);
      runOneSecond();
      Layout layout = cluster.newest();
      hasMergedRetiringShards |=
          layout.groups(Group.Kind.SHARD).stream()
              .anyMatch(it -> layout.group(it.getTransfer().getToShard()).getIsRetiring());
    }
  }

  private void foundAndFill() {
    cluster.processes.forEach(process -> process.node.start());
    cluster.initUntilFounded();
    world.runFor(15_000);
    callEveryObject(BYTES_PER_OBJECT);
    millisAboveFloor.clear();
  }

  private void callEveryObject(int padBytes) {
    for (int object = 0; object < OBJECTS; object++) {
      call(object, /* isRead= */ false, padBytes);
      world.runFor(2);
    }
    world.runFor(2000);
  }

  private void runOneSecond() {
    for (int i = 0; i < callsPerSecond; i++) {
      world.after(
          world.nanosBetween(0, 1000),
          () -> call(world.random.nextInt(OBJECTS), world.chance(0.4), 0));
    }
    world.runFor(1000);
  }

  private void call(int object, boolean isRead, int padBytes) {
    // A write replaces the padding that has the same mark.
    int mark = padBytes > 0 ? 0 : 1;
    String arguments =
        isRead ? "" : "{\"mark\":%d,\"padBytes\":%d,\"refuse\":false}".formatted(mark, padBytes);
    var invocation =
        new Invocation(
            "tape/" + object,
            isRead ? "read" : "append",
            ByteString.copyFromUtf8(arguments),
            isRead,
            "",
            REGIONS.get(object % 3),
            false);
    writes[object] += isRead ? 0 : 1;
    long startNanos = world.nowNanos();
    int floorMillis = isRead ? 0 : COMMIT_MILLIS.get(object % 3);
    founders
        .get(object % 3)
        .lane()
        .call(
            new Client(),
            invocation,
            result -> {
              assertThat(result.code()).isEqualTo(Code.OK);
              if (!isRead) {
                int length = Integer.parseInt(result.value().toStringUtf8());
                lengths[object] = Math.max(lengths[object], length);
              }
              millisAboveFloor.add((world.nowNanos() - startNanos) / 1_000_000 - floorMillis);
            });
  }

  private boolean isLevel(Layout small) {
    Map<String, Integer> copies = copiesByStore(small);
    double mean = 3.0 * OBJECTS / 12;
    return copies.size() == 12
        && copies.values().stream().allMatch(it -> Math.abs(it / mean - 1) <= 0.25);
  }

  private Map<String, Integer> copiesByStore(Layout small) {
    Layout layout = cluster.newest();
    Map<String, Integer> copies = new HashMap<>();
    for (int object = 0; object < OBJECTS; object++) {
      String name = "tape/" + object;
      Group shard =
          layout.group(layout.shardOf(small.shardForNew(name, REGIONS.get(object % 3)), name));
      shard.getMembersList().forEach(store -> copies.merge(store, 1, Integer::sum));
    }
    return copies;
  }

  private long percentile(double percent) {
    List<Long> sorted = millisAboveFloor.stream().sorted().toList();
    return sorted.get((int) ((sorted.size() - 1) * percent / 100));
  }
}
