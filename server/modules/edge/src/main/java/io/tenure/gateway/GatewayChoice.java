package io.tenure.gateway;

import static java.util.Comparator.comparingLong;

import io.tenure.cluster.Layout;
import io.tenure.wire.Hashes;
import io.tenure.wire.NodeInfo;
import java.util.List;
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
    int siteEdges = layout.nodesServedBy(region) - layout.nodesIn(region).size();
    int gateways = Math.max(LEAST_GATEWAYS, Math.ceilDiv(siteEdges, SITE_EDGES_PER_GATEWAY));
    long own = Hashes.of(siteEdge);
    Stream<String> chosen =
        edges.stream()
            .limit(gateways)
            .sorted(comparingLong(gateway -> Hashes.mix(own ^ Hashes.of(gateway))));
    return Stream.concat(chosen, edges.stream().skip(gateways)).limit(GATEWAYS_TO_TRY).toList();
  }
}
