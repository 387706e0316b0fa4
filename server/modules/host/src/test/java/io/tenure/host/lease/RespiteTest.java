package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.host.lease.Respite.Reading;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Distance;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The host a-1 is its shard's only one at home. Next is b-1, 30 ms away, and then c-1 at 150. */
class RespiteTest {
  private static final Ping HAS_ROOM = Ping.newBuilder().setRoomPercent(100).build();
  private static final Ping NO_ROOM = Ping.getDefaultInstance();
  private static final Ping FULL = HAS_ROOM.toBuilder().setIsFull(true).build();
  private static final Ping LATE = HAS_ROOM.toBuilder().setLateMillis(1500).build();
  private static final Ping UNFIT = HAS_ROOM.toBuilder().setIsUnfit(true).build();

  private static final Reading WHOLE_CORE = new Reading(0, 1, 1);
  private static final Reading CROWDED = new Reading(0.875, 0.35, 1);

  private final ManualLoop loop = new ManualLoop();
  private Layout layout = layout(Formats.NEWEST);
  private final Context context = context();
  private final List<Boolean> changes = new ArrayList<>();
  private final Lateness lateness = new Lateness(context, () -> this.queuedMillis * 1_000_000);
  private final Respite respite = new Respite(context, lateness, this::probe, changes::add);
  private final Map<String, Ping> answers = new HashMap<>(Map.of("b-1", HAS_ROOM, "c-1", HAS_ROOM));
  private final Set<String> asked = new TreeSet<>();
  private Reading reading = CROWDED;
  private long queuedMillis;
  private int probes;

  @Test
  void hostIsPunctual_nothingIsProbedOrAsked() {
    loop.runFor(60_000);

    assertThat(probes).isZero();
    assertThat(asked).isEmpty();
  }

  @Test
  void callsQueueWhileTimersArePunctual_standsAsideWithinThreeSeconds() {
    beLate(1000, 3);

    assertThat(respite.standsAside()).isTrue();
    assertThat(asked).containsExactly("b-1");
  }

  @Test
  void processHardlyRuns_standsAsideThoughNoLoopSaysAnything() {
    for (int i = 0; i < 8; i++) {
      loop.standStill(900);
      loop.runFor(10);
    }

    assertThat(respite.standsAside()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.16, 0.25, 0.9})
  void getsAnEighthOfACoreAndItsCallsNeedMore_standsAsideWithinThreeSeconds(double coresNeeded) {
    getAnEighthOfACore(coresNeeded, 3);

    assertThat(respite.standsAside()).isTrue();
  }

  /** No call waits longer than one pause, which is less than a move would cost. */
  @Test
  void getsAnEighthOfACoreAndThatIsEnough_nothingMoves() {
    getAnEighthOfACore(0.1, 30);

    assertThat(changes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "other processes take the core, 0.95, 0.05, true",
    "a quota leaves it an eighth of a core, 0.875, 0.125, true",
    "it shares the core with seven others, 0.875, 0.4, true",
    "the host is overloaded, 0, 0.95, false",
    "the machine is full, 0.1, 0.2, false",
    "its own threads take the core, 0.95, 0.99, false"
  })
  void onlyAHostThatOthersKeepFromItsWork_standsAside(
      String story, double absentPart, double coresUsed, boolean standsAside) {
    reading = new Reading(absentPart, coresUsed, 1);

    beLate(2000, 30);

    assertThat(changes).as(story).isEqualTo(standsAside ? List.of(true) : List.of());
  }

  @Test
  void hostIsFlooded_probesAreFew() {
    reading = WHOLE_CORE;

    beLate(2000, 30);

    assertThat(probes).isBetween(1, 10);
  }

  @Test
  void onePauseLeavesABacklogThatDrains_nothingMoves() {
    reading = new Reading(0.6, 0.4, 1);
    loop.runFor(5000);
    loop.standStill(1400);
    for (queuedMillis = 1400; queuedMillis > 0; queuedMillis -= 50) {
      loop.runFor(100);
    }
    loop.runFor(10_000);

    assertThat(changes).isEmpty();
  }

