package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host whose round trips take about as long as its tenancy, which is 1.5 s. */
class LateHostTest {
  private Workbench bench = new Workbench(1, Till.class, Reminders.class);
  private World world = bench.world;

  @ParameterizedTest
  @ValueSource(ints = {900, 1100, 1200, 1250, 1300, 1350, 1400, 1500, 1600, 1800, 2000, 2400})
  void ownerTurnsLate_everyWriteSucceedsWithinTenSeconds(int roundTripMillis) {
    String owner = add().owner();

    delay(owner, roundTripMillis);

    assertThat(writeFor(40_000)).map(Result::code).containsOnly(Code.OK);
  }

  @Test
  void ownerIsTimelyAgain_itGetsItsObjectBack() {
    String owner = add().owner();
    delay(owner, 1500);
    assertThat(writeFor(20_000).getLast().owner()).isNotEqualTo(owner);

    delay(owner, 0);

    assertThat(writeFor(30_000).getLast().owner()).isEqualTo(owner);
  }

  @Test
  void homeIsLostAndTheFirstStandbyIsLate_theNextTakesOver() {
    add();
    bench.cluster.hosts.subList(0, 2).forEach(SimNode::kill);
    assertThat(writeFor(10_000).getLast().owner()).isEqualTo("b-host");

    delay("b-host", 1400);

    List<Result> results = writeFor(30_000);
    assertThat(results).map(Result::code).containsOnly(Code.OK);
    assertThat(results.getLast().owner()).isEqualTo("c-host");
  }

  /** Each tenancy of that standby may have ended before its first batch arrives. */
  @ParameterizedTest
  @ValueSource(ints = {1400, 1500, 1600})
  void firstStandbyIsLateBeforeHomeIsLost_theNextTakesEveryName(int roundTripMillis) {
    world.runFor(5000);
    delay("b-host", roundTripMillis);
    bench.cluster.hosts.subList(0, 2).forEach(SimNode::kill);

    assertThat(writeFor(25_000, i -> "till/n" + i)).map(Result::code).containsOnly(Code.OK);
  }

  /** Every host then declines, and only the standbys could serve. */
  @ParameterizedTest
  @ValueSource(ints = {1400, 1600, 2000})
  void homeIsLateAndTheStandbysCatchUp_homeIsNotTheLastResort(int roundTripMillis) {
    add();
    bench.cluster.hosts.subList(0, 2).forEach(host -> delay(host.id(), roundTripMillis));
    writeFor(15_000, i -> "till/m" + i);

    bench.cluster.hosts.subList(2, 4).stream()
        .flatMap(standby -> SimCluster.loopsOf(standby).stream())
        .forEach(host -> host.watchNode(() -> true));
    Set<String> lastResorts = new TreeSet<>();
    bench.cluster.network.forger =
        (_, to, message) -> {
          if (message instanceof Call call
              && call.getShard() != 0
              && call.getChosen()
              && !call.getMayDecline()) {
            lastResorts.add(to.node());
          }
          return message;
        };

    assertThat(writeFor(25_000, i -> "till/n" + i)).map(Result::code).containsOnly(Code.OK);
    assertThat(lastResorts).isNotEmpty().doesNotContain("a-host-1", "a-host-2");
  }

  @Test
  void everyHostWasLate_oneServesAsSoonAsItIsTimely() {
    add();
    bench.cluster.hosts.forEach(host -> delay(host.id(), 1500));
    writeFor(15_000);

    delay("c-host", 0);

    assertThat(writeFor(5000)).map(Result::code).containsOnly(Code.OK);
  }

  @Test
  void ownerIsLateAndNobodyCalls_itsAlarmRingsElsewhere() {
    long dueMillis = bench.nowMillis() + 20_000;
    Map<String, ?> alarm = Map.of("name", "n", "at", dueMillis, "failures", 0);
    String owner = bench.await("reminders/x", "set", alarm, "").owner();

    delay(owner, 1500);
    world.runFor(40_000);

    assertThat(bench.call("reminders/x", "fates", Map.of()).get("n").get("rungMillis").asLong())
        .isBetween(dueMillis, dueMillis + 10_000);
  }

  @Test
  void threeHostsInLineTurnLate_theFourthServesEveryCall() {
    List<Result> results = new ArrayList<>();
    for (int seed = 1; seed <= 8; seed++) {
      bench = new Workbench(seed, Till.class, Reminders.class);
      world = bench.world;
      add();
      bench.cluster.hosts.subList(0, 3).forEach(host -> delay(host.id(), 2000));
      results.addAll(writeFor(5000, i -> "till/n" + i));
    }

    assertThat(results).map(Result::owner).contains("c-host");
    assertThat(results).map(Result::code).containsOnly(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 2400})
  void allHostsWereLateAndOnlyTheLastRecovers_itServesEveryCall(int roundTripMillis) {
    for (int seed = 1; seed <= 8; seed++) {
      bench = new Workbench(seed, Till.class, Reminders.class);
      world = bench.world;
      add();
      bench.cluster.hosts.forEach(host -> delay(host.id(), roundTripMillis));
      writeFor(10_000, i -> "till/m" + i);

      delay("c-host", 0);

      assertThat(writeFor(5000, i -> "till/n" + i)).map(Result::code).containsOnly(Code.OK);
    }
  }

  /** Edges keep taking each of them for down, although each can serve. */
  @Test
  void everyHostIsNearlyLate_oneIsStillChosen() {
    add();
    bench.cluster.hosts.forEach(host -> delay(host.id(), 900));
    writeFor(15_000, i -> "till/m" + i);

    assertThat(writeFor(10_000, i -> "till/n" + i)).map(Result::code).contains(Code.OK);
  }

  private Result add() {
    world.runFor(5000);
    return bench.await("till/x", "add", Map.of(), "");
  }

  private void delay(String host, int roundTripMillis) {
    bench.cluster.network.extraDelayNanos.put(host, MILLISECONDS.toNanos(roundTripMillis / 2));
  }

  private List<Result> writeFor(int millis) {
    return writeFor(millis, _ -> "till/x");
  }

  /** An edge fails a call that it could not deliver within ten seconds. */
  private List<Result> writeFor(int millis, IntFunction<String> objects) {
    List<Result> results = new ArrayList<>();
    int calls = millis / 50;
    for (int i = 0; i < calls; i++) {
      bench.send(objects.apply(i), "add", Map.of(), "", results::add);
      world.runFor(50);
    }
    while (results.size() < calls) {
      world.runFor(10);
    }
    return results;
  }
}
