package io.tenure.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.wire.Address;
import io.tenure.wire.Distance;
import io.tenure.wire.Echo;
import io.tenure.wire.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures the round trips from this node's region that the map does not have yet. Until the
 * cluster is laid out, it also tries to better those that the map has.
 */
final class Surveyor {
  /** The first sample pays for the connection, and any may meet a pause, so the least counts. */
  private static final int SAMPLES = 3;

  private static final int SURVEYORS_PER_REGION = 2;

  private record Samples(int count, long leastNanos) {}

  private final Context context;
  private final Map<String, Samples> byRegion = new TreeMap<>();

  Surveyor(Context context) {
    this.context = context;
  }

  void tick() {
    Layout layout = context.layout();
    for (String region : layout.regions()) {
      if (isWanted(region) && !isMeasured(region) && isOurTurn(layout)) {
        List<NodeInfo> there = layout.nodesIn(region);
        send(Address.member(there.get(context.random().nextInt(there.size())).getId()));
      }
    }
  }

  /** A new region's first node must not be measured by a thousand at once. */
  private boolean isOurTurn(Layout layout) {
    int here = layout.nodesIn(context.self().getRegion()).size();
    // Any number of nodes may be waiting to get into the map.
    return layout.node(context.self().getId()).isPresent()
        && context.random().nextDouble() * here < SURVEYORS_PER_REGION;
  }

  void receive(Address from, Echo echo) {
    if (!echo.getReturning()) {
      context.outbox().send(from, echo.toBuilder().setReturning(true).build());
      return;
    }
    String region = context.layout().regionOf(from.node());
    long roundTripNanos = context.nanoTime() - echo.getSentNanos();
    if (region.isEmpty() || roundTripNanos < 0) {
      // No echo of ours comes back like this.
      return;
    }
    byRegion.merge(
        region,
        new Samples(1, roundTripNanos),
        (old, fresh) ->
            new Samples(old.count() + 1, Math.min(old.leastNanos(), fresh.leastNanos())));
    if (!isMeasured(region)) {
      send(from);
    }
  }

  List<Distance> findings() {
    List<Distance> findings = new ArrayList<>();
    byRegion.forEach(
        (region, samples) -> {
          int millis = (int) NANOSECONDS.toMillis(samples.leastNanos());
          if (isWanted(region) && isMeasured(region) && millis < mappedMillis(region)) {
            findings.add(
                Distance.newBuilder()
                    .setFromRegion(context.self().getRegion())
                    .setToRegion(region)
                    .setRoundTripMillis(millis)
                    .build());
          }
        });
    return findings;
  }

  private void send(Address to) {
    context.outbox().send(to, Echo.newBuilder().setSentNanos(context.nanoTime()).build());
  }

  private boolean isWanted(String region) {
    int millis = mappedMillis(region);
    return millis == Layout.UNKNOWN_DISTANCE || (millis > 1 && !context.layout().isLaidOut());
  }

  private int mappedMillis(String region) {
    return context.layout().roundTripMillis(context.self().getRegion(), region);
  }

  private boolean isMeasured(String region) {
    return byRegion.containsKey(region) && byRegion.get(region).count() >= SAMPLES;
  }
}
