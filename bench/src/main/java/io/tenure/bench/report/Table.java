package io.tenure.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** A report for people to read, with the headline last. */
public final class Table {
  private static final double[] PERCENTILES = {50, 99, 99.9, 100};
  private static final double TOLERABLE_LATENESS_MILLIS = 5;

  private static final int HELD_UP_MILLIS = 500;
  private static final int REASONS_SHOWN = 12;

  private final Report report;
  private final Tally tally;
  private final StringBuilder text = new StringBuilder();

  private Table(Report report) {
    this.report = report;
    this.tally = report.tally();
  }

  public static String of(Report report) {
    Table table = new Table(report);
    if (report.isScored()) {
      table.addWaits();
      table.addCircumstances();
      table.tally.aftermaths().forEach(table::addOutage);
      table.addFailures();
      table.addWarnings();
      table.addHeadline();
    } else {
      table.addWrongAnswers();
    }
    return table.text.toString();
  }

  private void addWrongAnswers() {
    tally.wrongExamples().forEach(example -> line("wrong: " + example));
    line("NO SCORE: " + tally.wrongAnswers() + " wrong answers");
  }

  private void addWaits() {
    Report.Subject subject = report.subject();
    line(
        "%s, %s s, round trips %s, seed %d"
            .formatted(
                subject.workload(),
                decimal(subject.measuredSeconds(), 0),
                subject.roundTrips().isEmpty() ? "none" : subject.roundTrips(),
                report.generators().getFirst().seed()));
    line("");
    line("%29s |%-32s |%s".formatted("", " wait, ms", " above the floor, ms"));
    String heads = "%8s%8s%8s%8s".formatted("p50", "p99", "p99.9", "max");
    line("%-10s%11s%8s |%s |%s".formatted("", "count", "failed", heads, heads));
    for (Kind kind : Kind.values()) {
      Waits waits = tally.absolute(kind);
      if (waits.count() > 0) {
        line(
            "%-10s%11d%8d |%s |%s"
                .formatted(
                    kind.label,
                    waits.count(),
                    waits.failed(),
                    row(waits),
                    row(tally.excess(kind))));
      }
    }
    line("");
  }

  private void addCircumstances() {
    line(
        "offered    %s requests/s: %s writes, %s over sockets, %s remote; %d retries"
            .formatted(
                decimal(report.perSecond(tally.get(Count.REQUESTS)), 0),
                share(Count.WRITES),
                share(Count.OVER_SOCKETS),
                share(Count.REMOTE),
                tally.get(Count.RETRIES)));
    line(
        "sockets    %d open, %d lost; %s deliveries/s"
            .formatted(
                tally.get(Count.SOCKETS),
                tally.get(Count.SOCKETS_LOST),
                decimal(report.perSecond(tally.absolute(Kind.DELIVERY).count()), 0)));
    if (tally.get(Count.CROWD_JOINS) > 0) {
      line("crowds     %d further sockets came and went".formatted(tally.get(Count.CROWD_JOINS)));
    }
    Timeline.Window worst = report.worstTenSeconds();
    line(
        "worst      the ten seconds from %d s after the warm-up began; the generator was late by %s ms at most"
            .formatted(worst.firstSecond(), decimal(worst.lateMillis(), 1)));
    line(
        "epochs     %d changes on active objects, by release or by failover"
            .formatted(tally.get(Count.EPOCH_CHANGES)));
    if (!report.figures().isEmpty()) {
      StringJoiner figures = new StringJoiner("; ", "cluster    ", "");
      report.figures().forEach((figure, value) -> figures.add(value + " " + figure.label));
      line(figures.toString());
    }
    line(
        "generator  %s cores in %d processes; late by %s ms at p99, %s at most"
            .formatted(
                decimal(report.generatorCores(), 2),
                report.generators().size(),
                decimal(tally.lateness().percentileMillis(99), 1),
                decimal(tally.lateness().percentileMillis(100), 1)));
    StringJoiner servers = new StringJoiner(", ", "servers    ", " cores");
    report.serverCores().forEach((node, cores) -> servers.add(node + " " + decimal(cores, 2)));
    line(servers.setEmptyValue("servers    CPU not measured: elsewhere, or one died").toString());
  }

  private void addOutage(String victim, Aftermath aftermath) {
    Waits recovery = aftermath.recovery();
    line(
        recovery.count() == 0
            ? "lost       %s, with no active object".formatted(victim)
            : "lost       %s, with %d active objects: %s"
                .formatted(victim, recovery.count(), comeback(recovery)));
    if (aftermath.delay().count() > 0) {
      line(
          "           counted from when it struck: %s to %s s after it was due, as %d generators saw it"
              .formatted(
                  decimal(aftermath.delay().percentileMillis(0) / 1000, 2),
                  decimal(aftermath.delay().percentileMillis(100) / 1000, 2),
                  aftermath.delay().count()));
    }
    if (recovery.count() > 0) {
      addQueue(aftermath);
    }
    Waits others = aftermath.bystanders();
    line(
        "others     %d warm writes since, %d failed; p50 %s and p99 %s ms above the floor"
            .formatted(
                others.count(),
                others.failed(),
                decimal(others.percentileMillis(50), 1),
                decimal(others.percentileMillis(99), 1)));
    addAll("requests", aftermath.requests());
    addAll("deliveries", aftermath.deliveries());
  }

