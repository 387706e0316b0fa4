package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.DeadLetterCount;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview;
import io.tenure.wire.Overview.Sighting;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.ReplicaTrouble;
import io.tenure.wire.Role;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A thousand nodes in five regions. Shard N is on the stores a-N, b-N and c-N, led by the first,
 * and its host is d-N. The edges are in region e.
 */
class StatusTest {
  private static final int PER_REGION = 200;
  private static final String VOUCH = "Run ./tenure vouch --node http://b-7:7400.";

  private final Overview.Builder overview = allAlive();

  @Test
  void allAreAlive_nothingIsWrong() {
    assertThat(status().ok()).isTrue();
    assertThat(text()).contains("1000 nodes", "Nothing is wrong.");
  }

  @Test
  void anEarlierReleaseSendsNoJurisdictions_itsStatusIsShown() {
    ObjectNode sent = JsonMapper.shared().valueToTree(status());
    sent.remove("jurisdictions");

    assertThat(new StatusText(Contact.parse(sent.toString()), /* all= */ false).text())
        .contains("Nothing is wrong.");
  }

  @Test
  void aRegionIsSilent_theWorstComesFirstAndAllFitsOnAScreenOrTwo() {
    silence(id -> id.startsWith("a-") || id.equals("b-7"));
    for (int shard = 0; shard < PER_REGION; shard++) {
      sighting("c-" + shard).addAllLeads(shard == 7 ? List.of() : List.of(shard));
    }

    assertThat(status().ok()).isFalse();
    assertThat(status().problems())
        .containsExactly(
            "Out of service for 40 s or more: group 7, with two replicas or all three silent."
                + " Bring their nodes back.",
            "Down to two replicas, and unable to lose or restart another:"
                + " groups 0, 1, 2, 3, 4 and 194 more.",
            "All of region a has been silent for 40 s or more.",
            "In region b, b-7 has been silent for 40 s or more.",
            "Restart what is silent. If a node is gone for good, see ./tenure remove.");
    assertThat(text().lines()).hasSizeLessThan(60);
    assertThat(new StatusText(status(), /* all= */ true).text().lines()).hasSizeGreaterThan(1200);
  }

  @Test
  void aGroupHasTwoVoters_itIsSaidToSurviveARestart() {
    silence("c-7"::equals);
    sighting("a-7").addShrunkBuilder().setGroup(7).addVoters("a-7").addVoters("b-7");

    assertThat(status().ok()).isTrue();
    assertThat(status().groups().get(7).onlyVoters()).containsExactly("a-7", "b-7");
    assertThat(status().problems().getFirst()).startsWith("Going on with two voters: group 7.");
  }

  @Test
  void oneFollowerIsSilent_itIsNamedButEverythingIsServed() {
    silence("c-7"::equals);

    assertThat(status().ok()).isTrue();
    assertThat(text()).contains("c-7 has been silent for 40 s");
  }

  @Test
  void aNodeIsOnADetour_theCutIsNamedButEverythingIsServed() {
    sighting("b-7").getVitalsBuilder().setDetours(2);

    assertThat(status().ok()).isTrue();
    assertThat(text()).contains("The network has a cut. Some peers of b-7");
  }

  @Test
  void hostsServeDifferentJars_saysWhichServeWhich() {
    for (String host : List.of("d-0", "e-0", "d-7")) {
      sighting(host).getVitalsBuilder().setApplication(host.equals("d-7") ? "0ld" : "new");
    }

    assertThat(text()).contains("The hosts' jars differ: 0ld on d-7; new on d-0, e-0");
  }

  @Test
  void aShardWaitsForVouch_itIsOutOfServiceAndTheCommandIsGiven() {
    silence("c-7"::equals);
    sighting("a-7").clearLeads();
    trouble("a-7").setLeaderlessMillis(6000).setLacksOnlyLeader(true).setDetail("No leader.");
    trouble("b-7").setLeaderlessMillis(5000).setDetail(VOUCH);

    assertThat(status().ok()).isFalse();
    assertThat(status().problems().get(0)).startsWith("Out of service for 5 s or more: group 7,");
    assertThat(status().problems().get(1))
        .isEqualTo("b-7 has been waiting for 9 s in group 7. " + VOUCH);
    assertThat(text()).doesNotContain("No leader.");
  }

  @Test
  void theNewLeadersReportIsLate_nothingIsOutOfService() {
    sighting("a-7").clearLeads();
    trouble("c-7").setLeaderlessMillis(6000).setLacksOnlyLeader(true);

    assertThat(status().ok()).isTrue();
    assertThat(status().problems()).contains("No leader has reported for group 7.");
  }

  @Test
  void aReplicaRefills_itIsAFailureOnlyOnceItIsStuck() {
    ReplicaTrouble.Builder refill = trouble("c-7").setDetail("Fetching.");
    assertThat(status().ok()).isTrue();
    assertThat(status().problems())
        .containsExactly("c-7 has been waiting for 9 s in group 7. Fetching.");

    refill.setStuck(true);

    assertThat(status().ok()).isFalse();
    assertThat(text()).contains("c-7 has been stuck for 9 s in group 7.");
  }

  @Test
  void aShardsHostsAreSilent_itIsOutOfService() {
    silence("d-7"::equals);

    assertThat(status().ok()).isFalse();
    assertThat(text()).contains("for 40 s or more: group 7, without a living host. Start a host.");
  }

  @Test
  void aShardsHostsCannotRunTheDeployment_itIsOutOfService() {
    overview.getSightingsBuilderList().stream()
        .filter(it -> it.getNode().equals("d-7"))
        .forEach(it -> it.getVitalsBuilder().setObstacle(RegistryCalls.CANNOT_RUN + "no key fits"));

    assertThat(status().ok()).isFalse();
    assertThat(text()).contains("group 7, without a host that can run", "no key fits");
  }

