package io.tenure.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.wire.Address;
import io.tenure.wire.Distance;
import io.tenure.wire.Echo;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures the round trips from this node's region that the map does not have yet. Until the
 * cluster is laid out, it also tries to better those that the map has. Afterwards two nodes of each
 * region go on measuring now and then, and report a round trip that is clearly shorter.
 *
 * <p>Either end can falsify a measurement. So edges and hosts take part only in a region that has
 * no {@linkplain Layout#isTrusted trusted} node. Sites have a {@link SiteSurvey} instead.
 */
final class Surveyor {
  /** The first sample pays for the connection, and any may meet a pause, so the least counts. */
  private static final int SAMPLES = 3;

  private static final int SURVEYORS_PER_REGION = 2;

  private static final long RECHECK_NANOS = Duration.ofSeconds(10).toNanos();

  private record Samples(int count, long leastNanos, boolean areVerified) {}

  private final Context context;
  private final Map<String, Samples> byRegion = new TreeMap<>();
  private long recheckedNanos;

  Surveyor(Context context) {
    this.context = context;
    this.recheckedNanos = context.nanoTime();
  }

  void tick() {
    Layout layout = context.layout();
    for (String region : layout.regions()) {
      if (isWanted(region) && !isMeasured(region) && isOurTurn(layout)) {
        List<NodeInfo> there = surveyorsIn(region, layout);
        send(Address.member(there.get(context.random().nextInt(there.size())).getId()));
      }
    }
    if (context.nanoTime() - recheckedNanos >= RECHECK_NANOS) {
      recheckedNanos = context.nanoTime();
      recheck(layout);
    }
  }

  /** It is always between the same nodes, so that it opens few links. */
  private void recheck(Layout layout) {
    String here = context.self().getRegion();
    int place =
        surveyorsIn(here, layout).stream()
            .map(NodeInfo::getId)
            .toList()
            .indexOf(context.self().getId());
    if (place < 0 || place >= SURVEYORS_PER_REGION || layout.isSite(here)) {
      return;
    }
    for (String region : layout.regions()) {
      if (!isWanted(region) && RoundTrips.isClearlyShorter(0, mappedMillis(region))) {
        List<NodeInfo> there = surveyorsIn(region, layout);
        send(Address.member(there.get(place % there.size()).getId()));
      }
    }
  }

  /** A new region's first node must not be measured by a thousand at once. */
  private boolean isOurTurn(Layout layout) {
    List<NodeInfo> here = surveyorsIn(context.self().getRegion(), layout);
    // Any number of nodes may be waiting to get into the map.
    return layout.node(context.self().getId()).filter(here::contains).isPresent()
        && context.random().nextDouble() * here.size() < SURVEYORS_PER_REGION;
  }

  static List<NodeInfo> surveyorsIn(String region, Layout layout) {
    List<NodeInfo> all = layout.nodesIn(region);
    List<NodeInfo> trusted = all.stream().filter(Layout::isTrusted).toList();
    return trusted.isEmpty() ? all : trusted;
  }

  private boolean hasTrustedNode(String region) {
    return context.layout().nodesIn(region).stream().anyMatch(Layout::isTrusted);
  }

  void receive(Address from, Echo echo) {
    if (!echo.getReturning()) {
      context.outbox().send(from, echo.toBuilder().setReturning(true).build());
      return;
    }
    String region = context.layout().regionOf(from.node());
    long roundTripNanos = context.nanoTime() - echo.getSentNanos();
    boolean isVerified = context.layout().node(from.node()).filter(Layout::isTrusted).isPresent();
    if (region.isEmpty() || roundTripNanos < 0 || (!isVerified && hasTrustedNode(region))) {
      // No echo of ours comes back like this.
      return;
    }
    byRegion.merge(
        region,
        new Samples(1, roundTripNanos, isVerified),
        (old, fresh) ->
            old.areVerified() != isVerified
                ? fresh
                : new Samples(
                    old.count() + 1, Math.min(old.leastNanos(), fresh.leastNanos()), isVerified));
    if (!context.layout().isSite(region) && !isMeasured(region)) {
      send(from);
    }
  }

  List<Distance> findings() {
    List<Distance> findings = new ArrayList<>();
    byRegion.forEach(
        (region, samples) -> {
          int millis = (int) NANOSECONDS.toMillis(samples.leastNanos());
          int mapped = mappedMillis(region);
          boolean isNews =
              isWanted(region)
                  ? millis < mapped
                  : mapped != Layout.UNKNOWN_DISTANCE
                      && RoundTrips.isClearlyShorter(millis, mapped);
          if (isNews && isMeasured(region)) {
            findings.add(
                Distance.newBuilder()
                    .setFromRegion(context.self().getRegion())
                    .setToRegion(region)
                    .setRoundTripMillis(millis)
                    .setIsUnverified(!samples.areVerified())
                    .build());
          }
        });
    return findings;
  }

  private void send(Address to) {
    context.outbox().send(to, Echo.newBuilder().setSentNanos(context.nanoTime()).build());
  }

  private boolean isWanted(String region) {
    Layout layout = context.layout();
    if (layout.isSite(region) || layout.isSite(context.self().getRegion())) {
      return false;
    }
    int millis = mappedMillis(region);
    return millis == Layout.UNKNOWN_DISTANCE || (millis > 1 && !layout.isLaidOut());
  }

  private int mappedMillis(String region) {
    return context.layout().roundTripMillis(context.self().getRegion(), region);
  }

  private boolean isMeasured(String region) {
    Samples samples = byRegion.get(region);
    return samples != null
        && samples.count() >= SAMPLES
        && (samples.areVerified() || !hasTrustedNode(region));
  }
}
