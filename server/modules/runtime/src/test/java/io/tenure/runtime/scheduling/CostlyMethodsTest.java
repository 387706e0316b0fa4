package io.tenure.runtime.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TestObject;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnTask;
import io.tenure.runtime.Turns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CostlyMethodsTest {
  private static final long MILLI = 1_000_000;
  private static final Outcome DONE = TestObject.returned("null");
  private static final int FLOOD_HABIT = 1;
  private static final int OTHER_HABIT = 2;

  private final ManualLoop loop = new ManualLoop();
  private CostlyMethods costly = new CostlyMethods(loop, loop, this::run);
  private final List<Long> bystanderWaitsMillis = new ArrayList<>();
  private final Map<TurnExecution, Integer> millisOfTurns = new HashMap<>();
  private int served;
  private int refused;

  @Test
  void oneMethodIsFlooded_anotherHardlyWaits_whetherItIsCheapOrCostly() {
    flood(3000, /* mayBeRefused= */ true);
    loop.runFor(1000);
    bystander("cheap", FLOOD_HABIT, 0);
    bystander("costly", FLOOD_HABIT, 5);
    loop.runFor(20_000);

    assertThat(bystanderWaitsMillis).hasSizeGreaterThan(100).allMatch(millis -> millis < 50);
  }

  @Test
  void aThousandTurnsOfAMillisecondWait_aTurnOfAnotherMethodPassesMostOfThem() {
    List<Outcome> before = new ArrayList<>();
    List<Integer> passed = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      submit("flooded", Ticket.PLAIN, 1, before::add);
    }
    submit("cheap", Ticket.PLAIN, 0, _ -> passed.add(1000 - before.size()));
    loop.runFor(2000);

    assertThat(passed).hasSize(1).allMatch(turns -> turns > 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 20})
  void aFloodIsSpreadOverManyMethods_anotherHardlyWaits(int methods) {
    for (int i = 0; i < 3000; i++) {
      keepBusy("flooded" + i % methods, FLOOD_HABIT);
    }
    loop.runFor(6000);
    bystander("cheap", FLOOD_HABIT, 0);
    loop.runFor(10_000);

    assertThat(bystanderWaitsMillis).hasSizeGreaterThan(30).allMatch(millis -> millis < 50);
  }

  /** Expected to fail: see journal/bugs/flood-starves-other-objects.md. */
  @Test
  void aBystanderIsLikeTheFloodInEveryWay_itIsStillServedInTime_expectedToFail() {
    flood(3000, /* mayBeRefused= */ true);
    loop.runFor(5000);
    List<Outcome> outcomes = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      submit("flooded", ticket(FLOOD_HABIT, true), 5, outcomes::add);
      loop.runFor(1000);
    }
    loop.runFor(5000);

    assertThat(outcomes)
        .hasSize(10)
        .allMatch(
            it ->
                it instanceof Outcome.Unavailable refusal
                    && refusal.detail().equals("its method has too many calls waiting"));
  }

  @Test
  void eachOfTheLoopsOtherTasksIsLong_aCostlyMethodGetsAsMuchTimeBetweenThem() {
    costly = new CostlyMethods(loop, Runnable::run, this::run);
    flood(100, /* mayBeRefused= */ true);
    repeatLongTask();
    loop.runFor(10_000);

    assertThat(served).isBetween(900, 1200);
  }

  private void repeatLongTask() {
    loop.standStill(100);
    loop.execute(this::repeatLongTask);
  }

  @Test
  void aMethodIsFlooded_anObjectWithOtherHabitsPassesTheFlood_andTheFloodIsShed() {
    flood(3000, /* mayBeRefused= */ true);
    loop.runFor(1000);
    bystander("flooded", OTHER_HABIT, 5);
    loop.runFor(20_000);

    assertThat(bystanderWaitsMillis).hasSizeGreaterThan(50).allMatch(millis -> millis < 50);
    assertThat(served).isGreaterThan(3000);
    assertThat(refused).isGreaterThan(3000);
  }

  @Test
  void oneObjectAlwaysHasAnotherCall_itGetsOnlyItsShare() {
    flood(100, /* mayBeRefused= */ true);
    keepBusy("flooded", OTHER_HABIT);
    loop.runFor(10_000);

    assertThat(served).isBetween(900, 1100);
  }

  @Test
  void aBusyObjectHasTheOldestCallsOfItsLine_itGetsEveryOtherTurnThere() {
    Ticket old = ticket(FLOOD_HABIT, true);
    loop.runFor(1);
    flood(100, /* mayBeRefused= */ true);
    loop.runFor(1000);
    int servedBefore = served;
    var turns = new AtomicInteger();
    serveQueue(old, turns);
    loop.runFor(2000);

    assertThat(turns.get()).isBetween(180, 220);
    assertThat(served - servedBefore).isBetween(180, 220);
  }

  private void serveQueue(Ticket ticket, AtomicInteger turns) {
    submit(
        "flooded",
        ticket,
        5,
        _ -> {
          turns.incrementAndGet();
          serveQueue(ticket, turns);
        });
  }

  @Test
  void aFloodedMethodIsFarCostlierThanABusyOne_theyShareTheTimeAndNotTheTurns() {
    flood(100, /* mayBeRefused= */ true);
    for (int i = 0; i < 100; i++) {
      bystander("busy", OTHER_HABIT, 1);
    }
    loop.runFor(10_000);

    assertThat(bystanderWaitsMillis).hasSizeGreaterThan(3000);
  }

  @Test
  void aBurstOfEightSecondsDrains_noneOfItIsRefused() {
    for (int i = 0; i < 1600; i++) {
      submit("flooded", ticket(FLOOD_HABIT, true), 5, this::count);
    }
    loop.runFor(9000);

    assertThat(served).isEqualTo(1600);
  }

  @Test
  void turnsThatNobodyCouldRepeat_areNeverRefused() {
    flood(3000, /* mayBeRefused= */ false);
    flood(3000, /* mayBeRefused= */ true);
    loop.runFor(20_000);

    assertThat(refused).isPositive();
  }

  @Test
  void aCheapMethodMeetsOnePause_itsTurnsStillRunAtOnce() {
    var turn =
        new TurnExecution(TurnTask.of("unlucky", Ticket.PLAIN, () -> DONE, _ -> {}, () -> {}));
    costly.ran(turn, 3000 * MILLI);

    assertThat(costly.defer(turn)).isFalse();
  }

  /** Each object calls again when it has been served, or a second after it has been refused. */
  private void flood(int objects, boolean mayBeRefused) {
    for (int i = 0; i < objects; i++) {
      submit(
          "flooded",
          ticket(FLOOD_HABIT, mayBeRefused),
          5,
          outcome -> {
            count(outcome);
            assertThat(mayBeRefused || outcome.equals(DONE)).isTrue();
            loop.after(outcome.equals(DONE) ? 0 : 1000 * MILLI, () -> flood(1, mayBeRefused));
          });
    }
  }

  private void keepBusy(String kind, int habit) {
    submit(kind, ticket(habit, true), 5, _ -> keepBusy(kind, habit));
  }

  private void bystander(String kind, int habit, int millis) {
    long sinceNanos = loop.nanoTime();
    submit(
        kind,
        ticket(habit, true),
        millis,
        outcome -> {
          assertThat(outcome).isEqualTo(DONE);
          bystanderWaitsMillis.add((loop.nanoTime() - sinceNanos) / MILLI);
          loop.after(250 * MILLI, () -> bystander(kind, habit, millis));
        });
  }

  private void count(Outcome outcome) {
    served += outcome.equals(DONE) ? 1 : 0;
    refused += outcome.equals(Turns.REFUSED) ? 1 : 0;
  }

  private Ticket ticket(int habit, boolean mayBeRefused) {
    return new Ticket(habit, loop.nanoTime(), 1, mayBeRefused);
  }

  private void submit(String kind, Ticket ticket, int millis, Consumer<Outcome> finished) {
    var turn = new TurnExecution(TurnTask.of(kind, ticket, () -> DONE, finished, () -> {}));
    millisOfTurns.put(turn, millis);
    loop.execute(
        () -> {
          if (!costly.defer(turn)) {
            run(turn);
          }
        });
  }

  private void run(TurnExecution turn) {
    int millis = millisOfTurns.remove(turn);
    loop.standStill(millis);
    costly.ran(turn, millis * MILLI);
    turn.finish(DONE, millis * MILLI, loop.nanoTime());
  }
}
