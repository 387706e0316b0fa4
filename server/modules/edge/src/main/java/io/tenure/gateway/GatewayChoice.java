package io.tenure.gateway;

import static java.util.Comparator.comparingLong;

import io.tenure.cluster.Layout;
import io.tenure.wire.Hashes;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Site;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which of a region's edges a site's edge sends through. It follows from the map alone, and a node
 * that joins or leaves changes little of it. Only a few edges serve, since messages can share a
 * packet only if they meet.
 */
public final class GatewayChoice {
  private static final int SITE_EDGES_PER_GATEWAY = 10;
  private static final int LEAST_GATEWAYS = 2;
  private static final int GATEWAYS_TO_TRY = 3;

  private GatewayChoice() {}

  /** The best comes first. It is empty if the region has no edge. */
  public static List<String> in(String region, String siteEdge, Layout layout) {
    List<String> edges =
        layout.nodesIn(region).stream()
            .map(NodeInfo::getId)
            .filter(node -> layout.isEdgeInRegion(node) && layout.isServing(node))
            .sorted(comparingLong(Hashes::of))
            .toList();
    List<String> siteEdges = siteEdgesOf(region, layout);
    int wanted = Math.max(LEAST_GATEWAYS, Math.ceilDiv(siteEdges.size(), SITE_EDGES_PER_GATEWAY));
    List<String> gateways = edges.stream().limit(wanted).toList();
    return Stream.of(
            allotted(siteEdge, siteEdges, gateways).stream(),
            gateways.stream().sorted(preferenceOf(siteEdge)),
            edges.stream())
        .flatMap(it -> it)
        .distinct()
        .limit(GATEWAYS_TO_TRY)
        .toList();
  }

  private static List<String> siteEdgesOf(String region, Layout layout) {
    return layout.map().getSitesList().stream()
        .map(Site::getName)
        .filter(site -> !site.equals(region) && layout.regionServing(site).equals(region))
        .flatMap(site -> layout.nodesIn(site).stream())
        .map(NodeInfo::getId)
        .toList();
  }

  /**
   * The region's own sites choose in a fixed order, each among the gateways that do not yet have
   * their part. By preference alone, one gateway of six had three times the load of another.
   */
  private static Optional<String> allotted(
      String siteEdge, List<String> siteEdges, List<String> gateways) {
    if (gateways.isEmpty() || !siteEdges.contains(siteEdge)) {
      return Optional.empty();
    }
    int part = Math.ceilDiv(siteEdges.size(), gateways.size());
    Map<String, Integer> counts = new HashMap<>();
    for (String each : siteEdges.stream().sorted(comparingLong(Hashes::of)).toList()) {
      Optional<String> best =
          gateways.stream().filter(it -> counts.getOrDefault(it, 0) < part).min(preferenceOf(each));
      if (each.equals(siteEdge)) {
        return best;
      }
      counts.merge(best.orElseThrow(), 1, Integer::sum);
    }
    return Optional.empty();
  }

  private static Comparator<String> preferenceOf(String siteEdge) {
    long own = Hashes.of(siteEdge);
    return comparingLong(gateway -> Hashes.mix(own ^ Hashes.of(gateway)));
  }
}
