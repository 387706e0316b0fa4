package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.micrometer.core.instrument.Counter;
import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Code;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.simulation.Reminders.Fate;
import io.tenure.wire.StateKeys;
import io.tenure.wire.WakeUp;
import io.tenure.wire.WakeUpResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.type.TypeReference;

class AlarmTest {
  private static final String X = "reminders/x";

  private final Workbench bench = new Workbench(1, Reminders.class);
  private final World world = bench.world;

  @Test
  void underAnyFaults_everyAlarmThatIsSetRingsExactlyOnce() {
    LongStream.rangeClosed(1, Long.getLong("seeds", 300))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> storm(seed)).as("seed %d", seed).doesNotThrowAnyException());
  }

  private static void storm(long seed) {
    var bench = new Workbench(seed, Reminders.class);
    World world = bench.world;
    List<String> objects = List.of("reminders/a", "reminders/b", "reminders/c");
    Set<String> promised = new HashSet<>();
    var nemesis = new Nemesis(world, bench.cluster);
    nemesis.strikeEvery(2000);
    for (int i = 0; i < 100; i++) {
      String object = world.pick(objects);
      // A few names are set again and cleared. The others are set once, and so must ring.
      String name = world.chance(0.3) ? "shared" + world.random.nextInt(2) : "once" + i;
      long at = bench.nowMillis() + world.random.nextInt(-1000, 8000);
      if (name.startsWith("shared") && world.chance(0.3)) {
        bench.send(object, "clear", Map.of("name", name), "", _ -> {});
      } else {
        bench.send(
            object,
            world.chance(0.1) ? "setAndReject" : "set",
            Map.of("name", name, "at", at, "failures", world.pick(List.of(0, 0, 0, 1, 2))),
            "",
            result -> {
              if (result.code() == Code.OK && name.startsWith("once")) {
                promised.add(object + name);
              }
            });
      }
      world.runFor(world.random.nextInt(400));
    }
    nemesis.mendAll();
    world.runFor(30_000);
    // If the owner and the leader were both a day ahead, a retry may be due only then.
    bench.cluster.network.nodes.values().forEach(node -> node.setWallError(2 * 86_400_000L));
    boolean twoClocksJumped =
        world.diary.stream().filter(line -> line.contains("ms  jump the wall")).count() > 1;
    long settledMillis = bench.nowMillis();
    world.runFor(10_000);

    for (String object : objects) {
      fatesOf(bench, object)
          .forEach(
              (name, fate) -> {
                assertThat(fate.rings()).as("rings of %s in %s", name, object).isOne();
                assertThat(fate.attempt()).isEqualTo(fate.failuresWanted() + 1);
                if (!twoClocksJumped) {
                  assertThat(fate.rungMillis()).isBetween(fate.setForMillis(), settledMillis);
                }
                promised.remove(object + name);
              });
    }
    assertThat(promised).isEmpty();
  }

  @Test
  void objectIsDormant_itIsWokenOnTime() {
    long at = set(X, "wake", 200_000, 0);
    Counter claims = bench.cluster.meters.counter("tenure.host.claims");
    assertThat(claims.count()).isEqualTo(1);
    world.runFor(199_000);
    assertThat(claims.count()).isEqualTo(1);
    world.runFor(5000);

    assertThat(claims.count()).isEqualTo(2);
    assertThat(fatesOf(bench, X).get("wake").rungMillis()).isBetween(at, at + 1000);
  }

  @Test
  void homeRegionIsLostAndNobodyCalls_aStandbyRingsTheAlarmWithinTenSeconds() {
    long at = set(X, "wake", 1000, 0);
    bench.cluster.network.nodes.values().stream()
        .filter(node -> node.info.getRegion().equals("a"))
        .forEach(SimNode::kill);
    long lostMillis = bench.nowMillis();
    world.runFor(20_000);

    assertThat(fatesOf(bench, X).get("wake").rungMillis()).isBetween(at, lostMillis + 10_000);
  }

  @Test
  void hookFails_itIsRetriedAfterPausesThatDouble_andHoldsUpNoOtherAlarm() {
    long at = set(X, "stubborn", 1000, 4);
    long later = set(X, "easy", 2000, 0);
    world.runFor(30_000);

    Map<String, Fate> fates = fatesOf(bench, X);
    assertThat(fates.get("stubborn").rungMillis() - at).isBetween(15_000L, 21_000L);
    assertThat(fates.get("easy").rungMillis()).isBetween(later, later + 1000);
  }

  @Test
  void ownersClockIsBehind_theAlarmWaitsForIt() {
    bench.cluster.hosts.forEach(host -> host.setWallError(-3000));
    long at = set(X, "wake", 1000, 0);
    world.runFor(10_000);

    assertThat(fatesOf(bench, X).get("wake").rungMillis()).isBetween(at + 3000, at + 4000);
  }

  @Test
  void oneOwnersClockIsAnHourBehind_itsManyAlarmsDoNotHoldUpAnotherOwners() {
    Map<String, List<String>> byOwner = new TreeMap<>();
    long at = bench.nowMillis() + 30_000;
    for (int i = 0; i < 700; i++) {
      String object = "reminders/" + i;
      bench.send(
          object,
          "set",
          Map.of("name", "n", "at", at, "failures", 0),
          "",
          result -> byOwner.computeIfAbsent(result.owner(), _ -> new ArrayList<>()).add(object));
      world.runFor(10);
    }
    world.runFor(1000);
    assertThat(byOwner.get("a-host-1")).hasSizeGreaterThan(256);
    bench.cluster.network.nodes.get("a-host-1").setWallError(-3_600_000);
    String other = byOwner.get("a-host-2").getFirst();
    long later = set(other, "later", 40_000, 0);
    world.runFor(45_000);

    assertThat(fatesOf(bench, other).get("later").rungMillis()).isBetween(later, later + 2000);
  }

  @Test
  void typeIsMissingForAWhile_theAlarmIsKept() {
    set(X, "wake", 1000, 0);
    bench.cluster.deploy(_ -> Optional.empty());
    world.runFor(10_000);
    bench.cluster.deploy(bench.types::type);
    world.runFor(30_000);

    assertThat(fatesOf(bench, X).get("wake").rings()).isOne();
    assertThat(fatesOf(bench, X).get("wake").attempt()).isGreaterThan(1);
  }

  @Test
  void manyAlarmsOfOneObjectAreDue_theyDoNotEachWaitForACommit() {
    long at = bench.nowMillis() + 3000;
    bench.call(X, "setMany", Map.of("count", 300, "at", at));
    world.runFor(30_000);

    // A simulated turn takes 5 ms on average, and a commit at least 30.
    assertThat(fatesOf(bench, X).values())
        .hasSize(300)
        .allMatch(fate -> fate.rungMillis() - at < 6000 && fate.rings() == 1);
  }

  @Test
  void manyObjectsAreDueAtOnce_theyRingTenThousandASecond_andALaterAlarmDoesNotWaitForThem() {
    bench.cluster.network.hasHiccups = false;
    int count = 40_000;
    long at = bench.nowMillis() + 30_000;
    for (int i = 0; i < count; i++) {
      bench.send(
          "reminders/" + i, "set", Map.of("name", "n", "at", at, "failures", 0), "", _ -> {});
      world.runFor(i % 20 == 0 ? 10 : 0);
    }
    long later = set(X, "later", at + 300 - bench.nowMillis(), 0);
    Set<String> open = new HashSet<>();
    List<Integer> openCounts = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof WakeUp wakeUp && open.add(wakeUp.getObject())) {
            openCounts.add(open.size());
          } else if (message instanceof WakeUpResult result) {
            open.remove(result.getObject());
          }
        };
    world.runFor(at + 4000 - bench.nowMillis());

    assertThat(bench.cluster.meters.counter("tenure.host.alarms").count()).isEqualTo(count + 1);
    assertThat(openCounts.subList(0, 257)).as("before any round has ended").doesNotContain(257);
    assertThat(openCounts).allMatch(it -> it < count / 2);
    assertThat(fatesOf(bench, X).get("later").rungMillis()).isBetween(later, later + 400);
  }

  @Test
  void aBacklogNeverEnds_andALaterAlarmsFirstWakeUpIsLost_thatOneStillRings() {
    long at = bench.nowMillis() + 30_000;
    for (int i = 0; i < 20_000; i++) {
      bench.send(
          "reminders/" + i, "set", Map.of("name", "n", "at", at, "failures", 0), "", _ -> {});
      world.runFor(i % 20 == 0 ? 10 : 0);
    }
    long later = set(X, "later", at + 500 - bench.nowMillis(), 0);
    world.runFor(5000);
    bench.restartHosts();
    Set<String> lostOnce = new HashSet<>();
    bench.cluster.network.loses =
        it -> it instanceof WakeUp wakeUp && (!wakeUp.getObject().equals(X) || lostOnce.add(X));
    world.runFor(later + 9000 - bench.nowMillis());

    assertThat(bench.cluster.meters.counter("tenure.host.alarms").count()).isOne();
    assertThat(fatesOf(bench, X).get("later").rings()).isOne();
  }

  @Test
  void nothingIsDue_nothingIsSent() {
    set(X, "rung", 0, 0);
    set(X, "cleared", 5000, 0);
    set(X, "distant", 3_600_000, 0);
    bench.call(X, "clear", Map.of("name", "cleared"));
    world.runFor(1000);
    List<Object> sent = new ArrayList<>();
    bench.cluster.network.tap = sent::add;
    world.runFor(20_000);

    assertThat(sent).noneMatch(WakeUp.class::isInstance);
  }

  @Test
  void clientNamesTheHook_thereIsNoSuchMethod() {
    assertThat(bench.await(X, "onAlarm(Alarm)", Map.of(), "").code())
        .isEqualTo(Code.UNKNOWN_METHOD);
  }

  @Test
  void hostsAndShards_agreeOnTheKey() {
    assertThat(AlarmTable.KEY).isEqualTo(StateKeys.ALARMS);
  }

  private long set(String object, String name, long inMillis, int failures) {
    long at = bench.nowMillis() + inMillis;
    bench.call(object, "set", Map.of("name", name, "at", at, "failures", failures));
    return at;
  }

  private static Map<String, Fate> fatesOf(Workbench bench, String object) {
    return JsonMapping.VALUES.treeToValue(
        bench.call(object, "fates", Map.of()), new TypeReference<>() {});
  }
}
