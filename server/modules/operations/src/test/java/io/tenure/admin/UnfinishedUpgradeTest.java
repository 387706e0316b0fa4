package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnfinishedUpgradeTest {
  private final ClusterMap.Builder map = ClusterMap.newBuilder();

  @Test
  void oneStoreOfThreeRunsThisRelease_itNamesTheOthers_andTheWayBack() {
    addStores(Formats.NEWEST, 0, 0);

    assertThat(warning()).contains("yet to see b, c", "To go back", "Do not run ./tenure vouch");
  }

  @Test
  void theUpgradeIsCommitted_itOffersNoWayBack() {
    addStores(Formats.NEWEST, Formats.NEWEST, 0);
    map.setRequiredFormat(Formats.OLDEST_SERVED);

    assertThat(warning()).contains("too late to go back").doesNotContain("yet to see");
  }

  @Test
  void aLaterReleaseIsBeingRolledOut_itNamesEveryNodeThatLacksIt() {
    addStores(Formats.NEWEST + 1, Formats.NEWEST + 1, Formats.NEWEST);
    map.setFormat(Formats.NEWEST);

    assertThat(warning()).endsWith("until you have upgraded or removed c.");
  }

  private void addStores(int... formats) {
    List<String> ids = List.of("a", "b", "c");
    map.addGroupsBuilder().addAllMembers(ids);
    for (int i = 0; i < formats.length; i++) {
      map.addNodesBuilder().setId(ids.get(i)).setRegion(ids.get(i)).setNewestFormat(formats[i]);
    }
  }

  private String warning() {
    return UnfinishedUpgrade.in(map.build()).orElseThrow();
  }
}
