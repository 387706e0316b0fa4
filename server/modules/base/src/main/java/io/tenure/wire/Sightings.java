package io.tenure.wire;

/** What an overview of the cluster shows of each node. */
public final class Sightings {
  private Sightings() {}

  /** Marks the node as alive, and adds what its report says. */
  public static void addReport(Overview.Sighting.Builder sighting, Report report) {
    sighting.setAlive(true).setVitals(report.getVitals());
    report.getLedList().forEach(led -> sighting.addLeads(led.getGroup()));
    report.getLedList().stream()
        .filter(led -> led.getVotersCount() == 2)
        .forEach(sighting::addShrunk);
    report.getLedList().stream()
        .filter(Report.Led::hasPurges)
        .forEach(led -> sighting.putPurges(led.getGroup(), led.getPurges()));
  }
}
