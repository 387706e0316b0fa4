package io.tenure.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded histories of whole clusters. {@link Fleet} checks the invariants after every step. */
@Execution(ExecutionMode.CONCURRENT)
class PlannerPropertiesTest {
  private static final Map<String, String> NEAREST =
      new TreeMap<>(Map.of("a", "b", "b", "a", "c", "d", "d", "c", "e", "d"));
  private static final List<String> REGIONS = List.copyOf(NEAREST.keySet());

  private final Fleet fleet = new Fleet(new Policy(3, 6, 1, Duration.ofSeconds(30)));
  private final Spread spread = new Spread(fleet);

  static Stream<Arguments> sizesAndSeeds() {
    return Stream.of(seeds(10, 10), seeds(100, 4), seeds(1000, 2)).flatMap(it -> it);
  }

  private static Stream<Arguments> seeds(int nodes, int count) {
    return IntStream.range(0, count).mapToObj(seed -> Arguments.of(nodes, seed));
  }

  @ParameterizedTest
  @MethodSource("sizesAndSeeds")
  void whenAllStartWithinAMinute_theyAreWellLaidOutAfterFewMoves(int nodes, int seed) {
    List<String> ids = ids(nodes);
    Collections.shuffle(ids, new Random(seed));
    if (seed % 2 == 1) {
      ids.sort(Comparator.comparingInt(id -> id.charAt(0)));
    }

    for (int second = 0; second < 60; second++) {
      ids.subList(nodes * second / 60, nodes * (second + 1) / 60).forEach(fleet::join);
      fleet.run(1);
    }
    fleet.settle();

    assertWellLaidOut();
    assertThat(spread.replicas(_ -> true).getMax()).isLessThanOrEqualTo(4);
    assertThat(fleet.movesStarted).isLessThan(40);
  }

  @ParameterizedTest
  @MethodSource("sizesAndSeeds")
  void whenNodesJoinDieAndDrain_theMapSettlesWellLaidOut(int nodes, int seed) {
    var random = new Random(seed);
    ids(nodes).forEach(fleet::join);
    fleet.traffic = shard -> new Random(shard.getId()).nextInt(2_000, 6_000);
    fleet.settle();

    for (int step = 0; step < 30; step++) {
      List<String> serving =
          fleet.running.keySet().stream()
              .filter(id -> id.matches(".*(host|store).*") && fleet.layout().isServing(id))
              .toList();
      String id = serving.get(random.nextInt(serving.size()));
      String kind = id.replaceAll("[0-9]", "");
      boolean isLastOfItsKind = serving.stream().filter(it -> it.startsWith(kind)).count() == 1;
      switch (isLastOfItsKind ? 0 : random.nextInt(6)) {
        case 0, 1 -> fleet.join(kind + (nodes + step));
        case 2 -> killUnlessAQuorumGoes(id);
        case 3 -> fleet.mark(id, NodeInfo.State.DRAINING);
        case 4 -> restart(id, random.nextInt(45));
        default -> fleet.changeCoordinator();
      }
      fleet.run(1 + random.nextInt(10));
    }
    fleet.settle();

    assertWellLaidOut();
    List<Group> settled = fleet.groups();
    fleet.changeCoordinator();
    fleet.run(1);
    assertThat(fleet.groups()).as("a new coordinator agrees").isEqualTo(settled);
  }

  private void killUnlessAQuorumGoes(String id) {
    boolean isSafe =
        fleet.groups().stream()
            .map(it -> Stream.concat(it.getMembersList().stream(), Stream.of(it.getLeaving())))
            .map(named -> named.filter(node -> !node.isEmpty()).toList())
            .allMatch(named -> !named.contains(id) || fleet.running.keySet().containsAll(named));
    if (isSafe) {
      fleet.running.remove(id);
    }
  }

  private void restart(String id, int seconds) {
    fleet.running.remove(id);
    fleet.run(seconds);
    fleet.join(id);
  }

  private void assertWellLaidOut() {
    for (Group group : fleet.groups()) {
      assertThat(group.getLeaving() + group.getHindrance()).isEmpty();
      assertThat(Stream.concat(group.getMembersList().stream(), group.getHostsList().stream()))
          .allMatch(node -> fleet.running.containsKey(node) && fleet.layout().isServing(node));
      assertThat(group.getMembers(0)).startsWith(group.getHome());
      assertThat(group.getMembers(1)).startsWith(NEAREST.get(group.getHome()));
    }
    assertThat(fleet.layout().groups(Group.Kind.PARTITION).stream().map(Group::getHome))
        .containsExactlyInAnyOrder("b", "b", "b", "d", "d", "d");
    for (String region : REGIONS) {
      var leaders = spread.leaders(region);
      var replicas = spread.replicas(Spread.in(region));
      assertThat(leaders.getMin()).isPositive().isGreaterThanOrEqualTo(leaders.getMax() - 1);
      assertThat(replicas.getMax() - replicas.getMin()).isLessThanOrEqualTo(1);
      assertThat(spread.peakOverMean(region, region)).isLessThan(1.35);
      assertThat(spread.mostAddedOverEvenShare(region, NEAREST.get(region))).isLessThan(1.35);
      for (String refuge : spread.refuges(region)) {
        assertThat(spread.peakOverMean(region, refuge)).isLessThan(1.35);
      }
    }
    assertThat(spread.pairs().getAverage()).isLessThan(2.5);
  }

  /** A few large nodes are host and store at once. Of many, 25% are hosts and 15% stores. */
  private static List<String> ids(int nodes) {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < nodes; i++) {
      int place = i / REGIONS.size() % 20;
      String roles = nodes <= 20 ? "host-store" : place < 5 ? "host" : place < 8 ? "store" : "edge";
      ids.add("%s-%s-%d".formatted(REGIONS.get(i % REGIONS.size()), roles, i));
    }
    return ids;
  }
}