  @Test
  void aShardsLastHostHasGivenUpThatRole_itIsOutOfService() {
    overview.getMapBuilder().getNodesBuilderList().stream()
        .filter(node -> node.getId().equals("d-7"))
        .forEach(node -> node.clearRoles().addRoles(Role.EDGE));

    assertThat(status().ok()).isFalse();
    assertThat(text()).contains("group 7, without a living host. Start a host.");
  }

  @Test
  void aShardsLastHostWasRemoved_theOutageIsNotDatedBeforeItsSilence() {
    silence(id -> id.equals("d-7"));
    overview
        .getMapBuilder()
        .addNodesBuilder()
        .setId("d-x")
        .setRegion("d")
        .addRoles(Role.HOST)
        .setState(NodeInfo.State.REMOVED);
    overview.addSightingsBuilder().setNode("d-x").setSilentMillis(14_000);

    assertThat(text()).contains("for 14 s or more: group 7, without a living host.");
  }

  @Test
  void everyEdgeIsSilent_nothingCanBeServed() {
    silence(id -> id.startsWith("e-"));

    assertThat(status().ok()).isFalse();
    assertThat(text()).contains("No edge is running");
  }

  @Test
  void everyEdgeButOneIsDrained_itIsAFailureOnceThatOneIsSilent() {
    overview.getMapBuilder().getNodesBuilderList().stream()
        .filter(node -> node.getId().startsWith("e-") && !node.getId().equals("e-7"))
        .forEach(node -> node.setState(NodeInfo.State.DRAINING));
    assertThat(status().ok()).isTrue();

    silence("e-7"::equals);

    assertThat(status().ok()).isFalse();
    assertThat(text()).contains("Every edge that is running is draining or drained");
  }

  @Test
  void aNewShardHasNoLeaderYet_noObjectIsAffected() {
    overview.getMapBuilder().getGroupsBuilder(7).setFounded(false).clearHosts();
    sighting("a-7").clearLeads();

    assertThat(status().ok()).isTrue();
  }

  @Test
  void theCoordinatorIsNew_whatItHasHeardIsNotHidden() {
    sighting("e-1").setAlive(false).setSilentMillis(1000);
    trouble("c-7").setStuck(true);

    assertThat(status().complete()).isFalse();
    assertThat(status().ok()).isFalse();
    assertThat(text()).contains("c-7 has been stuck").doesNotContain("e-1 has been silent");
  }

  @Test
  void noCoordinatorAnswers_itIsAFailureThoughEveryNodeDoes() {
    overview.setIsPolled(true);

    assertThat(status().live()).isFalse();
    assertThat(status().ok()).isFalse();
    assertThat(status().problems()).singleElement().asString().contains("No coordinator answers");
  }

  @Test
  void shardsHaveDeadLetters_eachIsCountedOnce_evenWithoutALeader() {
    var few = DeadLetterCount.newBuilder().setLetters(3).setObjects(2).build();
    var many = DeadLetterCount.newBuilder().setLetters(40).setObjects(1).setFullObjects(1).build();
    sighting("a-7").getVitalsBuilder().putDeadLetters(7, few);
    // These two followers have yet to apply a discard.
    sighting("b-7").getVitalsBuilder().putDeadLetters(7, many);
    sighting("b-8").getVitalsBuilder().putDeadLetters(8, many);
    sighting("a-9").clearLeads().getVitalsBuilder().putDeadLetters(9, few);
    sighting("b-9").getVitalsBuilder().putDeadLetters(9, many);

    assertThat(status().deadLetters()).isEqualTo(new DeadLetterTotals(43, 3, 1));
    assertThat(status().ok()).isTrue();
    assertThat(text()).contains("3 objects have 43 dead letters", "1 object has no room for more");
  }

  private Status status() {
    return new Survey(overview.build()).status();
  }

  private String text() {
    return new StatusText(status(), /* all= */ false).text();
  }

  private void silence(Predicate<String> which) {
    overview.getSightingsBuilderList().stream()
        .filter(sighting -> which.test(sighting.getNode()))
        .forEach(sighting -> sighting.setAlive(false).clearLeads().setSilentMillis(40_000));
  }

  private ReplicaTrouble.Builder trouble(String node) {
    return sighting(node)
        .getVitalsBuilder()
        .addTroubledReplicasBuilder()
        .setGroup(7)
        .setMillis(9000);
  }

  private Sighting.Builder sighting(String node) {
    return overview.getSightingsBuilderList().stream()
        .filter(sighting -> sighting.getNode().equals(node))
        .findAny()
        .orElseThrow();
  }

  private static Overview.Builder allAlive() {
    Overview.Builder overview = Overview.newBuilder();
    ClusterMap.Builder map = overview.getMapBuilder().setFormat(Formats.NEWEST);
    for (int i = 0; i < PER_REGION; i++) {
      for (String region : List.of("a", "b", "c", "d", "e")) {
        Role role = region.equals("e") ? Role.EDGE : region.equals("d") ? Role.HOST : Role.STORE;
        map.addNodesBuilder().setId(region + "-" + i).setRegion(region).addRoles(role);
        overview
            .addSightingsBuilder()
            .setNode(region + "-" + i)
            .setAlive(true)
            .addAllLeads(region.equals("a") ? List.of(i) : List.of());
      }
      map.addGroupsBuilder()
          .setId(i)
          .setKind(Group.Kind.SHARD)
          .setFounded(true)
          .addAllMembers(List.of("a-" + i, "b-" + i, "c-" + i))
          .addHosts("d-" + i);
    }
    return overview;
  }
}
