package io.tenure.bench.room;

import io.tenure.bench.drive.Footprint;
import io.tenure.bench.room.RoomSettings.Kind;
import io.tenure.bench.scenario.Findings;
import java.util.Locale;
import java.util.Map;

/** Collects what a room's run has measured, and turns it into figures. */
final class RoomReport {
  final Hearing hearing;

  private final RoomSettings settings;
  private Map<String, Double> serverCores = Map.of();
  private double listenerCores;
  private Footprint growth;

  RoomReport(RoomSettings settings) {
    this.settings = settings;
    hearing = new Hearing(settings);
  }

  static String label(Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  void cores(Map<String, Double> servers, double listeners) {
    serverCores = servers;
    listenerCores = listeners;
  }

  void memory(Footprint growthOfEdges) {
    growth = growthOfEdges;
  }

  void addTo(Findings findings) {
    findings.add(
        "joined",
        "%d of %d in %.1f s, after %d failed connects and %d refused reads; each in %s",
        hearing.joins.count(),
        settings.sockets(),
        hearing.joinedAt.percentileMillis(100) / 1e3,
        hearing.failedConnects,
        hearing.refusedReads,
        Findings.percentiles(hearing.joins));
    for (int phase = 0; phase < settings.phases().size(); phase++) {
      addPhase(findings, phase);
    }
    findings.add(
        "cores",
        serverCores.isEmpty() ? "listeners %2$.1f" : "servers %.1f, listeners %.1f",
        serverCores.values().stream().mapToDouble(cores -> cores).sum(),
        listenerCores);
    if (growth != null) {
      findings.add(
          "idle socket",
          "%.1f KiB at its edge (%.1f live heap, %.1f direct); the resident set grew by %.1f KiB",
          (growth.liveHeap() + growth.direct()) / settings.sockets(),
          growth.liveHeap() / settings.sockets(),
          growth.direct() / settings.sockets(),
          growth.resident() / settings.sockets());
    }
    serverCores.forEach(findings.detail().putObject("serverCores")::put);
    hearing.write(findings.detail());
  }

  private void addPhase(Findings findings, int index) {
    RoomSettings.Phase phase = settings.phases().get(index);
    Hearing.Phase heard = hearing.phases.get(index);
    String aboveFloor = Findings.percentiles(heard.aboveFloor) + " above the floor";
    String lost = heard.socketsLost + " sockets lost";
    switch (phase.kind()) {
      case JOINING -> findings.add(label(phase.kind()), "%s; %s", aboveFloor, lost);
      case STEADY -> {
        findings.add(label(phase.kind()), "%s; %s", aboveFloor, lost);
        findings.add(
            "deliveries",
            "%d, or %.0f/s; absolute %s",
            heard.absolute.count(),
            heard.absolute.count() * 1e9 / settings.countedNanos(index),
            Findings.percentiles(heard.absolute));
      }
      case OWNER_KILLED, EDGE_KILLED ->
          findings.add(
              label(phase.kind()),
              "%d heard a later post within %.1f s; %s; longest wait %.1f s",
              heard.firstEvent.count(),
              heard.firstEvent.percentileMillis(100) / 1e3,
              lost,
              heard.absolute.percentileMillis(100) / 1e3);
    }
  }
}
