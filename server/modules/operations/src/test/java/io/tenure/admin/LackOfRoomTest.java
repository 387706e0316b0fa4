package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Group;
import io.tenure.wire.Overview;
import io.tenure.wire.Role;
import io.tenure.wire.Vitals;
import java.util.List;
import org.junit.jupiter.api.Test;

class LackOfRoomTest {
  private static final int BUSY = 5000;

  private final Overview.Builder overview = Overview.newBuilder();
  private final Group.Builder shard =
      overview.getMapBuilder().addGroupsBuilder().setId(1).setKind(Group.Kind.SHARD).setHome("a");

  @Test
  void survivorsHaveRoomOnlyTogether_nothingIsSaid() {
    add("a1", Role.HOST, BUSY, 300, 0);
    add("b1", Role.HOST, 0, 0, 150);
    add("c1", Role.HOST, 0, 0, 150);

    assertThat(warnings()).isEmpty();
  }

  @Test
  void standbysLackRoom_theRegionIsNamed() {
    add("a1", Role.HOST, BUSY, 300, 0);
    add("b1", Role.HOST, 0, 0, 120);

    assertThat(warnings())
        .containsExactly(
            "The other regions could not carry the loss of region a: its hosts use 3.0 cores, and"
                + " those that would stand in have 1.2 to spare. Add hosts elsewhere.");
  }

  @Test
  void neighbourLacksRoom_theHostIsNamed() {
    add("a1", Role.HOST, BUSY, 300, 100);
    add("a2", Role.HOST, BUSY, 100, 200);
    add("b1", Role.HOST, 0, 0, 800);

    assertThat(warnings()).singleElement().asString().contains("the loss of a1.");
  }

  @Test
  void otherEdgesLackRoom_theRegionIsNamed() {
    add("a1", Role.EDGE, BUSY, 300, 0);
    add("b1", Role.EDGE, 0, 0, 100);

    assertThat(warnings()).singleElement().asString().contains("region a: its edges use 3.0");
  }

  @Test
  void nodeUsesCoresWithoutCalls_asWhenItHasJustStarted_nothingIsSaid() {
    add("a1", Role.HOST, 10, 300, 0);
    add("b1", Role.HOST, 0, 0, 0);

    assertThat(warnings()).isEmpty();
  }

  private void add(String id, Role role, int calls, int cpuPercent, int roomPercent) {
    overview
        .getMapBuilder()
        .addNodesBuilder()
        .setId(id)
        .setRegion(id.substring(0, 1))
        .addRoles(role);
    var vitals = Vitals.newBuilder().setCpuPercent(cpuPercent).setRoomPercent(roomPercent);
    if (role == Role.HOST) {
      shard.addHosts(id);
      vitals.getTrafficBuilder().addBusyMethodsBuilder().setName("counter.add").setPerSecond(calls);
    } else {
      vitals.setCallsPerSecond(calls);
    }
    overview.addSightingsBuilder().setNode(id).setAlive(true).setVitals(vitals);
  }

  private List<String> warnings() {
    List<String> problems = new Survey(overview.build()).status().problems();
    return problems.stream().filter(it -> it.contains("could not carry")).toList();
  }
}
