package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.simulation.OrphanedSites.Write;
import io.tenure.wire.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counts a takeover's round trips by its simulated time. */
class OrphanedSitesTest {
  /** For the hops within regions, and the waits for company. It is less than any further trip. */
  private static final int SLACK_MILLIS = 29;

  @Test
  void theirRegionIsLost_aTakeoverIsOneTripToTheRefugeAndOneCommit() {
    var sites = new OrphanedSites("c", id -> id.startsWith("c"));

    Layout layout = sites.cluster.newest();
    List<Write> later =
        sites.writes.stream()
            .filter(it -> it.sentMillis() > 2500 && it.sentMillis() < 8000)
            .toList();
    assertThat(sites.failures).isZero();
    assertThat(later.stream().map(Write::region).distinct()).hasSizeGreaterThan(1);
    for (Write write : later) {
      int floorMillis =
          OrphanedSites.SITE_MILLIS
              + layout.roundTripMillis("c", write.region())
              + commitMillisAt(write.region(), layout);
      assertThat(write.waitMillis()).as("%s", write).isLessThan(floorMillis + SLACK_MILLIS);
    }
    assertThat(lastOfTheOutage(sites)).isLessThan(2600);
  }

  @Test
  void aHostWithTheirCopyOfTheDirectoryIsLost_noLookupOutlastsItsTenancies() {
    var sites = new OrphanedSites("c", "c-host-5"::equals);

    assertThat(sites.cluster.newest().groups(Group.Kind.PARTITION))
        .anyMatch(
            it -> sites.cluster.newest().replicasNearest("c", it.getId()).contains("c-host-5"));
    assertThat(sites.failures).isZero();
    assertThat(lastOfTheOutage(sites)).isLessThan(2300);
    assertThat(sites.writes)
        .filteredOn(it -> it.sentMillis() > 2000)
        .allMatch(it -> it.waitMillis() < 500);
  }

  private static long lastOfTheOutage(OrphanedSites sites) {
    return sites.writes.stream()
        .filter(it -> it.sentMillis() < 1800)
        .mapToLong(Write::answeredMillis)
        .max()
        .orElseThrow();
  }

  /** The shards' other survivor is in d, which is nearest to c. */
  private static int commitMillisAt(String refuge, Layout layout) {
    return layout.roundTripMillis(refuge, "d");
  }
}
