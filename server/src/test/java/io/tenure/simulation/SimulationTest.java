package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** {@code -Dseed=N} replays one seed, and {@code -Dseeds=N} tries more of them. */
@Isolated("it takes every core")
class SimulationTest {
  private static final List<String> RARE_PATHS =
      List.of(
          "tenure.edge.redirects",
          "tenure.edge.shared.gets",
          "tenure.edge.shared.socket.reads",
          "tenure.edge.shed",
          "tenure.host.refusals",
          "tenure.host.calls.expired",
          "tenure.host.hibernations",
          "tenure.host.key.lookups",
          "tenure.host.loads",
          "tenure.host.tenancies.lost",
          "key_expired",
          "overtaken reads",
          "rejected",
          "resets",
          "sockets ahead",
          RecoveryWatch.JUDGED,
          "timeout",
          "unavailable");

  @Test
  void underAnyFaults_everyPromiseHolds() {
    // -Dseed=N replays one seed in place of 3,000. Off because it then checks little. Set it to
    // study a failure. Not measured, and no journal entry treats it.
    if (Long.getLong("seed") != null) {
      Simulation.run(Long.getLong("seed"));
      return;
    }
    assertTakes(RARE_PATHS, LongStream.rangeClosed(1, Long.getLong("seeds", 3000)));
  }

  @Test
  void withHostsShortOfMemory_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_SHORT_OF_MEMORY;
    assertTakes(
        List.of("tenure.host.evictions", "tenure.host.memory.refusals", "overloaded"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 4));
  }

  @Test
  void withNamesCreatedInTwoRegionsAtOnce_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_RACES;
    assertTakes(
        List.of("claimed in vain"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 6));
  }

  @Test
  void withSeveralLoopsInEachHost_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_LOOPS;
    assertTakes(
        List.of("tenure.edge.redirects", "tenure.host.tenancies.lost"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 10));
  }

  @Test
  void withEdgesThatSeldomHaveAHint_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_LANES;
    assertTakes(
        List.of(
            "tenure.edge.guesses.wrong",
            "tenure.host.guesses.known",
            "tenure.host.homes.found",
            "tenure.host.homes.missed",
            "tenure.host.guesses.given.up",
            "claimed in vain"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 10));
  }

  @Test
  void withHostsHandingOverAmidFaults_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_RESTARTS;
    assertTakes(
        List.of("handed over", "stopped at the limit"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 4));
  }

  @Test
  void withHostsGainingAndLosingShardsAmidFaults_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_RESTAFFING;
    assertTakes(
        List.of("tenure.host.handovers"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 20));
  }

  @Test
  void withObjectsInheritedByShare_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_SHARES;
    assertTakes(
        List.of("tenure.host.claims.inherited", "tenure.host.shares.contested"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 6));
  }

  @Test
  void withBurstsOfRivalClaims_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_BURSTS;
    assertTakes(
        List.of("tenure.host.claims.inherited"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 10));
  }

  @Test
  void withObjectsMovingBetweenShards_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_MOVES;
    assertTakes(
        List.of("moved", "stayed", "tenure.host.claims.inherited", "claimed in vain"),
        LongStream.range(first, first + Long.getLong("seeds", 3000) / 6));
  }

  @Test
  void withShardsThatDoubtTheirPeers_everyPromiseHolds() {
    long first = Simulation.FIRST_SEED_WITH_PROOFS;
    assertTakes(
        List.of("moved"), LongStream.range(first, first + Long.getLong("seeds", 3000) / 50));
  }

  @Test
  void withSitesBehindGateways_everyPromiseHolds() {
    long first = SimCluster.FIRST_SEED_WITH_SITES;
    long count = Long.getLong("seeds", 3000) / 6;
    LongStream lasting =
        LongStream.range(first + count, first + count * 3)
            .filter(seed -> Weather.draw(new World(seed)).hasLastingFaults());
    assertTakes(
        List.of(
            "tenure.gateway.guesses.passed.on",
            "tenure.edge.gateways.lost",
            "tenure.edge.subscriptions.moved",
            RecoveryWatch.JUDGED),
        LongStream.of(
            LongStream.concat(LongStream.range(first, first + count), lasting).toArray()));
  }

  /** With {@code -Dseed=N}, it replays that seed on the real Raft. */
  @Test
  void withTheRealRaft_everyPromiseHolds() {
    if (Long.getLong("seed") != null) {
      Simulation.run(Long.getLong("seed"), /* runsRaft= */ true);
      return;
    }
    long count = Long.getLong("seeds", 3000) / 30;
    LongStream seeds =
        LongStream.of(
                1, 1 + count, Simulation.FIRST_SEED_WITH_RESTARTS, Simulation.FIRST_SEED_WITH_MOVES)
            .flatMap(first -> LongStream.range(first, first + count));
    // Recovery can be judged only while a fault lasts, which it does in a quarter of the seeds.
    LongStream lasting =
        LongStream.range(1 + 2 * count, 1 + 7 * count)
            .filter(seed -> Weather.draw(new World(seed)).hasLastingFaults());
    assertTakes(
        List.of("terms led with Raft", "tenure.host.tenancies.lost", "moved", RecoveryWatch.JUDGED),
        LongStream.of(LongStream.concat(seeds, lasting).toArray()),
        seed -> Simulation.run(seed, /* runsRaft= */ true));
  }

  private static void assertTakes(List<String> rarePaths, LongStream seeds) {
    assertTakes(rarePaths, seeds, seed -> (Simulation.Summary) Simulation.run(seed));
  }

  private static void assertTakes(
      List<String> rarePaths, LongStream seeds, LongFunction<Simulation.Summary> play) {
    Map<String, Double> totals = new ConcurrentSkipListMap<>();

    Stream<Simulation.Summary> runs = seeds.parallel().mapToObj(play);
    Consumer<Simulation.Summary> add =
        run -> run.counts().forEach((path, count) -> totals.merge(path, count, Double::sum));

    // A stream runs in its caller's pool, and JUnit's has only a few threads.
    try (var everyCore = new ForkJoinPool()) {
      everyCore.submit(() -> runs.forEach(add)).join();
    }

    System.out.println("Simulated: " + totals);
    assertThat(rarePaths).allSatisfy(path -> assertThat(totals.get(path)).isGreaterThan(100));
  }

  @Test
  void withTheSameSeed_aRunRepeatsExactly() {
    for (long seed = 1; seed <= 20; seed++) {
      assertThat(Simulation.run(seed))
          .isEqualTo(Simulation.run(seed))
          .isNotEqualTo(Simulation.run(-seed));
    }
  }
}
