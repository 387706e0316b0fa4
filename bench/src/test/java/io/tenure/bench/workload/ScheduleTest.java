package io.tenure.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tenure.bench.workload.Request.Target;
import io.tenure.bench.workload.Seating.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
    Popularity popularity = new Popularity(500_000, 0.9, 100, 0.1);
    double first = popularity.shareBefore(1);
    double later = popularity.shareBefore(901) - popularity.shareBefore(900);

    assertThat(first / later).isCloseTo(Math.pow(10, 0.9), withinPercentage(0.1));
    assertThat(popularity.rankAt(popularity.shareBefore(900) + later / 2)).isEqualTo(900);
    assertThat(popularity.objectAt(195, 100, 200, 60_000_000_000L)).isEqualTo(105);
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

  private double seconds() {
    return requests.getLast().dueNanos() / 1e9;
  }

  private void assertShare(double expected, Predicate<Request> which) {
    assertThat((double) requests.stream().filter(which).count() / requests.size())
        .isCloseTo(expected, withinPercentage(5));
  }
}
