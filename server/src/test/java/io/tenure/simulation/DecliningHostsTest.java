package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.host.Host;
import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** However an object comes to region a, it goes to a host that is able to serve it. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class DecliningHostsTest {
  private static final int OBJECTS = 10;

  private final Workbench bench;
  private final World world;
  private final List<SimNode> inA;
  private final Set<String> claimants = new TreeSet<>();

  DecliningHostsTest(long seed) {
    bench = new Workbench(seed, Till.class, Reminders.class);
    world = bench.world;
    inA = bench.cluster.hosts.subList(0, 2);
  }

  @BeforeEach
  void watchClaims() {
    bench.cluster.network.forger =
        (from, _, message) -> {
          if (message instanceof Batch batch
              && Batches.operationsOf(batch).stream().anyMatch(ProtoOperation::hasClaim)) {
            claimants.add(from.node());
          }
          return message;
        };
    world.runFor(5000);
  }

  @Test
  void homeRestartsAndCatchesUp_theStandbyTakesOldAndNewNames() {
    addToAll("old");
    restart(inA, host -> host.watchNode(() -> true));

    addToAll("old");
    addToAll("new");
    world.runFor(20_000);
    addToAll("old");

    assertThat(claimants).containsExactly("b-host");
  }

  @Test
  void homeHasCaughtUp_itGetsItsObjectsBack() {
    restart(inA, host -> host.watchNode(() -> true));
    addToAll("x");

    configure(inA, host -> host.watchNode(() -> false));
    world.runFor(15_000);

    assertThat(addToAll("x")).containsExactly("a-host-1", "a-host-2");
  }

  @Test
  void homeHasJustCaughtUp_itGetsAllNewObjectsASecondLater() {
    restart(inA, host -> host.watchNode(() -> true));
    addToAll("x");
    configure(inA, host -> host.watchNode(() -> false));
    world.runFor(1000);

    List<Result> results = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      bench.send("till/y" + i, "add", Map.of(), "", results::add);
    }
    world.runFor(3000);

    assertThat(results).map(Result::owner).hasSize(100).containsOnly("a-host-1", "a-host-2");
  }

  @Test
  void homeHasOnceSaidThatItIsLate_itGetsNewObjectsAgainSoon() {
    restart(inA, host -> host.watchNode(() -> true));
    bench.cluster.network.forger =
        (_, _, message) ->
            message instanceof Reply reply
                ? reply.toBuilder().setHostIsLate(true).build()
                : message;
    addToAll("x");
    configure(inA, host -> host.watchNode(() -> false));
    world.runFor(15_000);

    assertThat(addToAll("y")).containsExactly("a-host-1", "a-host-2");
  }

  @Test
  void hostBeginsToCatchUp_itServesWhatItHolds() {
    String owner = bench.await("till/x", "add", Map.of(), "").owner();
    List<Result> results = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      if (i == 50) {
        configure(inA, host -> host.watchNode(() -> true));
      }
      bench.send("till/x", "add", Map.of(), "", results::add);
      world.runFor(20);
    }
    world.runFor(2000);

    assertThat(results).hasSize(100).map(Result::owner).containsOnly(owner);
  }

  @Test
  void homeCatchesUp_objectsThatAreMovedThereOrCalledByOthersGoToTheStandby() {
    bench.home = "c";
    bench.call("till/moved", "add", Map.of());
    bench.home = "a";
    bench.call("till/callee", "add", Map.of());
    restart(inA, host -> host.watchNode(() -> true));

    List<Result> moves = new ArrayList<>();
    bench.cluster.laneOf(bench.cluster.edges.getLast()).move("till/moved", "a", moves::add);
    world.runFor(5000);
    assertThat(moves).map(Result::code).containsExactly(Code.OK);
    assertThat(bench.call("till/moved", "forward", Map.of("to", "callee")).asInt()).isEqualTo(2);

    assertThat(claimants).contains("b-host").doesNotContain("a-host-1", "a-host-2");
  }

  @Test
  void homeCatchesUp_alarmsRingOnTheStandby() {
    long dueMillis = setAlarms();
    restart(inA, host -> host.watchNode(() -> true));

    assertThatAlarmsRing(dueMillis, 3000);
    assertThat(claimants).containsExactly("b-host");
  }

  @Test
  void homeStandsAside_alarmsRingOnTheStandby() {
    long dueMillis = setAlarms();
    restart(inA, host -> host.standAside(true));

    assertThatAlarmsRing(dueMillis, 3000);
    assertThat(claimants).containsExactly("b-host");
  }

  @Test
  void everyHostCatchesUp_homeTakesTheCallsAndTheAlarms() {
    long dueMillis = setAlarms();
    restart(bench.cluster.hosts, host -> host.watchNode(() -> true));

    assertThatAlarmsRing(dueMillis, 3000);
    assertThat(addToAll("x")).containsExactly("a-host-1", "a-host-2");
  }

  @Test
  void everyHostDeclinesAndHomeIsLateToo_aStandbyTakesTheCalls() {
    addToAll("x");
    restart(bench.cluster.hosts, host -> host.watchNode(() -> true));
    letHostsSayThatTheyAreLate(node -> node.startsWith("a-"));

    assertThat(addToAll("x")).containsExactly("b-host");
  }

  @Test
  void everyHostDeclinesAndTheStandbysAreLateToo_homeTakesTheCalls() {
    addToAll("x");
    restart(bench.cluster.hosts, host -> host.watchNode(() -> true));
    letHostsSayThatTheyAreLate(node -> !node.startsWith("a-"));

    assertThat(addToAll("x")).containsExactly("a-host-1", "a-host-2");
  }

  @Test
  void homeCatchesUpAndTheStandbysAreDead_homeTakesTheCallsAndTheAlarms() {
    long dueMillis = setAlarms();
    restart(inA, host -> host.watchNode(() -> true));
    bench.cluster.hosts.subList(2, 4).forEach(SimNode::kill);

    assertThatAlarmsRing(dueMillis, 6000);
    assertThat(addToAll("x")).containsExactly("a-host-1", "a-host-2");
  }

  @Test
  void hostsStartBeforeTheirRegionsStoreLeads_theyLeaveObjectsToTheStandbyForAMinute() {
    bench.cluster.stores.getFirst().kill();
    restart(inA, Host::awaitHomeLeaders);

    assertThat(addToAll("x")).containsExactly("b-host");
    world.runFor(60_000);
    assertThat(addToAll("y")).containsExactly("a-host-1", "a-host-2");
  }

  @Test
  void hostsHaveSeenTheirClusterBeingFounded_theyDoNotWaitForTheirRegionsStore() {
    bench.cluster.stores.getFirst().kill();
    restart(inA, Host::awaitHomeLeaders);
    Layout unfounded = new Layout(ClusterMap.newBuilder().setVersion(2).build());
    inA.forEach(node -> bench.cluster.laterLayouts.put(node.id(), unfounded));
    world.runFor(200);
    bench.cluster.laterLayouts.clear();
    world.runFor(10_000);

    assertThat(addToAll("x")).containsExactly("a-host-1", "a-host-2");
  }

  /** Their tenancies have ended, but the edges' hints still name them. */
  private void restart(List<SimNode> nodes, Consumer<Host> setUp) {
    nodes.forEach(SimNode::kill);
    world.runFor(4000);
    nodes.forEach(SimNode::start);
    configure(nodes, setUp);
    claimants.clear();
    world.runFor(1000);
  }

  private void letHostsSayThatTheyAreLate(Predicate<String> which) {
    bench.cluster.network.forger =
        (from, _, message) ->
            message instanceof Reply reply
                    && reply.getStatus() == Status.DECLINED
                    && which.test(from.node())
                ? reply.toBuilder().setHostIsLate(true).build()
                : message;
  }

  private static void configure(List<SimNode> nodes, Consumer<Host> setUp) {
    nodes.forEach(node -> SimCluster.loopsOf(node).forEach(setUp));
  }

  /** Returns the hosts that answered. */
  private Set<String> addToAll(String prefix) {
    Set<String> owners = new TreeSet<>();
    for (int i = 0; i < OBJECTS; i++) {
      Result result = bench.await("till/" + prefix + i, "add", Map.of(), "");
      assertThat(result.code()).isEqualTo(Code.OK);
      owners.add(result.owner());
    }
    return owners;
  }

  private long setAlarms() {
    long dueMillis = bench.nowMillis() + 20_000;
    for (int i = 0; i < OBJECTS; i++) {
      bench.call("reminders/" + i, "set", Map.of("name", "n", "at", dueMillis, "failures", 0));
    }
    return dueMillis;
  }

  private void assertThatAlarmsRing(long dueMillis, long withinMillis) {
    world.runFor(dueMillis + withinMillis - bench.nowMillis());
    long limitMillis = bench.nowMillis();
    for (int i = 0; i < OBJECTS; i++) {
      long rungMillis =
          bench.call("reminders/" + i, "fates", Map.of()).get("n").get("rungMillis").asLong();
      assertThat(rungMillis).isBetween(dueMillis, limitMillis);
    }
  }
}
