package io.tenure.bench.flood;

import io.tenure.bench.flood.Cast.Role;
import io.tenure.bench.flood.Score.Span;
import io.tenure.bench.scenario.Findings;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;

/** Turns the scores of a flood into figures. */
final class FloodReport {
  private static final int NORMAL_SECONDS = 3;
  private static final double NORMAL_SLACK_MILLIS = 25;

  private final FloodSettings settings;
  private final double capacity;
  private final Map<Role, Score> scores;
  private final Score hogs;
  private final Score everyone;

  FloodReport(FloodSettings settings, double capacity, Map<Role, Score> scores) {
    this.settings = settings;
    this.capacity = capacity;
    this.scores = scores;
    hogs = scores.get(Role.HOGS);
    everyone = new Score(hogs.startNanos, hogs.seconds);
    scores.values().forEach(everyone::add);
  }

  void addTo(Findings findings) {
    Span flood = flood(hogs);
    double atCapacity = capacity * settings.floodSeconds();
    findings.add(
        "capacity", "%.0f writes/s (%s)", capacity, settings.capacity() > 0 ? "given" : "measured");
    findings.add(
        "offered",
        "%.1fx for %d s; %.1fx were sent, in %.1fx attempts; generator late by p99 %.1f ms",
        flood.offered() / atCapacity,
        settings.floodSeconds(),
        flood.firstAttempts / atCapacity,
        flood.attempts / atCapacity,
        flood.lateness.percentileMillis(99));
    long worst =
        IntStream.range(settings.calmSeconds(), settings.floodEndSecond())
            .mapToLong(second -> hogs.second(second).good)
            .min()
            .orElseThrow();
    findings.add(
        "goodput",
        "%.1f%% of capacity, %.1f%% in the worst second; %.1f%% more came too late",
        100 * flood.good / atCapacity,
        100 * worst / capacity,
        100 * flood.late / atCapacity);
    Span all = everyone.from(settings.calmSeconds());
    findings.add(
        "refusals",
        "%d, %s; %d other errors",
        all.refusals.count(),
        Findings.percentiles(all.refusals),
        all.otherErrors);
    findings.add(
        "fairness",
        "writes that succeeded: light clients %.1f%% over HTTP, %.1f%% over sockets; hogs %.1f%%",
        successPercent(Role.LIGHT_OVER_HTTP),
        successPercent(Role.LIGHT_OVER_SOCKET),
        successPercent(Role.HOGS));
    addBystanders(findings, "same host", Role.NEIGHBOURS);
    addBystanders(findings, "other hosts", Role.STRANGERS);
    addRecovery(findings);
    addTimeline(findings.detail().putArray("timeline"));
  }

  private void addBystanders(Findings findings, String label, Role role) {
    Span flood = flood(scores.get(role));
    if (flood.offered() > 0) {
      findings.add(
          label,
          "above the floor p50 %.1f, p99 %.1f ms (p99 %.1f before); %.2f%% succeeded",
          flood.aboveFloor.percentileMillis(50),
          p99Millis(flood),
          p99Millis(calm(scores.get(role))),
          successPercent(role));
    }
  }

  private void addRecovery(Findings findings) {
    // The median second's, so that one stall before the flood does not make anything pass for
    // normal.
    double beforeMillis =
        IntStream.range(0, settings.calmSeconds())
            .mapToDouble(second -> p99Millis(everyone.second(second)))
            .sorted()
            .toArray()[(settings.calmSeconds() - 1) / 2];
    double normalMillis = Math.max(2 * beforeMillis, beforeMillis + NORMAL_SLACK_MILLIS);
    OptionalInt normalFrom =
        IntStream.rangeClosed(settings.floodEndSecond(), settings.totalSeconds() - NORMAL_SECONDS)
            .filter(from -> isNormal(from, normalMillis))
            .findFirst();
    findings.add(
        "normal again",
        "%s (nothing shed, and p99 within %.0f ms of the floor; it was %.1f before)",
        normalFrom.isPresent()
            ? "after %d s".formatted(normalFrom.getAsInt() - settings.floodEndSecond())
            : "not in %d s".formatted(settings.aftermathSeconds()),
        normalMillis,
        beforeMillis);
  }

  private boolean isNormal(int fromSecond, double normalMillis) {
    return IntStream.range(fromSecond, fromSecond + NORMAL_SECONDS)
        .mapToObj(everyone::second)
        .allMatch(second -> second.shed() == 0 && p99Millis(second) <= normalMillis);
  }

  private void addTimeline(ArrayNode timeline) {
    for (int second = 0; second < hogs.seconds; second++) {
      Span span = hogs.second(second);
      timeline
          .addObject()
          .put("offered", span.offered())
          .put("attempts", span.attempts)
          .put("good", span.good)
          .put("late", span.late)
          .put("refused", span.refusals.count())
          .put("otherErrors", span.otherErrors)
          .put("longestRefusalMillis", span.refusals.percentileMillis(100))
          .put("generatorLateMillis", span.lateness.percentileMillis(100))
          .put("p99Millis", p99Millis(span))
          .put("sameHostP99Millis", p99Millis(scores.get(Role.NEIGHBOURS).second(second)));
    }
  }

  private double successPercent(Role role) {
    Span flood = flood(scores.get(role));
    return 100 - 100.0 * flood.aboveFloor.failed() / flood.offered();
  }

  private Span flood(Score score) {
    return score.between(settings.calmSeconds(), settings.floodEndSecond());
  }

  /** Without its first half, which warms up, and its last second, which the flood overtakes. */
  private Span calm(Score score) {
    int fromSecond = (settings.calmSeconds() - 1) / 2;
    return score.between(fromSecond, Math.max(fromSecond + 1, settings.calmSeconds() - 1));
  }

  private static double p99Millis(Span span) {
    return span.aboveFloor.percentileMillis(99);
  }
}