  @Test
  void onePauseFailsOneProbe_nothingMoves() {
    queuedMillis = 1000;
    while (probes == 0) {
      loop.runFor(10);
    }
    reading = WHOLE_CORE;

    loop.runFor(10_000);

    assertThat(changes).isEmpty();
  }

  @Test
  void successorIsFullOrLateOrHasNoRoom_nothingMoves_thoughAFartherHostIsIdle() {
    for (Ping answer : List.of(FULL, LATE, NO_ROOM)) {
      answers.put("b-1", answer);
      beLate(2000, 20);
    }

    assertThat(changes).isEmpty();
  }

  @Test
  void everyOtherHostIsUnfitOrSilent_nothingMoves() {
    answers.replaceAll((_, _) -> UNFIT);
    beLate(2000, 20);
    answers.clear();
    beLate(2000, 20);

    assertThat(changes).isEmpty();
  }

  @Test
  void hostGetsHardlyAnyCpu_evenASuccessorWithoutIdleTimeIsBetter() {
    answers.put("b-1", NO_ROOM);
    reading = new Reading(0.98, 0.05, 1);

    beLate(2000, 3);

    assertThat(respite.standsAside()).isTrue();
  }

  @Test
  void theOnlyFitSuccessorIsFar_theLatenessMustOutweighTheDistance() {
    answers.put("b-1", UNFIT);
    beLate(400, 20);
    assertThat(changes).isEmpty();

    beLate(500, 6);

    assertThat(changes).containsExactly(true);
  }

  @Test
  void standsAside_comesBackIfTheOthersAreUnfitButNotIfTheyAreFull() {
    beLate(1000, 3);
    answers.put("b-1", FULL);
    beLate(0, 30);
    assertThat(respite.standsAside()).isTrue();

    answers.replaceAll((_, _) -> UNFIT);
    beLate(0, 6);

    assertThat(respite.standsAside()).isFalse();
  }

  @Test
  void successorRunsOutOfRoom_theHostComesBackUnlessItGetsHardlyAnyCpu() {
    beLate(1000, 3);
    answers.put("b-1", NO_ROOM);
    reading = new Reading(0.98, 0.05, 1);
    beLate(0, 30);
    assertThat(respite.standsAside()).isTrue();

    reading = CROWDED;
    beLate(0, 6);

    assertThat(respite.standsAside()).isFalse();
  }

  @Test
  void isPunctualOnlyBecauseItIsIdle_staysAsideUntilItPassesItsProbes() {
    beLate(1000, 3);

    beLate(0, 600);
    assertThat(changes).containsExactly(true);

    assertThat(secondsToRecover()).isBetween(2, 6);
  }

  @Test
  void eachRelapseDoublesThePause_untilTheHostHasBeenWellForLong() {
    List<Integer> seconds = new ArrayList<>();
    for (int wellMillis : List.of(0, 0, 0, 0, 300_000)) {
      loop.runFor(wellMillis);
      reading = CROWDED;
      while (!respite.standsAside()) {
        beLate(1000, 1);
      }
      seconds.add(secondsToRecover());
    }

    assertThat(seconds.subList(0, 4)).isSorted().doesNotHaveDuplicates();
    assertThat(seconds.get(3)).isGreaterThan(24);
    assertThat(seconds.getLast()).isLessThan(7);
  }

  @Test
  void manyRelapses_aSoundHostIsBackAfterHalfAMinute() {
    for (int i = 0; i < 10; i++) {
      reading = CROWDED;
      while (!respite.standsAside()) {
        beLate(1000, 1);
      }

      assertThat(secondsToRecover()).isLessThan(35);
    }
  }

  @Test
  void successorsOfThePreviousReleaseSayNothingOfRoom_standsAsideAndStaysAside() {
    layout = layout(Formats.OLDEST_SERVED);
    answers.replaceAll((_, _) -> Ping.getDefaultInstance());

    beLate(1000, 3);
    beLate(0, 60);

    assertThat(changes).containsExactly(true);
  }

