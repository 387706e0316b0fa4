package io.tenure.cluster;

import static java.util.Comparator.comparingLong;

import io.tenure.wire.Address;
import io.tenure.wire.Echo;
import io.tenure.wire.Hashes;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Has an edge at a {@linkplain Layout#isSite site} find out, for as long as it runs, which regions
 * are nearest to it. The map holds only their order, so a new measurement seldom changes the map.
 *
 * <p>Queues and pauses only ever lengthen a round trip, so the least of the latest samples counts.
 * One good sample therefore corrects a wrong order, and a route that has become longer takes a
 * minute to show. A region that is silent keeps its place.
 */
final class SiteSurvey {
  /** The pause between echoes until a region has all its samples, and afterwards. */
  private static final long EAGER_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long USUAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** A new site waits so long for regions that do not answer, and then puts them last. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final class Region {
    final RecentRoundTrips samples = new RecentRoundTrips();
    long dueNanos;
    int echoes;

    /** How many nodes have been passed over for not answering. */
    int skipped;

    /** The node whose answer is awaited, or empty. */
    String asked = "";

    boolean isMeasured() {
      return samples.isMeasured();
    }
  }

  private final Context context;
  private final Map<String, Region> regions = new TreeMap<>();
  private long beganNanos;

  SiteSurvey(Context context) {
    this.context = context;
  }

  private boolean isAtSite() {
    return context.layout().isSite(context.self().getRegion());
  }

  void tick() {
    if (!isAtSite()) {
      regions.clear();
      return;
    }
    long nowNanos = context.nanoTime();
    beganNanos = regions.isEmpty() ? nowNanos : beganNanos;
    regions.keySet().retainAll(context.layout().regions());
    for (String name : context.layout().regions()) {
      Region region = regions.get(name);
      if (region == null) {
        region = new Region();
        regions.put(name, region);
      } else if (nowNanos - region.dueNanos < 0) {
        continue;
      }
      region.skipped += region.asked.isEmpty() ? 0 : 1;
      // Two nodes take turns, so that one which is slow does not speak for its region.
      ask(region, nodeIn(name, region.skipped + region.echoes++ % 2));
    }
  }

  /** Each site has its own favourites, so that sites spread out and keep few links. */
  private String nodeIn(String region, int rank) {
    long own = Hashes.of(context.self().getId());
    List<String> nodes =
        Surveyor.surveyorsIn(region, context.layout()).stream()
            .map(NodeInfo::getId)
            .sorted(comparingLong(node -> Hashes.mix(own ^ Hashes.of(node))))
            .toList();
    return nodes.get(Math.floorMod(rank, nodes.size()));
  }

  private void ask(Region region, String node) {
    long nowNanos = context.nanoTime();
    boolean isSilent = region.skipped >= RecentRoundTrips.SAMPLES_KEPT && !region.asked.isEmpty();
    long pauseNanos = !region.samples.hasAllSamples() && !isSilent ? EAGER_NANOS : USUAL_NANOS;
    region.asked = node;
    region.dueNanos = nowNanos + pauseNanos + context.random().nextLong(pauseNanos / 10);
    context.outbox().send(Address.member(node), Echo.newBuilder().setSentNanos(nowNanos).build());
  }

  /** Takes an echo that has come back. One that is late counts too, since the way may be long. */
  void returned(Address from, Echo echo) {
    Layout layout = context.layout();
    String name = layout.regionOf(from.node());
    Region region = regions.get(name);
    long roundTripNanos = context.nanoTime() - echo.getSentNanos();
    if (region == null
        || roundTripNanos < 0
        || Surveyor.surveyorsIn(name, layout).stream()
            .noneMatch(it -> it.getId().equals(from.node()))) {
      return;
    }
    region.samples.add(roundTripNanos);
    if (region.asked.equals(from.node())) {
      region.asked = "";
      if (!region.isMeasured()) {
        ask(region, from.node());
      }
    }
  }

  /** All regions, the nearest first. It is empty unless the map's order is wrong or missing. */
  List<String> findings() {
    List<String> mapped = context.layout().regionsNear(context.self().getRegion());
    long measured = regions.values().stream().filter(Region::isMeasured).count();
    boolean isEarly =
        mapped.isEmpty()
            && measured < regions.size()
            && context.nanoTime() - beganNanos < PATIENCE_NANOS;
    if (!isAtSite() || measured == 0 || isEarly) {
      return List.of();
    }
    List<String> order = new ArrayList<>(mapped);
    order.retainAll(regions.keySet());
    regions.keySet().stream()
        .filter(name -> !mapped.contains(name))
        .sorted(comparingLong(name -> isMeasured(name) ? leastNanosTo(name) : Long.MAX_VALUE))
        .forEach(order::add);
    for (int i = 0; i < order.size(); i++) {
      for (int later = i + 1; later < order.size(); later++) {
        if (isClearlyNearer(order.get(later), order.get(i))) {
          Collections.swap(order, i, later);
        }
      }
    }
    return order.equals(mapped) ? List.of() : order;
  }

  private boolean isClearlyNearer(String one, String other) {
    return isMeasured(one)
        && isMeasured(other)
        && RoundTrips.isClearlyShorter(
            Duration.ofNanos(leastNanosTo(one)), Duration.ofNanos(leastNanosTo(other)));
  }

  private boolean isMeasured(String region) {
    return regions.get(region).isMeasured();
  }

  private long leastNanosTo(String region) {
    return regions.get(region).samples.least().toNanos();
  }
}