  private void addQueue(Aftermath aftermath) {
    if (aftermath.queue().count() == 0) {
      line("queue      none of the writes that brought them back waited for a connection");
      return;
    }
    line(
        "queue      %d of the writes that brought them back waited for a connection: p50 %s s, at most %s; they then took %s s, at most %s"
            .formatted(
                aftermath.queue().count(),
                seconds(aftermath.queue(), 50),
                seconds(aftermath.queue(), 100),
                seconds(aftermath.afterQueue(), 50),
                seconds(aftermath.afterQueue(), 100)));
    line("           less that wait, at best: " + comeback(aftermath.recoveryLessQueue()));
  }

  private static String comeback(Waits times) {
    return "half back after %s s, 99%% after %s, the last after %s"
        .formatted(seconds(times, 50), seconds(times, 99), seconds(times, 100));
  }

  private void addAll(String what, Waits waits) {
    if (waits.count() > 0) {
      line(
          "all        %d %s since, %d failed; %d were over %d ms above the floor, and the longest %s s"
              .formatted(
                  waits.count(),
                  what,
                  waits.failed(),
                  waits.count() - waits.countWithin(HELD_UP_MILLIS),
                  HELD_UP_MILLIS,
                  seconds(waits, 100)));
    }
  }

  private void addFailures() {
    List<Failures.Reason> reasons = tally.failures().commonestFirst();
    for (Failures.Reason each : reasons.subList(0, Math.min(reasons.size(), REASONS_SHOWN))) {
      line("failed     " + each.count() + " times " + each.reason());
      line("           such as " + each.example());
    }
    if (reasons.size() > REASONS_SHOWN) {
      line("           --json has %d further reasons".formatted(reasons.size() - REASONS_SHOWN));
    }
  }

  private static String seconds(Waits waits, double percent) {
    return decimal(waits.percentileMillis(percent) / 1000, 2);
  }

  private void addWarnings() {
    if (tally.lateness().percentileMillis(99) > TOLERABLE_LATENESS_MILLIS) {
      line("warning    the generator ran late, and its lateness is part of every wait");
    }
    if (report.missingParts() > 0) {
      line("warning    %d generators' reports are missing".formatted(report.missingParts()));
    }
    warn(Count.UNSENT, "requests were not sent, since their generator began late");
    warn(Count.QUEUED, "requests waited for a free connection (the setting 'connections')");
    warn(Count.CROWD_UNGREETED, "sockets of a crowd left without ever having been greeted");
    warn(Count.NOT_DORMANT, "dormant objects had not been released, and count as warm");
    // After a kill, clients and objects may be nearer to each other than the workload put them.
    if (tally.aftermaths().isEmpty()) {
      warn(Count.BELOW_FLOOR, "waits were below their floor: are the round trips right?");
    }
  }

  private void warn(Count count, String what) {
    if (tally.get(count) > 0) {
      line("warning    " + tally.get(count) + " " + what);
    }
  }

  private void addHeadline() {
    line("");
    line("achieved: " + decimal(report.achievedRate(), 0) + " requests/s");
    // Rounded down, so that a single failure never shows as 100.
    line("success: " + decimal(Math.floor(report.successPercent() * 1e4) / 1e4, 4) + " %");
    if (!report.serverCores().isEmpty()) {
      line("server cores: " + decimal(report.totalServerCores(), 2));
      line("server CPU per request: " + decimal(report.serverMicrosPerRequest(), 1) + " us");
    }
    if (tally.excess(Kind.WARM_WRITE).count() > 0) {
      line("worst ten seconds' p99: " + decimal(report.worstTenSeconds().p99Millis(), 1) + " ms");
    }
    for (Kind kind : new Kind[] {Kind.DELIVERY, Kind.COLD_WRITE, Kind.WARM_WRITE}) {
      if (tally.excess(kind).count() > 0) {
        String millis = decimal(tally.excess(kind).percentileMillis(99), 1);
        line(kind.label + " p99 above the floor: " + millis + " ms");
      }
    }
  }

  private static String row(Waits waits) {
    StringBuilder row = new StringBuilder();
    for (double percent : PERCENTILES) {
      row.append("%8s".formatted(decimal(waits.percentileMillis(percent), 1)));
    }
    return row.toString();
  }

  private String share(Count count) {
    return decimal(100.0 * tally.get(count) / Math.max(1, tally.get(Count.REQUESTS)), 1) + "%";
  }

  private static String decimal(double number, int places) {
    return Double.isInfinite(number)
        ? "inf"
        : String.format(Locale.ROOT, "%." + places + "f", number);
  }

  private void line(String line) {
    text.append(line).append('\n');
  }
}
