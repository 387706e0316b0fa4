package io.tenure.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Distance;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrewTest {
  private static final List<String> HOSTS = List.of("a1", "a2", "a3", "b1", "b2");
  private static final List<String> OBJECTS =
      IntStream.range(0, 20_000).mapToObj(i -> "counter/" + i).toList();

  @Test
  void whileAllIsWell_theHostsAtHomeShareTheObjectsByWeight() {
    Map<String, Long> shares = shares(crew(3, 1, 0, 1, 1), _ -> true);

    assertThat(shares).containsOnlyKeys("a1", "a2");
    assertThat(shares.get("a2")).isCloseTo(5_000, withinPercentage(5));
  }

  @Test
  void whenAHostGainsWeight_objectsMoveOnlyToIt() {
    Crew before = crew(3, 1, 0, 1, 1);
    Crew after = crew(3, 1, 1, 1, 1);

    assertThat(OBJECTS)
        .filteredOn(object -> !before.ownerOf(object).equals(after.ownerOf(object)))
        .hasSizeBetween(3_800, 4_200)
        .allMatch(object -> after.ownerOf(object).orElseThrow().equals("a3"));
  }

  @Test
  void whenAHostIsOut_itsObjectsAreSpreadEvenlyOverTheOthersAndTheSpares() {
    Map<String, Long> shares = shares(crew(3, 1, 0, 1, 1), host -> !host.equals("a1"));

    assertThat(shares).containsOnlyKeys("a2", "a3");
    assertThat(shares.get("a3")).isCloseTo(7_500, withinPercentage(5));
  }

  @Test
  void whenHomeIsOut_theStandbysShareTheObjectsByWeight() {
    Map<String, Long> shares = shares(crew(3, 1, 0, 1, 4), host -> host.startsWith("b"));

    assertThat(shares.get("b1")).isCloseTo(4_000, withinPercentage(5));
  }

  private static Map<String, Long> shares(Crew crew, Predicate<String> isUsable) {
    return OBJECTS.stream()
        .collect(groupingBy(object -> crew.choose(object, isUsable).orElseThrow(), counting()));
  }

  private static Crew crew(Integer... weights) {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    HOSTS.forEach(
        id -> map.addNodes(NodeInfo.newBuilder().setId(id).setRegion(id.substring(0, 1))));
    map.addDistances(
        Distance.newBuilder().setFromRegion("a").setToRegion("b").setRoundTripMillis(30));
    map.addGroups(
        Group.newBuilder().setHome("a").addAllHosts(HOSTS).addAllWeights(List.of(weights)));
    return new Layout(map.build()).crew(0);
  }
}
