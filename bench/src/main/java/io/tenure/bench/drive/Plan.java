package io.tenure.bench.drive;

import io.tenure.bench.check.Answers;
import io.tenure.bench.check.Ledgers;
import io.tenure.bench.check.Payloads;
import io.tenure.bench.workload.Geography;
import io.tenure.bench.workload.Population;
import io.tenure.bench.workload.Schedule;
import io.tenure.bench.workload.Seating;
import io.tenure.bench.workload.Usage;
import io.tenure.bench.workload.Workload;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** What all the lanes of one generator share. {@code edges} has a list for every region. */
public record Plan(
    Workload workload,
    Geography geography,
    List<List<URI>> edges,
    List<Integer> clientRegions,
    Books.Origin origin,
    Usage earlier,
    Population population,
    Seating seating,
    Payloads payloads,
    Answers answers,
    Ledgers ledgers,
    List<Outage> outages,
    List<Integer> spareConnections,
    long scheduleSeed) {

  /** The cluster as one generator sees it, and each region's connections for lost objects. */
  public record Ground(
      Geography geography,
      List<List<URI>> edges,
      List<Integer> clientRegions,
      List<Outage.Victims> victims,
      List<Integer> spareConnections) {}

  public static Plan of(
      Workload workload, Ground ground, Books.Origin origin, Usage earlier, long seed) {
    Schedule.requireEnoughDormant(workload);
    SplittableRandom random = new SplittableRandom(seed);
    Population population =
        new Population(workload, origin.prefix(), ground.edges().size(), ground.clientRegions());
    Workload.Content content = workload.content();
    Payloads payloads =
        new Payloads(
            content.medianBytes(), content.p99Bytes(), new SplittableRandom(origin.payloadSeed()));
    return new Plan(
        workload,
        ground.geography(),
        ground.edges(),
        ground.clientRegions(),
        origin,
        earlier,
        population,
        new Seating(workload, population, random),
        payloads,
        new Answers(payloads, content),
        new Ledgers(population, workload.census().named()),
        ground.victims().stream()
            .map(victims -> new Outage(victims, ground.edges(), workload.census().active()))
            .toList(),
        ground.spareConnections(),
        random.nextLong());
  }

  public int allConnections() {
    return workload.connections() + spareConnections.stream().mapToInt(each -> each).sum();
  }

  /** Set-up calls from all regions in equal shares, so the one with the most connections counts. */
  int callsToOpenAllConnections() {
    return 2 * (workload.connections() + clientRegions.size() * Collections.max(spareConnections));
  }

  /** All, unless a few objects are called only from their homes. */
  int edgesInUse() {
    Workload.Shares shares = workload.shares();
    int homes = shares.remote() + shares.fresh() > 0 ? edges.size() : workload.census().named();
    return clientRegions.stream().mapToInt(region -> edges.get(region).size()).limit(homes).sum();
  }

  Schedule newSchedule() {
    return new Schedule(workload, population, seating, new SplittableRandom(scheduleSeed))
        .after(earlier);
  }
}