  @Test
  void successorIsFullOrSaysThatItHasLittleRoomDuringAnUpgrade_nothingMoves() {
    layout = layout(Formats.OLDEST_SERVED);
    for (Ping.Builder answer :
        List.of(Ping.newBuilder().setIsFull(true), Ping.newBuilder().setRoomPercent(10))) {
      answers.put("b-1", answer.build());
      beLate(2000, 20);
    }

    assertThat(changes).isEmpty();
  }

  @Test
  void successorIsAsLateButSeemsPunctualNowAndThen_nothingMoves() {
    for (int second = 0; second < 20; second++) {
      answers.put("b-1", second % 2 == 0 ? LATE : HAS_ROOM);
      beLate(750, 1);
    }

    assertThat(changes).isEmpty();
  }

  @Test
  void successorHasCaughtUp_standsAsideWithinFourSeconds() {
    answers.put("b-1", LATE);
    beLate(750, 10);
    answers.put("b-1", HAS_ROOM);

    beLate(750, 4);

    assertThat(changes).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({"300, 120", "600, 150", "2000, 200"})
  void hostIsPausedAgainAndAgain_itNeverReportsLessThanHalfAPause(int pauseMillis, int runMillis) {
    for (int i = 0; i < 200; i++) {
      loop.standStill(pauseMillis);
      loop.runFor(1);
      assertThat(lateness.worstNanos()).isGreaterThan(pauseMillis * 1_000_000L / 2);
      loop.runFor(runMillis - 1);
    }
  }

  @Test
  void pausesRepeatInStepWithTheHostsTicks_theyAreMeasuredAllTheSame() {
    double allSeconds = 0;
    for (int i = 0; i < 200; i++) {
      loop.standStill(30);
      loop.runFor(70);
      allSeconds += context.meters().get("tenure.host.paused.seconds").gauge().value();
    }

    // Three in ten timers meet a pause, and then wait for half of it.
    assertThat(1000 * allSeconds / 200).isBetween(3.0, 6.0);
    assertThat(changes).isEmpty();
  }

  private int secondsToRecover() {
    reading = WHOLE_CORE;
    int seconds = 0;
    for (; respite.standsAside(); seconds++) {
      beLate(0, 1);
    }
    return seconds;
  }

  /** The oldest call's wait grows with the time, and shrinks by what the host serves. */
  private void getAnEighthOfACore(double coresNeeded, int seconds) {
    reading = new Reading(0.88, 0.12, 1);
    for (int i = 0; i < 10 * seconds; i++) {
      loop.standStill(88);
      queuedMillis += 88;
      loop.runFor(12);
      queuedMillis = Math.max(0, queuedMillis + 12 - Math.round(12 / coresNeeded));
    }
  }

  private void beLate(long millis, int seconds) {
    queuedMillis = millis;
    loop.runFor(1000L * seconds);
  }

  private void probe(Consumer<Reading> then) {
    probes++;
    Reading found = reading;
    loop.after(Duration.ofMillis(400).toNanos(), () -> then.accept(found));
  }

  private void ask(Address host) {
    asked.add(host.node());
    Ping answer = answers.get(host.node());
    if (answer != null) {
      loop.execute(() -> respite.receive(host, answer));
    }
  }

  private static Layout layout(int format) {
    ClusterMap.Builder map = ClusterMap.newBuilder().setFormat(format);
    Group.Builder shard = map.addGroupsBuilder().setKind(Group.Kind.SHARD).setId(2).setHome("a");
    for (String region : List.of("a", "b", "c")) {
      map.addNodesBuilder().setId(region + "-1").setRegion(region);
      shard.addHosts(region + "-1");
    }
    map.addGroupsBuilder().setKind(Group.Kind.SHARD).setId(3).addHosts("stranger");
    Distance.Builder fromHome = Distance.newBuilder().setFromRegion("a");
    map.addDistances(fromHome.setToRegion("b").setRoundTripMillis(30));
    map.addDistances(fromHome.setToRegion("c").setRoundTripMillis(150));
    return new Layout(map.build());
  }

  private Context context() {
    NodeInfo self = layout.map().getNodes(0);
    return new Context(
        self,
        Address.respite(self.getId()),
        loop,
        (to, _) -> ask(to),
        new SplittableRandom(1),
        () -> layout,
        new SimpleMeterRegistry());
  }
}
