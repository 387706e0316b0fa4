package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Report;
import io.tenure.wire.ReportAnswer;
import io.tenure.wire.Reports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The nodes that report through this one. It passes their reports up, and the map down. */
final class Dependents {
  private static final long FORGET_NANOS = Duration.ofSeconds(3).toNanos();

  private static final class Dependent {
    long version;
    boolean needsIdSecret;
    long heardNanos;
  }

  private record Route(Address dependent, long heardNanos) {}

  private final Context context;
  private final MapCopy copy;
  private final Map<Address, Dependent> dependents = new LinkedHashMap<>();
  private final Map<String, Route> routes = new LinkedHashMap<>();
  private final Map<String, Report> waiting = new LinkedHashMap<>();

  Dependents(Context context, MapCopy copy) {
    this.context = context;
    this.copy = copy;
  }

  void receive(Address from, Reports reports) {
    Dependent dependent = dependents.computeIfAbsent(from, _ -> new Dependent());
    dependent.heardNanos = context.nanoTime();
    dependent.version = reports.getMapVersion();
    dependent.needsIdSecret = reports.getNeedsIdSecret();
    var route = new Route(from, dependent.heardNanos);
    for (Report report : reports.getReportsList()) {
      if (report.getSerializedSize() > ReportCheck.LARGEST_REPORT_BYTES) {
        // It would be refused anyway, and could make the others too large to send.
        continue;
      }
      waiting.put(report.getNode().getId(), report);
      routes.put(report.getNode().getId(), route);
    }
    update(from, dependent);
  }

  boolean haveReports() {
    return !waiting.isEmpty();
  }

  /** Each is passed on once and never again, so that none outlives its node. */
  List<Report> takeReports() {
    List<Report> reports = new ArrayList<>(waiting.values());
    waiting.clear();
    long nowNanos = context.nanoTime();
    routes.values().removeIf(route -> nowNanos - route.heardNanos() > FORGET_NANOS);
    dependents.values().removeIf(dependent -> nowNanos - dependent.heardNanos > FORGET_NANOS);
    return reports;
  }

  void passDown(ReportAnswer answer) {
    Route route = routes.remove(answer.getNode());
    if (route != null) {
      context.outbox().send(route.dependent(), MapOffered.newBuilder().addAnswers(answer).build());
    }
  }

  void mapChanged() {
    dependents.forEach(
        (address, dependent) -> {
          if (dependent.version < copy.version()) {
            update(address, dependent);
          }
        });
  }

  private void update(Address address, Dependent dependent) {
    context.outbox().send(address, copy.since(dependent.version, dependent.needsIdSecret).build());
    dependent.version = copy.version();
  }
}
