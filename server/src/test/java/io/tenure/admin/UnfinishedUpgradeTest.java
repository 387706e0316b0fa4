package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import org.junit.jupiter.api.Test;

class UnfinishedUpgradeTest {
  private final ClusterMap.Builder map =
      ClusterMap.newBuilder()
          .addNodes(NodeInfo.newBuilder().setId("a").setNewestFormat(Formats.NEWEST))
          .addNodes(NodeInfo.newBuilder().setId("b").setNewestFormat(Formats.SECOND));

  @Test
  void atTheFirstFormat_itNamesTheNodeThatCallsWaitFor() {
    map.addNodes(NodeInfo.newBuilder().setId("c"));

    assertThat(UnfinishedUpgrade.in(map.build()).orElseThrow())
        .endsWith("writing methods wait until you have upgraded or removed c.");
  }

  @Test
  void atALaterFormat_noCallsWait() {
    map.setFormat(Formats.SECOND);

    assertThat(UnfinishedUpgrade.in(map.build()).orElseThrow())
        .endsWith("until you have upgraded or removed b.")
        .doesNotContain("wait");
  }
}
