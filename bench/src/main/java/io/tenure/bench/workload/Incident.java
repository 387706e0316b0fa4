package io.tenure.bench.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The loss of a node or a region. Times count from the warm-up's start. One that comes from {@code
 * outside} may be late, and a region may be cut off {@code withClients}.
 */
public record Incident(
    String label,
    String victim,
    Duration at,
    Optional<Duration> until,
    boolean outside,
    boolean withClients) {
  private static final Pattern FORM =
      Pattern.compile("([^@+]+)(\\+clients)?@(\\d{1,6})s(?:\\.\\.(\\d{1,6})s)?");

  /** The run's own kill, or else the faults that it has been told of, in their order. */
  static List<Incident> of(Settings settings, Workload.Fault kill, Workload.Times times) {
    if (kill.isPlanned() && !settings.text("faults").isEmpty()) {
      throw settings.bad("faults", "empty if there is a kill");
    }
    if (kill.isPlanned()) {
      return List.of(
          new Incident(kill.victim(), kill.victim(), kill.at(), Optional.empty(), false, false));
    }
    List<Incident> incidents = new ArrayList<>();
    Duration previous = Duration.ZERO;
    for (String text : settings.text("faults").split(",", -1)) {
      Matcher form = FORM.matcher(text.strip());
      if (form.matches()) {
        Incident incident = parse(form, times.warmUp());
        if (incident.at.compareTo(previous) < 0 || incident.at.compareTo(times.total()) >= 0) {
          throw settings.bad("faults", "in order, and within the duration");
        }
        previous = incident.at;
        incidents.add(incident);
      } else if (!text.isEmpty()) {
        throw settings.bad("faults", "like a-host-1@10s,b@40s..70s,c+clients@100s");
      }
    }
    return List.copyOf(incidents);
  }

  private static Incident parse(Matcher form, Duration warmUp) {
    return new Incident(
        form.group(),
        form.group(1),
        warmUp.plusSeconds(Long.parseLong(form.group(3))),
        Optional.ofNullable(form.group(4)).map(Long::parseLong).map(warmUp::plusSeconds),
        true,
        form.group(2) != null);
  }
}
