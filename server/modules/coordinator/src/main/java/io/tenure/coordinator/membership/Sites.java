package io.tenure.coordinator.membership;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Site;
import java.util.List;
import java.util.Optional;

/**
 * Keeps in the map which regions are nearest to each {@linkplain Layout#isSite site}. Only the
 * first of a site's edges that is alive has a say, so two that disagree do not keep changing the
 * map. Its word decides no more than where that site's own calls draw objects.
 */
public final class Sites {
  private Sites() {}

  public static void note(ClusterMap.Builder map, Layout layout, Census census) {
    map.clearSites();
    for (String site : layout.sites()) {
      List<String> nearest =
          layout.nodesIn(site).stream()
              .map(NodeInfo::getId)
              .map(census::freshReportOf)
              .flatMap(Optional::stream)
              .findFirst()
              .<List<String>>map(Report::getNearestRegionsList)
              .filter(said -> !said.isEmpty())
              .orElse(layout.regionsNear(site))
              .stream()
              .filter(layout.regions()::contains)
              .toList();
      if (!nearest.isEmpty()) {
        map.addSites(Site.newBuilder().setName(site).addAllNearestRegions(nearest));
      }
    }
  }
}
