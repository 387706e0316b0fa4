package io.tenure.coordinator.membership;

import static io.tenure.wire.Formats.OLDEST_SERVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.legacy.EarlierFormats;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of an earlier release is started on this one. A node's id begins with its region. */
class StoppedUpgradeTest {
  private static final List<String> COORDINATORS = List.of("a-map", "b-map", "c-map");
  private static final List<String> STORES = List.of("a-store", "b-store", "c-store");

  private final Census census = new Census(0);
  private final FormatUpgrade upgrade = new FormatUpgrade(OLDEST_SERVED);
  private final ClusterMap.Builder map = ClusterMap.newBuilder().setVersion(10);

  StoppedUpgradeTest() {
    map.setFormat(EarlierFormats.FOURTH).setRequiredFormat(EarlierFormats.FOURTH);
    for (List<String> members : List.of(COORDINATORS, STORES)) {
      map.addGroupsBuilder().addAllMembers(members);
      members.forEach(this::addNode);
    }
    addNode("a-edge");
  }

  @Test
  void theOldReleaseCouldStillRunAShard_nothingIsCommitted() {
    report(COORDINATORS);
    report(List.of("a-store"));

    assertThat(plan().getVersion()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, EarlierFormats.SECOND, EarlierFormats.THIRD, EarlierFormats.FOURTH})
  void aRegionAndAnEdgeAreDown_theUpgradeGoesOnWithoutThem(int format) {
    map.setFormat(format).setRequiredFormat(format);
    List<String> running = List.of("a-map", "b-map", "a-store", "b-store");

    report(running);
    assertThat(plan().getRequiredFormat()).isEqualTo(OLDEST_SERVED);
    assertThat(plan().getFormat()).isEqualTo(format);
    report(running);

    assertThat(plan().getFormat()).isEqualTo(OLDEST_SERVED);
    assertThat(map.getUpgradedFrom()).isEqualTo(Math.max(EarlierFormats.FIRST, format));
  }

  @Test
  void storesHaveNotSeenTheCommitPoint_theyMayHaveGoneBack_soNoShardOpens() {
    report(COORDINATORS);
    report(STORES);
    assertThat(plan().getRequiredFormat()).isEqualTo(OLDEST_SERVED);

    report(COORDINATORS);
    report(List.of("a-store"));

    assertThat(plan().getFormat()).isEqualTo(EarlierFormats.FOURTH);
  }

  @Test
  void aVoterThatIsLeavingAndAMemberAreAbsent_theyCouldBeAQuorum_unlessTheyShareARegion() {
    addNode("b-former");
    map.getGroupsBuilder(1).setLeaving("b-former");
    report(COORDINATORS);
    report(List.of("a-store", "b-store"));
    assertThat(plan().getVersion()).isEqualTo(10);

    addNode("c-former");
    map.getGroupsBuilder(1).setLeaving("c-former");

    assertThat(plan().getRequiredFormat()).isEqualTo(OLDEST_SERVED);
  }

  @Test
  void anEarlierUpgradeWasBetweenItsSteps_thisOneTakesItsPlace() {
    map.setFormat(EarlierFormats.THIRD);
    report(COORDINATORS);
    report(STORES);

    assertThat(plan().getRequiredFormat()).isEqualTo(OLDEST_SERVED);
    assertThat(map.getFormat()).isEqualTo(EarlierFormats.THIRD);
  }

  private ClusterMap plan() {
    ClusterMap before = map.build();
    upgrade.advance(map, census);
    return map.build().equals(before) ? before : map.setVersion(before.getVersion() + 1).build();
  }

  private void report(List<String> ids) {
    for (String id : ids) {
      NodeInfo.Builder node = NodeInfo.newBuilder().setId(id).setNewestFormat(OLDEST_SERVED);
      census.note(Report.newBuilder().setNode(node).setMapVersion(map.getVersion()).build());
    }
  }

  private void addNode(String id) {
    map.addNodesBuilder().setId(id).setRegion(id.substring(0, 1));
  }
}
