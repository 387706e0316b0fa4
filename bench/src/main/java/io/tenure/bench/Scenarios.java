package io.tenure.bench;

import io.tenure.bench.flood.Flood;
import io.tenure.bench.growth.Growth;
import io.tenure.bench.growth.LargeMove;
import io.tenure.bench.report.Figure;
import io.tenure.bench.room.Room;
import io.tenure.bench.room.Wing;
import io.tenure.bench.scenario.Findings;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.soak.Soak;
import io.tenure.bench.workload.Settings;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Plays a workload whose file names a scenario. */
final class Scenarios {
  private Scenarios() {}

  static Findings play(
      Settings settings, ClusterOptions target, SharingOptions sharing, Scenario.Means means)
      throws IOException, InterruptedException {
    Scenario scenario =
        switch (settings.text("scenario")) {
          case "flood" -> new Flood(settings, means);
          case "soak" -> new Soak(settings, means);
          case "growth" -> new Growth(settings, means);
          case "large-move" -> new LargeMove(settings, means);
          case "room" -> room(settings, sharing, means);
          default ->
              throw new IllegalArgumentException(
                  "there is no scenario '%s'".formatted(settings.text("scenario")));
        };
    if (target.devOptions == null) {
      return play(scenario, target.resolve(target.file));
    }
    String options = target.devOptions + " " + scenario.devOptions();
    means.log().accept("starting ./tenure dev " + options);
    try (DevCluster dev = new DevCluster(target.devRoot(means.root()), options, target.devCores)) {
      Findings findings = play(scenario, target.resolve(dev.awaitReady()));
      if (findings.isScored()) {
        dev.discardFolderOnClose();
      }
      return findings;
    }
  }

  private static Findings play(Scenario scenario, Cluster cluster)
      throws IOException, InterruptedException {
    // The parts of a room would each ask every node in turn, and be late for their start.
    var meters = new Meters(scenario instanceof Wing ? List.of() : cluster.nodes());
    Findings findings = scenario.play(cluster.site());
    Map<Figure, Long> changes = meters.changes();
    if (changes.containsKey(Figure.TERMS_BEGUN) && changes.containsKey(Figure.TENANCIES_LOST)) {
      findings.add(
          "stability",
          "%d terms begun, %d tenancies lost",
          changes.get(Figure.TERMS_BEGUN),
          changes.get(Figure.TENANCIES_LOST));
    }
    return findings;
  }

  private static Scenario room(Settings settings, SharingOptions sharing, Scenario.Means means) {
    Part part = sharing.part();
    if (part.count() == 1) {
      return new Room(settings, means);
    }
    if (sharing.start() == null) {
      throw new IllegalArgumentException("the parts of a room need the same --start-at");
    }
    return new Wing(settings, means, part.number() - 1, part.count(), sharing.start());
  }
}
