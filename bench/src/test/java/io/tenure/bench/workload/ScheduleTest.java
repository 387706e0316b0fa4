package io.tenure.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tenure.bench.workload.Request.Target;
import io.tenure.bench.workload.Seating.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleTest {
  private Population population;
  private Seating seating;
  private List<Request> requests;

  @Test
  void peak_hasTheSharesThatItsFileStates() throws IOException {
    draw(load("peak"), List.of(0, 1, 2), 500_000);

    assertThat(seconds()).isCloseTo(5, withinPercentage(1));
    assertShare(0.6, Request::write);
    assertShare(0.5, request -> request.seat() != Request.OVER_HTTP);
    assertShare(0.1, request -> request.region() != population.home(request.object()));
    assertShare(0.02, request -> request.target() == Target.DORMANT);
    assertShare(0.005, request -> request.target() == Target.NEW);
    assertShare(0.5, request -> population.type(request.object()) == Type.COUNTER);
    assertShare(0.3, request -> population.type(request.object()) == Type.CHAT);
    assertThat(
            requests.stream().filter(each -> each.target() != Target.ACTIVE).map(Request::object))
        .doesNotHaveDuplicates();
  }

  @Test
  void peak_seatsItsMembersWhereTheyGetTheDeliveries() throws IOException {
    draw(load("peak"), List.of(0, 1, 2), 500_000);
    Map<Integer, Long> members =
        seating.seats().stream()
            .filter(Seat::member)
            .collect(Collectors.groupingBy(Seat::object, Collectors.counting()));
    long deliveries =
        requests.stream()
            .filter(Request::write)
            .mapToLong(request -> members.getOrDefault(request.object(), 0L))
            .sum();

    assertThat(members.values()).allMatch(size -> size >= 2 && size <= 50);
    assertThat(members.values().stream().mapToLong(size -> size).sum()).isBetween(20_000L, 20_001L);
    assertThat(deliveries / seconds()).isCloseTo(50_000, withinPercentage(5));
  }

  @Test
  void clientsOfOneRegion_stillMakeTheRemoteShare() throws IOException {
    draw(load("peak"), List.of(1), 200_000);

    assertThat(requests).allMatch(request -> request.region() == 1);
    assertShare(0.1, request -> population.home(request.object()) != 1);
  }

  @Test
  void hotCounter_isOneObjectCalledBothWaysFromTheFirstRegion() throws IOException {
    draw(load("hot-counter"), List.of(0, 1, 2), 20_000);

    assertThat(requests).allMatch(each -> each.object() == 0 && each.region() == 0 && each.write());
    assertShare(0.5, request -> request.seat() == Request.OVER_HTTP);
  }

  @Test
  void popularity_followsItsFormulaAndDrifts() {
    Popularity popularity = new Popularity(500_000, 0.9, 100, 0.1, Duration.ZERO);
    double first = popularity.shareBefore(1);
    double later = popularity.shareBefore(901) - popularity.shareBefore(900);

    assertThat(first / later).isCloseTo(Math.pow(10, 0.9), withinPercentage(0.1));
    assertThat(popularity.rankAt(popularity.shareBefore(900) + later / 2)).isEqualTo(900);
    assertThat(popularity.objectAt(195, 100, 200, 60_000_000_000L)).isEqualTo(105);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6, 8, 12})
  void everyLane_hasAnEqualShareOfEachRegionsObjects(int lanes) throws IOException {
    draw(load("counters"), List.of(0, 1, 2), 1);

    Map<List<Integer>, Long> counts =
        IntStream.range(0, 36_000)
            .mapToObj(object -> List.of(object % lanes, population.home(object)))
            .collect(Collectors.groupingBy(pair -> pair, Collectors.counting()));
    assertThat(counts.values())
        .hasSize(3 * lanes)
        .allSatisfy(count -> assertThat(count).isCloseTo(12_000L / lanes, withinPercentage(10)));
  }

  @Test
  void peakChanging_doublesItsRateHalfwayThroughEachMeasuredMinute() throws IOException {
    draw(load("peak-changing").scaled(0.02), List.of(0, 1, 2), 150_000);

    assertThat(between(0, 50).count() / 50.0).isCloseTo(1_000, withinPercentage(3));
    assertThat(between(50, 53).count() / 3.0).isCloseTo(1_500, withinPercentage(5));
    assertThat(between(53, 77).count() / 24.0).isCloseTo(2_000, withinPercentage(3));
    assertThat(between(80, 110).count() / 30.0).isCloseTo(1_000, withinPercentage(3));
  }

  @Test
  void peakChanging_hasOtherPopularNamesAfterEachShift() throws IOException {
    draw(load("peak-changing").scaled(0.1), List.of(0, 1, 2), 150_000);

    assertThat(busiest(23, 24)).containsAnyElementsOf(busiest(24, 25));
    assertThat(busiest(24, 25)).doesNotContainAnyElementsOf(busiest(25, 26));
  }

  @Test
  void peakChanging_callsEachCrowdsRoomWhileTheCrowdIsThere() throws IOException {
    draw(load("peak-changing").scaled(0.02), List.of(0, 1, 2), 150_000);
    Predicate<Request> toFirst = each -> each.object() == seating.inCrowd(0, 0).object();
    Predicate<Request> toSecond = each -> each.object() == seating.inCrowd(1, 0).object();

    assertThat(between(32, 48).filter(toFirst).count() / 16.0).isCloseTo(40, withinPercentage(15));
    assertThat(between(72, 88).filter(toSecond).count() / 16.0).isCloseTo(40, withinPercentage(15));
    assertThat(between(49, 71).filter(toFirst.or(toSecond)).count()).isLessThan(44);
  }

  @ParameterizedTest
  @ValueSource(strings = {"peak", "peak-cluster", "counters", "hot-counter", "smoke"})
  void everyWorkload_runsAtItsRateWhenScaled(String name) throws IOException {
    draw(load(name).scaled(0.1), List.of(0, 1, 2), 20_000);

    assertThat(20_000 / seconds()).isCloseTo(load(name).number("rate") / 10, withinPercentage(3));
  }

  @Test
  void tooFewDormantObjects_areRefused() throws IOException {
    Workload workload = Workload.of(load("peak").with(Map.of("objects.named", "600000")));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Schedule.requireEnoughDormant(workload))
        .withMessageContaining("raise objects.named");
  }

  private static Settings load(String name) throws IOException {
    return Settings.load(name, Path.of("workloads"));
  }

  private void draw(Settings settings, List<Integer> clientRegions, int count) {
    Workload workload = Workload.of(settings);
    Schedule.requireEnoughDormant(workload);
    SplittableRandom random = new SplittableRandom(1);
    population = new Population(workload, "test-", 3, clientRegions);
    seating = new Seating(workload, population, random);
    Schedule schedule = new Schedule(workload, population, seating, random);
    requests = Stream.generate(schedule::next).limit(count).toList();
  }

  private Stream<Request> between(int fromSecond, int toSecond) {
    return requests.stream()
        .filter(each -> each.dueNanos() >= fromSecond * 1e9 && each.dueNanos() < toSecond * 1e9);
  }

  private List<Integer> busiest(int fromSecond, int toSecond) {
    return between(fromSecond, toSecond)
        .collect(Collectors.groupingBy(Request::object, Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
        .limit(10)
        .map(Map.Entry::getKey)
        .toList();
  }

  private double seconds() {
    return requests.getLast().dueNanos() / 1e9;
  }

  private void assertShare(double expected, Predicate<Request> which) {
    assertThat((double) requests.stream().filter(which).count() / requests.size())
        .isCloseTo(expected, withinPercentage(5));
  }
}
