package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dseed=N} replays one seed, and {@code -Dseeds=N} tries more of them. */
class SimulationTest {
  private static final List<String> RARE_PATHS =
      List.of(
          "tenure.edge.redirects",
          "tenure.edge.shared.gets",
          "tenure.edge.shared.socket.reads",
          "tenure.host.hibernations",
          "tenure.host.key.lookups",
          "tenure.host.loads",
          "tenure.host.tenancies.lost",
          "key_expired",
          "rejected",
          "timeout",
          "unavailable");

  @Test
  void underAnyFaults_everyPromiseHolds() {
    if (Long.getLong("seed") != null) {
      Simulation.run(Long.getLong("seed"));
      return;
    }
    Map<String, Double> totals = new ConcurrentSkipListMap<>();

    LongStream.rangeClosed(1, Long.getLong("seeds", 3000))
        .parallel()
        .mapToObj(seed -> (Simulation.Summary) Simulation.run(seed))
        .forEach(
            run -> run.counts().forEach((path, count) -> totals.merge(path, count, Double::sum)));

    System.out.println("Simulated: " + totals);
    assertThat(RARE_PATHS).allSatisfy(path -> assertThat(totals.get(path)).isGreaterThan(100));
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
