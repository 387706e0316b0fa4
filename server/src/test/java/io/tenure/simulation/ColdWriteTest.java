package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.host.Host;
import io.tenure.wire.Batch;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write costs when its object is not running. Work is free here, so only waits count. */
class ColdWriteTest {
  /** From region a to the nearest other. */
  private static final int ROUND_TRIP_MILLIS = SimNetwork.roundTripMillis("a", "b");

  private static final List<String> NAMES =
      IntStream.range(0, 41).mapToObj(i -> "till/" + i).toList();

  private final Workbench bench = new Workbench(1, Till.class);
  private final SimCluster cluster = bench.cluster;

  ColdWriteTest() {
    cluster.fixedTurnNanos = 1;
    bench.world.runFor(1000);
    for (SimGroup group : cluster.groups.subList(0, 2)) {
      while (!group.leader().equals(cluster.stores.getFirst())) {
        group.elect();
      }
    }
    bench.world.runFor(10_000);
  }

  @Test
  void objectIsDormant_itsWriteTakesNoFurtherRoundTrip() {
    NAMES.forEach(name -> write(name, ""));
    cluster.hosts.forEach(host -> SimCluster.loopsOf(host).forEach(Host::releaseObjects));
    bench.world.runFor(1000);

    assertThat(medianExcessMillis(NAMES)).isLessThan(ROUND_TRIP_MILLIS / 2);
  }

  @Test
  void nameIsGenerated_itsFirstWriteTakesNoFurtherRoundTrip() {
    List<String> names =
        NAMES.stream()
            .map(it -> it + cluster.layout.generateName("a", bench.world.random))
            .toList();

    // It takes a dozen further steps within the region, and each is about a millisecond here.
    assertThat(medianExcessMillis(names)).isLessThan(ROUND_TRIP_MILLIS);
  }

  @Test
  void nameIsChosen_itsFirstWriteWaitsForNoCommitButTheDirectorys() {
    assertThat(medianExcessMillis(NAMES)).isLessThan(2L * ROUND_TRIP_MILLIS);
  }

  /** They run on the last leader's proof, and the next one hears of them in their first commits. */
  @Test
  void theShardsLeaderChangesWhileChosenNamesStart_noTenancyIsLost() {
    List<Result> results = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      for (String name : NAMES) {
        bench.send(name + "-" + round, "add", Map.of(), "", results::add);
        bench.world.runFor(4);
      }
      SimGroup shard = cluster.groups.get(1);
      SimNode last = shard.leader();
      while (shard.leader().equals(last)) {
        shard.elect();
      }
      bench.world.runFor(3000);
    }

    assertThat(results).hasSize(5 * NAMES.size()).allMatch(it -> it.code() == Code.OK);
    assertThat(cluster.meters.counter("tenure.host.tenancies.lost").count()).isZero();
  }

  @Test
  void theNextLeaderCannotProveAChosenName_theTenancysOtherObjectsComeBack() {
    NAMES.forEach(name -> write(name, ""));
    cluster.network.loses = it -> it instanceof Batch;
    NAMES.forEach(name -> bench.send(name + "-new", "add", Map.of(), "", _ -> {}));
    bench.world.runFor(200);
    cluster.network.loses = it -> it instanceof Question question && question.hasConfirmMap();
    cluster.groups.get(1).elect();
    long startedMillis = bench.nowMillis();

    NAMES.forEach(name -> assertThat(write(name, "").value().toStringUtf8()).isEqualTo("2"));

    assertThat(cluster.meters.counter("tenure.host.tenancies.lost").count()).isPositive();
    assertThat(bench.nowMillis() - startedMillis).isLessThan(10_000);
  }

  /** One host's shares pass to its neighbour. When both are lost, they go to a standby. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void hostsAreLostAndCallsAreResent_theirResultsComeWithTheLeases(int lostHosts) {
    String key = new UUID(bench.nowMillis() << 16 | 0x7000, Long.MIN_VALUE).toString();
    List<SimNode> doomed = cluster.hosts.subList(0, lostHosts);
    List<String> lost =
        NAMES.stream()
            .filter(name -> doomed.contains(cluster.network.nodes.get(write(name, key).owner())))
            .toList();
    doomed.forEach(SimNode::kill);
    bench.world.runFor(2000);

    assertThat(lost.stream().map(name -> write(name, key).value().toStringUtf8()))
        .containsOnly("1");
    assertThat(cluster.meters.counter("tenure.host.key.lookups").count()).isZero();
  }

  /** The calls come in a bunch once home's tenancies have ended, and none is claimed in the log. */
  @Test
  void allHostsAtHomeAreLost_theStandbyStartsEvenItsFirstObjectsFromLooks() {
    NAMES.forEach(name -> write(name, ""));
    cluster.hosts.subList(0, 2).forEach(SimNode::kill);
    bench.world.runFor(2000);

    assertThat(claimsInTheLogForWritesTo(NAMES)).isZero();
  }

  /**
   * The neighbour is idle, so no result of a batch would tell it of its new shares in time. A call
   * may still overtake the shard's word.
   */
  @Test
  void oneHostIsLost_itsIdleNeighbourStartsItsObjectsFromLooks() {
    SimNode doomed = cluster.hosts.getFirst();
    List<String> lost =
        NAMES.stream().filter(name -> write(name, "").owner().equals(doomed.info.getId())).toList();
    doomed.kill();

    assertThat(claimsInTheLogForWritesTo(lost)).isLessThan(lost.size() / 4.0);
  }

  private double claimsInTheLogForWritesTo(List<String> objects) {
    double before = claimsInTheLog();
    List<Result> results = new ArrayList<>();
    objects.forEach(name -> send(name, "", results::add));
    bench.world.runFor(5000);
    assertThat(results).isNotEmpty().hasSameSizeAs(objects).allMatch(it -> it.code() == Code.OK);
    return claimsInTheLog() - before;
  }

  private double claimsInTheLog() {
    return cluster.meters.counter("tenure.host.claims").count()
        - cluster.meters.counter("tenure.host.claims.inherited").count();
  }

  /** How much longer a first write takes than one that follows it at once. */
  private long medianExcessMillis(List<String> names) {
    return names.stream()
        .map(
            name -> {
              long firstMillis = writeMillis(name);
              return firstMillis - writeMillis(name);
            })
        .sorted()
        .toList()
        .get(names.size() / 2);
  }

  private long writeMillis(String object) {
    long startedMillis = bench.nowMillis();
    write(object, "");
    return bench.nowMillis() - startedMillis;
  }

  private void send(String object, String key, Consumer<Result> then) {
    var add = new Invocation(object, "add", ByteString.copyFromUtf8("{}"), false, key, "", false);
    cluster.laneOf(cluster.edges.getFirst()).call(new Client(), add, then);
  }

  private Result write(String object, String key) {
    List<Result> results = new ArrayList<>();
    send(object, key, results::add);
    while (results.isEmpty()) {
      bench.world.runFor(1);
    }
    assertThat(results.getFirst().code()).isEqualTo(Code.OK);
    return results.getFirst();
  }
}
