package io.tenure.coordinator.membership;

import static io.tenure.wire.Formats.NEWEST;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import org.junit.jupiter.api.Test;

/** A cluster of the nodes a and b, whose map names no format. */
class FormatUpgradeTest {
  private static final int NAMES_NONE = 0;

  private final Census census = new Census(0);
  private final ClusterMap.Builder map =
      ClusterMap.newBuilder().setVersion(10).addNodes(node("a")).addNodes(node("b"));
  private FormatUpgrade upgrade = new FormatUpgrade();

  @Test
  void oneNodeIsOld_nothingChanges() {
    report("a", NEWEST, 10);
    report("b", NAMES_NONE, 10);

    assertThat(plan().getVersion()).isEqualTo(10);
  }

  @Test
  void oneNodeIsSilent_itMayBeOld_soTheFormatWaitsUntilItIsRemoved() {
    report("b", NEWEST, 10);
    census.advanceTo(SECONDS.toNanos(60));
    report("a", NEWEST, 10);
    assertThat(plan().getVersion()).isEqualTo(10);

    map.getNodesBuilder(1).setState(NodeInfo.State.REMOVED);

    assertThat(plan().getRequiredFormat()).isEqualTo(NEWEST);
  }

  @Test
  void allAreNew_theFormatIsUsedOnlyOnceAllKnowThatItIsRequired() {
    require();

    report("a", NEWEST, 11);
    assertThat(plan().getFormat()).isEqualTo(NAMES_NONE);

    report("b", NEWEST, 11);
    assertThat(plan().getFormat()).isEqualTo(NEWEST);
  }

  @Test
  void coordinatorChangesBetweenTheSteps_itsSuccessorWaitsToo() {
    require();
    upgrade = new FormatUpgrade();

    report("a", NEWEST, 11);

    assertThat(plan().getFormat()).isEqualTo(NAMES_NONE);
  }

  @Test
  void nodeIsDowngradedBetweenTheSteps_theFormatIsNeitherUsedNorGivenUp() {
    require();

    report("a", NEWEST, 11);
    report("b", NAMES_NONE, 11);

    assertThat(plan().getVersion()).isEqualTo(11);
  }

  @Test
  void reportsNameALaterFormat_theCoordinatorGoesNoFurtherThanItsOwn() {
    report("a", NEWEST + 1, 10);
    report("b", NEWEST + 1, 10);

    assertThat(plan().getRequiredFormat()).isEqualTo(NEWEST);
  }

  private void require() {
    report("a", NEWEST, 10);
    report("b", NEWEST, 10);
    assertThat(plan().getRequiredFormat()).isEqualTo(NEWEST);
  }

  private ClusterMap plan() {
    ClusterMap before = map.build();
    upgrade.advance(map, census);
    return map.build().equals(before) ? before : map.setVersion(before.getVersion() + 1).build();
  }

  private void report(String id, int newestFormat, long mapVersion) {
    NodeInfo.Builder node = node(id).setNewestFormat(newestFormat);
    census.note(Report.newBuilder().setNode(node).setMapVersion(mapVersion).build());
  }

  private static NodeInfo.Builder node(String id) {
    return NodeInfo.newBuilder().setId(id);
  }
}
