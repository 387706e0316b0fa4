package io.tenure.coordinator.membership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import org.junit.jupiter.api.Test;

/** A later release is rolled out, node by node, in a cluster of the nodes a and b. */
class FormatUpgradeTest {
  private static final int PRESENT = Formats.NEWEST;
  private static final int NEXT = PRESENT + 1;

  private final Census census = new Census(0);
  private final ClusterMap.Builder map =
      ClusterMap.newBuilder()
          .setVersion(10)
          .setFormat(PRESENT)
          .setRequiredFormat(PRESENT)
          .addNodes(node("a"))
          .addNodes(node("b"));
  private FormatUpgrade upgrade = new FormatUpgrade(NEXT);

  @Test
  void oneNodeIsOld_nothingChanges() {
    report("a", NEXT, 10);
    report("b", PRESENT, 10);

    assertThat(plan().getVersion()).isEqualTo(10);
  }

  @Test
  void oneNodeIsSilent_itMayBeOld_soTheFormatWaitsUntilItIsRemoved() {
    report("b", NEXT, 10);
    census.advanceTo(SECONDS.toNanos(60));
    report("a", NEXT, 10);
    assertThat(plan().getVersion()).isEqualTo(10);

    map.getNodesBuilder(1).setState(NodeInfo.State.REMOVED);

    assertThat(plan().getRequiredFormat()).isEqualTo(NEXT);
  }

  @Test
  void allAreNew_theFormatIsUsedOnlyOnceAllKnowThatItIsRequired() {
    require();

    report("a", NEXT, 11);
    assertThat(plan().getFormat()).isEqualTo(PRESENT);

    report("b", NEXT, 11);
    assertThat(plan().getFormat()).isEqualTo(NEXT);
  }

  @Test
  void coordinatorChangesBetweenTheSteps_itsSuccessorWaitsToo() {
    require();
    upgrade = new FormatUpgrade(NEXT);

    report("a", NEXT, 11);

    assertThat(plan().getFormat()).isEqualTo(PRESENT);
  }

  @Test
  void nodeIsDowngradedBetweenTheSteps_theFormatIsNeitherUsedNorGivenUp() {
    require();

    report("a", NEXT, 11);
    report("b", PRESENT, 11);

    assertThat(plan().getVersion()).isEqualTo(11);
  }

  @Test
  void reportsNameALaterFormat_theCoordinatorGoesNoFurtherThanItsOwn() {
    report("a", NEXT + 1, 10);
    report("b", NEXT + 1, 10);

    assertThat(plan().getRequiredFormat()).isEqualTo(NEXT);
  }

  private void require() {
    report("a", NEXT, 10);
    report("b", NEXT, 10);
    assertThat(plan().getRequiredFormat()).isEqualTo(NEXT);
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
