package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.wire.ClockReading;
import io.tenure.wire.WakeUp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class AlarmTimersTest {
  private static final String GAME = "game/x";
  private static final int TICK_MILLIS = 50;
  private static final int SEEDS = 8;
  private static final int SEEDS_WITH_HICCUPS = 101;
  private static final Duration USUAL_IDLE_TIME = Duration.ofMinutes(1);

  /**
   * Here the shard's leader is in the farthest region, so its readings are 75 ms old on arrival.
   */
  private static final int LATEST_MILLIS = 75 + TICK_MILLIS;

  private Workbench bench = new Workbench(1, Game.class);
  private long startedMillis;

  /** It notes how late each tick was, by the true time. */
  public static final class Game extends DurableObject {
    private final DurableMap<Long> lateMillis = map("late", Long.class);

    public void start() {
      setAlarm("tick", now().plusMillis(TICK_MILLIS));
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      lateMillis.put(
          "%06d".formatted(emit("tick")), Duration.between(alarm.time(), now()).toMillis());
      setAlarm("tick", alarm.time().plusMillis(TICK_MILLIS));
    }

    @ReadOnly
    public List<Long> lateMillis() {
      return List.copyOf(lateMillis.all().values());
    }
  }

  @Test
  void commitsTakeLongerThanATick_theTicksArePunctual_andTheShardSeldomWakesTheObject() {
    start();
    List<Object> messages = new ArrayList<>();
    bench.cluster.network.tap = messages::add;
    bench.world.runFor(120_000);

    // The simulated log loses an entry now and then, and the owner's lease may lapse for a moment.
    assertThat(lateMillis())
        .hasSizeGreaterThan(2400)
        .filteredOn(it -> it >= LATEST_MILLIS)
        .hasSizeLessThan(120);
    assertThat(messages).filteredOn(WakeUp.class::isInstance).hasSizeLessThan(250);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void ownerCrashes_theNextMakesUpTheTicks_andIsPunctualAgain(long seed) {
    List<Long> late = lateMillisAfterPlainCrash(seed, /* hasHiccups= */ false);

    assertThat(late).hasSizeBetween(400, 415);
    assertThat(late.reversed().subList(0, 50)).allMatch(it -> it >= 0 && it < LATEST_MILLIS);
  }

  /** A hiccup delays the leader's readings, and so some of the last ticks of many a seed. */
  @Test
  void ownerCrashesAmidHiccups_theNextIsPunctualAgainInTheMedianSeed() {
    List<Long> ticks = new ArrayList<>();
    List<Long> latestMillis = new ArrayList<>();
    for (int seed = 1; seed <= SEEDS_WITH_HICCUPS; seed++) {
      List<Long> late = lateMillisAfterPlainCrash(seed, /* hasHiccups= */ true);
      assertThat(late).allMatch(it -> it >= 0);
      ticks.add((long) late.size());
      latestMillis.add(Collections.max(late.reversed().subList(0, 50)));
    }

    assertThat(medianOf(ticks)).isBetween(400L, 415L);
    assertThat(medianOf(latestMillis)).isLessThan(LATEST_MILLIS);
  }

  /** A slow turn or a lost entry would make ticks late, however good the timers are. */
  private List<Long> lateMillisAfterPlainCrash(long seed, boolean hasHiccups) {
    return lateMillisAfterPlainCrash(seed, hasHiccups, /* idleRelease= */ null);
  }

  private List<Long> lateMillisAfterPlainCrash(
      long seed, boolean hasHiccups, Duration idleRelease) {
    bench = new Workbench(seed, Game.class);
    bench.cluster.idleRelease = idleRelease;
    bench.cluster.network.hasHiccups = hasHiccups;
    bench.cluster.fixedTurnNanos = 2_000_000;
    bench.cluster.groups.forEach(group -> group.dropsWork = false);
    start();
    bench.restartHosts();
    bench.world.runFor(15_000);
    return lateMillis();
  }

  /** How many are late depends much on the seed, so the bound holds for the mean of several. */
  @Test
  void ownerCrashesAmidSlowTurnsAndLostEntries_theNextMakesUpTheTicks_andFewAreLate() {
    long lateTicks = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      crashOwner(seed, /* hasHiccups= */ false);
      List<Long> madeUp = lateMillis();
      assertThat(madeUp).hasSizeBetween(400, 415);
      List<Long> further = twoMinutesAfter(madeUp);
      assertThat(further).hasSizeGreaterThan(2400);
      lateTicks += countLate(further);
    }

    // This is the bound for an owner that has never crashed.
    assertThat(lateTicks).isLessThan(120 * SEEDS);
  }

  /**
   * Hosts keep idle objects as long as by default, and turns are quick, so no seed has an excuse.
   */
  @Test
  void ownerCrashesAmidHiccups_everySeedMakesUpItsTicks_andFewAreLate() {
    for (int seed = 1; seed <= SEEDS_WITH_HICCUPS; seed++) {
      List<Long> madeUp = lateMillisAfterPlainCrash(seed, /* hasHiccups= */ true, USUAL_IDLE_TIME);
      List<Long> further = twoMinutesAfter(madeUp);

      // The answer that has the ticks may itself meet a few hiccups.
      long ticksDue = (bench.nowMillis() - startedMillis) / TICK_MILLIS;
      assertThat(ticksDue - madeUp.size() - further.size()).as("seed %d", seed).isLessThan(30);
      assertThat(countLate(further)).as("seed %d", seed).isLessThan(120);
    }
  }

  /**
   * Slow turns alone make about 90 ticks late. A third of the seeds also release an object that has
   * been idle for 100 ms, which any hiccup can cause, and its ticks then wait for a wake-up.
   */
  @Test
  void ownerCrashesAmidHiccupsOfTheNetworkToo_theMedianSeedKeepsTheSameBounds() {
    List<Long> madeUpTicks = new ArrayList<>();
    List<Long> furtherTicks = new ArrayList<>();
    List<Long> lateTicks = new ArrayList<>();
    for (int seed = 1; seed <= SEEDS_WITH_HICCUPS; seed++) {
      crashOwner(seed, /* hasHiccups= */ true);
      List<Long> madeUp = lateMillis();
      List<Long> further = twoMinutesAfter(madeUp);
      madeUpTicks.add((long) madeUp.size());
      furtherTicks.add((long) further.size());
      lateTicks.add(countLate(further));
    }

    assertThat(medianOf(madeUpTicks)).isBetween(400L, 415L);
    assertThat(medianOf(furtherTicks)).isGreaterThan(2400);
    assertThat(medianOf(lateTicks)).isLessThan(120);
  }

  private static long medianOf(List<Long> numbers) {
    return numbers.stream().sorted().toList().get(numbers.size() / 2);
  }

  private void crashOwner(long seed, boolean hasHiccups) {
    bench = new Workbench(seed, Game.class);
    bench.cluster.network.hasHiccups = hasHiccups;
    start();
    bench.restartHosts();
    bench.world.runFor(15_000);
  }

  private List<Long> twoMinutesAfter(List<Long> earlier) {
    bench.world.runFor(120_000);
    List<Long> late = lateMillis();
    assertThat(late).allMatch(it -> it >= 0);
    return late.subList(earlier.size(), late.size());
  }

  private static long countLate(List<Long> lateMillis) {
    return lateMillis.stream().filter(it -> it >= LATEST_MILLIS).count();
  }

  @Test
  void hostsClockJumpsAhead_noTickComesEarly() {
    start();
    bench.cluster.hosts.forEach(host -> host.setWallError(1500));
    bench.world.runFor(10_000);

    assertThat(lateMillis()).hasSizeGreaterThan(230).allMatch(it -> it >= 0);
  }

  /** To the hosts this looks just as if both of their clocks had gained a second. */
  @Test
  void leadersClockFallsBehind_noTickComesBeforeItHasReachedThatTime() {
    start();
    bench.cluster.stores.forEach(store -> store.setWallError(-1000));
    // Its earlier readings are still on their way, and count for a moment longer.
    bench.world.runFor(300);
    long ticksDue = (bench.nowMillis() - startedMillis) / TICK_MILLIS;
    bench.world.runFor(10_000);

    assertThat(lateMillis().stream().skip(ticksDue))
        .hasSizeGreaterThan(150)
        .allMatch(it -> it >= 1000);
  }

  @Test
  void leadersReadingsAreLost_wakeUpsKeepTheTicksGoing() {
    bench.cluster.network.loses = ClockReading.class::isInstance;
    start();
    bench.world.runFor(10_000);

    assertThat(lateMillis()).hasSizeGreaterThan(200).allMatch(it -> it >= 0);
  }

  private void start() {
    startedMillis = bench.nowMillis();
    bench.home = "c";
    bench.call(GAME, "start", Map.of());
    bench.world.runFor(2000);
  }

  private List<Long> lateMillis() {
    return bench.call(GAME, "lateMillis", Map.of()).valueStream().map(JsonNode::asLong).toList();
  }
}
