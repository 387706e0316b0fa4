package io.tenure.coordinator.membership;

import io.tenure.wire.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the leading coordinator has heard from each node since it began to lead. */
public final class Census {
  /** For so long a node's last report is believed. */
  static final Duration REPORT_LIFETIME = Duration.ofSeconds(3);

  /** A node gets so long to find a new leader, before its earlier silence counts. */
  private static final Duration GRACE = Duration.ofSeconds(10);

  private final Map<String, Report> reports = new TreeMap<>();
  private final Map<String, Long> heardNanos = new TreeMap<>();
  private final Map<String, Long> excusedNanos = new TreeMap<>();

  /** When each node that has been forgotten last reported. It is only shown to operators. */
  private final Map<String, Long> forgottenHeardNanos = new TreeMap<>();

  /** For how long each had been silent when the census began. It is zero once it has reported. */
  private final Map<String, Duration> inherited = new TreeMap<>();

  private final long startedNanos;
  private long nowNanos;

  public Census(long nowNanos) {
    this.startedNanos = nowNanos;
    this.nowNanos = nowNanos;
  }

  public void advanceTo(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  public long nowNanos() {
    return nowNanos;
  }

  public void note(Report report) {
    String node = report.getNode().getId();
    // Reports take more than one way here, so an old one can come after a newer.
    if (isAlive(node) && report.getMapVersion() < reports.get(node).getMapVersion()) {
      return;
    }
    reports.put(node, report);
    heardNanos.put(node, nowNanos);
    inherited.put(node, Duration.ZERO);
    excusedNanos.remove(node);
  }

  /** The node's silence until then may have been another's fault, and is not held against it. */
  void excuse(String node, long untilNanos) {
    excusedNanos.put(node, untilNanos);
  }

  /** When its last report came, or else when the census began. */
  long heardNanos(String node) {
    return heardNanos.getOrDefault(node, startedNanos);
  }

  /** For how long it has not reported, even if it has been removed meanwhile. */
  long unheardNanos(String node) {
    return nowNanos
        - heardNanos.getOrDefault(node, forgottenHeardNanos.getOrDefault(node, startedNanos));
  }

  public Collection<Report> reports() {
    return reports.values();
  }

  public Optional<Report> freshReportOf(String node) {
    return isAlive(node) ? Optional.of(reports.get(node)) : Optional.empty();
  }

  /** Otherwise its last report would bring a removed node back into the map. */
  void forget(String node) {
    reports.remove(node);
    inherited.remove(node);
    Long lastHeardNanos = heardNanos.remove(node);
    if (lastHeardNanos != null) {
      forgottenHeardNanos.put(node, lastHeardNanos);
    }
    excusedNanos.remove(node);
  }

  public boolean isAlive(String node) {
    return heardNanos.containsKey(node) && silenceNanos(node) < REPORT_LIFETIME.toNanos();
  }

  public boolean isSilentFor(String node, Duration silence) {
    return silenceNanos(node) > silence.toNanos();
  }

  /** Only the first word on a node counts, since later ones are this census's own. */
  void inherit(String node, Duration earlierSilence) {
    inherited.putIfAbsent(node, earlierSilence);
  }

  /** With its silence under earlier leaders. See {@link Silences}. */
  Duration wholeSilence(String node) {
    Duration own = Duration.ofNanos(silenceNanos(node));
    return own.compareTo(GRACE) < 0 ? own : own.plus(inherited.getOrDefault(node, Duration.ZERO));
  }

  private long silenceNanos(String node) {
    return nowNanos - excusedNanos.getOrDefault(node, heardNanos(node));
  }
}
