package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved work passes its object's state to another, and clients keep changing that state. */
class ChangedArgumentsTest {
  static final List<String> TURNS = List.of("alarm", "effect", "undelivered", "message", "callee");

  private static final String PART = "tally/part";
  private static final String TOTAL = "tally/total";
  private static final String AUDITOR = "tally/auditor";

  /** The longest pause before the next attempt, with its jitter. Messages are resent sooner. */
  private static final Map<String, Integer> PAUSE_MILLIS_AFTER_TWO_MINUTES =
      Map.of("alarm", 80_000, "effect", 75_000, "undelivered", 75_000);

  private final Workbench bench = new Workbench(1, Tally.class);
  private final SimNetwork network = bench.cluster.network;
  private final CallWatch calls = new CallWatch(network);

  private int lostAnswers;

  @BeforeEach
  void collectFive() {
    bench.cluster.makeEffectsBrief();
    add(PART, 5);
    bench.home = "c";
    add(TOTAL, 0);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void callTimesOutForMinutesWhileAClientWrites_theWriteIsTakenAndNothingIsLost(String turn) {
    beginAndLoseTheAnswer(turn);
    keepAdding(PART, 3);
    bench.world.runFor(120_000);
    assertThat(read(PART, "sum")).isEqualTo(8);
    network.loses = _ -> false;
    bench.world.runFor(10_000 + PAUSE_MILLIS_AFTER_TWO_MINUTES.getOrDefault(turn, 0));

    assertSums(0, 8);
    assertThatTheNextTurnTakesEffect(turn);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void ownerCrashesInMidCallWhileAClientWaits_nothingIsLost(String turn) {
    SimNode owner = beginAndLoseTheAnswer(turn);
    keepAdding(PART, 3);
    crash(owner);
    bench.world.runFor(10_000);

    assertFlushedOnceOf(8);
    assertThatTheNextTurnTakesEffect(turn);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ownerCrashesInItsAlarmsCall_nothingIsLostWhetherOrNotItRestarts(boolean restarts) {
    SimNode owner = beginAndLoseTheAnswer("alarm");
    bench.send(PART, "add", Map.of("amount", 3), "three", _ -> {});
    crash(owner);
    if (restarts) {
      owner.start();
    }
    bench.world.runFor(30_000);

    assertFlushedOnceOf(8);
  }

  private void assertThatTheNextTurnTakesEffect(String turn) {
    bench.call(PART, "begin", Map.of("turn", turn));
    bench.world.runFor(90_000);
    assertSums(0, 8);
    assertThat(read(PART, "flushes")).isEqualTo(2);
    assertThat(bench.cluster.meters.counter("tenure.host.message.gaps").count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hookPassesAnEffectsValueAndItsOwnerCrashes_onlyOneValueIsPassed(boolean isCalled) {
    setStyle(PART, "drawn");
    SimNode owner = beginAndLoseTheAnswer("effect");
    crash(owner);
    if (isCalled) {
      keepAdding(PART, 0);
    }
    bench.world.runFor(40_000);

    assertThat(read(PART, "flushes")).isOne();
    assertThat(read(PART, "sum") + read(TOTAL, "sum")).isEqualTo(5);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnPassesWhatItReadFromAnotherObject_onlyTheLastReadingIsPassed(String turn) {
    add("tally/price", 5);
    setStyle(PART, "quoted");
    SimNode owner = beginAndLoseTheAnswer(turn);
    add("tally/price", 2);
    crash(owner);
    bench.world.runFor(40_000);

    assertSums(-2, 7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarm", "effect", "undelivered"})
  void secondCalleeFailsForSeconds_theWriteIsTakenAndNothingIsLost(String turn) {
    beginWithABrokenAuditor(turn);
    keepAdding(PART, 3);
    bench.world.runFor(15_000);
    setStyle(AUDITOR, "");
    bench.world.runFor(30_000);

    assertSums(0, 8);
  }

  @Test
  void secondCalleeFailsForGood_writesGoOnAfterAWhile() {
    beginWithABrokenAuditor("alarm");
    bench.world.runFor(35_000);

    for (int i = 0; i < 100; i++) {
      add(PART, 0);
      bench.world.runFor(1000);
    }
  }

  @Test
  void alarmThrowsOnceAfterItsCall_thatCallIsRolledBack() {
    setStyle(PART, "throws once");
    bench.call(PART, "begin", Map.of("turn", "alarm"));
    bench.world.runFor(700);
    assertTheCallRanAndWasRolledBack();
    add(PART, 3);
    bench.world.runFor(5000);

    assertFlushedOnceOf(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarm", "effect", "undelivered"})
  void turnThrowsUntilAWriteChangesItsArguments_onlyTheNewOnesAreApplied(String turn) {
    setStyle(PART, "broken");
    bench.call(PART, "begin", Map.of("turn", turn));
    bench.world.runFor(5000);
    assertTheCallRanAndWasRolledBack();
    add(PART, 3);
    setStyle(PART, "");
    bench.world.runFor(30_000);

    assertSums(0, 8);
  }

  @Test
  void clientRetriesAfterAnotherHasChangedTheArguments_onlyTheNewOnesAreApplied() {
    loseAnswersOfTotal();
    assertThat(bench.await(PART, "flush", Map.of(), "key").code()).isEqualTo(Code.TIMEOUT);
    network.loses = _ -> false;
    add(PART, 3);

    Result retry = bench.await(PART, "flush", Map.of(), "key");

    assertThat(retry.code()).isEqualTo(Code.OK);
    assertSums(0, 8);
  }

  @Test
  void objectWhoseAlarmIsStuckIsDeleted_itTakesWrites() {
    beginAndLoseTheAnswer("alarm");
    bench.call(PART, Methods.DELETE, Map.of());

    add(PART, 3);
  }

  @Test
  void twoAlarmsCallEachOtherAndBothTimeOut_neitherWaitsForTheOtherForEver() {
    bench.call(TOTAL, "setTarget", Map.of("target", "part"));
    network.loses = it -> it instanceof Call call && call.hasOrigin();
    bench.call(PART, "begin", Map.of("turn", "alarm"));
    bench.call(TOTAL, "begin", Map.of("turn", "alarm"));
    bench.world.runFor(15_000);
    network.loses = _ -> false;
    bench.world.runFor(60_000);

    assertThat(read(PART, "flushes") + read(TOTAL, "flushes")).isEqualTo(2);
    assertThat(read(PART, "sum") + read(TOTAL, "sum")).isEqualTo(5);
  }

  private void beginWithABrokenAuditor(String turn) {
    setStyle(AUDITOR, "broken");
    setStyle(PART, "audited");
    bench.call(PART, "begin", Map.of("turn", turn));
    bench.world.runFor(5000);
    assertTheCallRanAndWasRolledBack();
  }

  private void assertTheCallRanAndWasRolledBack() {
    assertThat(calls.returned()).contains(TOTAL + " add");
    assertSums(5, 0);
  }

  /** Returns the host that runs the turn. */
  private SimNode beginAndLoseTheAnswer(String turn) {
    loseAnswersOfTotal();
    bench.call(PART, "begin", Map.of("turn", turn));
    bench.world.runFor(2500);
    assertThat(lostAnswers).isPositive();
    return calls.hostOf(PART);
  }

  private void loseAnswersOfTotal() {
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call && call.hasOrigin() && call.getObject().equals(TOTAL)) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && ids.contains(reply.getId())
              && ++lostAnswers > 0;
        };
  }

  private void crash(SimNode owner) {
    bench.world.runFor(100);
    owner.kill();
    network.nodes.values().forEach(peer -> network.reset(owner, peer));
    network.loses = _ -> false;
  }

  /** Retries under one key, as a client would. */
  private void keepAdding(String object, long amount) {
    bench.send(
        object,
        "add",
        Map.of("amount", amount),
        "add " + amount,
        result -> {
          if (result.code() != Code.OK) {
            bench.world.after(500_000_000, () -> keepAdding(object, amount));
          }
        });
  }

  private void add(String object, long amount) {
    bench.call(object, "add", Map.of("amount", amount));
  }

  private void setStyle(String object, String style) {
    bench.call(object, "setStyle", Map.of("style", style));
  }

  private long read(String object, String method) {
    return bench.call(object, method, Map.of()).asLong();
  }

  /** A waiting write may come before the next attempt or after it. */
  private void assertFlushedOnceOf(long all) {
    assertThat(read(PART, "flushes")).isOne();
    assertThat(read(TOTAL, "sum")).isIn(5L, all).isEqualTo(all - read(PART, "sum"));
  }

  private void assertSums(long part, long total) {
    assertThat(List.of(read(PART, "sum"), read(TOTAL, "sum"))).containsExactly(part, total);
  }
}
