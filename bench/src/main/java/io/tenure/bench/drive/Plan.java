package io.tenure.bench.drive;

import io.tenure.bench.check.Answers;
import io.tenure.bench.check.Ledgers;
import io.tenure.bench.check.Payloads;
import io.tenure.bench.workload.Geography;
import io.tenure.bench.workload.Population;
import io.tenure.bench.workload.Schedule;
import io.tenure.bench.workload.Seating;
import io.tenure.bench.workload.Workload;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** What all the lanes of one generator share. {@code edges} has a list for every region. */
public record Plan(
    Workload workload,
    Geography geography,
    List<List<URI>> edges,
    Population population,
    Seating seating,
    Payloads payloads,
    Answers answers,
    Ledgers ledgers,
    Outage outage,
    long scheduleSeed) {

  /** Clients sit in the regions that have edges in {@code edgesByRegion}. */
  public static Plan of(
      Workload workload,
      Geography geography,
      Map<String, List<URI>> edgesByRegion,
      Outage.Victims victims,
      String namePrefix,
      long seed) {
    Schedule.requireEnoughDormant(workload);
    List<List<URI>> edges =
        IntStream.range(0, geography.size())
            .mapToObj(region -> edgesByRegion.getOrDefault(geography.name(region), List.of()))
            .toList();
    List<Integer> clientRegions =
        IntStream.range(0, edges.size()).filter(i -> !edges.get(i).isEmpty()).boxed().toList();
    SplittableRandom random = new SplittableRandom(seed);
    Population population = new Population(workload, namePrefix, geography.size(), clientRegions);
    Workload.Content content = workload.content();
    Payloads payloads = new Payloads(content.medianBytes(), content.p99Bytes(), random);
    return new Plan(
        workload,
        geography,
        edges,
        population,
        new Seating(workload, population, random),
        payloads,
        new Answers(payloads, content),
        new Ledgers(population, workload.census().named()),
        new Outage(victims, workload.census().active()),
        random.nextLong());
  }

  /** All, unless a few objects are called only from their homes. */
  int edgesInUse() {
    Workload.Shares shares = workload.shares();
    int homes = shares.remote() + shares.fresh() > 0 ? edges.size() : workload.census().named();
    return edges.stream().mapToInt(List::size).filter(count -> count > 0).limit(homes).sum();
  }

  Schedule newSchedule() {
    return new Schedule(workload, population, seating, new SplittableRandom(scheduleSeed));
  }
}
