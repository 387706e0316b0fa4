package io.tenure.runtime.scheduling;

import static io.tenure.runtime.scheduling.SideLanes.ASSURED_THREADS;
import static io.tenure.runtime.scheduling.SideLanes.FIRST_SPELL_NANOS;
import static io.tenure.runtime.scheduling.SideLanes.LONGEST_SPELL_NANOS;
import static io.tenure.runtime.scheduling.SideLanes.MAX_ABANDONED_TURNS;
import static io.tenure.runtime.scheduling.SideLanes.MAX_LANE_THREADS;
import static io.tenure.runtime.scheduling.SideLanes.MAX_SHARED_THREADS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.Loop;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TestObject;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnTask;
import io.tenure.runtime.Turns;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SideLanesTest {
  private static final Outcome DONE = TestObject.returned("null");

  private static final class ManualLoop implements Loop {
    private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
    private long now;

    void pass(long nanos) {
      now += nanos;
      while (!timers.headMap(now, true).isEmpty()) {
        timers.pollFirstEntry().getValue().forEach(Runnable::run);
      }
    }

    @Override
    public long nanoTime() {
      return now;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      after(0, task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
      timers.computeIfAbsent(now + delayNanos, _ -> new ArrayList<>()).add(task);
    }
  }

  private final ManualLoop loop = new ManualLoop();
  private final List<TurnExecution> running = new ArrayList<>();
  private final List<Object> answers = new ArrayList<>();
  private final List<TurnExecution> backOnLoop = new ArrayList<>();
  private SideLanes lanes = new SideLanes(loop, SideLimits.LARGEST, running::add, backOnLoop::add);

  private TurnExecution turn(String kind) {
    return new TurnExecution(
        TurnTask.of(kind, Ticket.PLAIN, () -> DONE, answers::add, () -> answers.add("abandoned")));
  }

  private void stallOnce(String kind) {
    TurnExecution turn = turn(kind);
    lanes.adopt(turn, /* stalled= */ true);
    lanes.ended(turn, DONE);
    answers.clear();
  }

  private void stallTwice(String kind) {
    stallOnce(kind);
    stallOnce(kind);
  }

  private boolean goesAside(String kind) {
    boolean aside = lanes.divert(turn(kind));
    if (aside) {
      lanes.ended(running.removeLast(), DONE);
    }
    return aside;
  }

  private void flood(String kind) {
    stallTwice(kind);
    for (int i = 0; i < MAX_LANE_THREADS + 1; i++) {
      TurnExecution turn = turn(kind);
      assertThat(lanes.divert(turn)).isTrue();
      lanes.foundSlow(turn);
    }
  }

  @Test
  void laneIsFlooded_objectWithOtherHabitsPassesTheFlood_andTheFloodIsShed() {
    for (int i = 0; i < 4; i++) {
      stallTwice("mill");
    }
    for (int i = 0; i < 2000; i++) {
      divertWithHabit(1);
    }
    for (int i = 0; i < 500; i++) {
      loop.pass(15_000_000);
      lanes.ended(running.removeFirst(), DONE);
      divertWithHabit(1);
    }
    assertThat(answers).contains(Turns.REFUSED);

    TurnExecution bystander = divertWithHabit(2);
    for (int i = 0; i < 2; i++) {
      lanes.ended(running.removeFirst(), DONE);
    }
    assertThat(running).contains(bystander);
  }

  @Test
  void quickTurnsQueueForThreadsThatAreSlowToGetACore_theyGoBackToTheLoop() {
    for (int i = 0; i < 4; i++) {
      stallTwice("mill");
    }
    for (int i = 0; i < 2000; i++) {
      divertWithHabit(1);
    }

    for (int i = 0; i < 50 && backOnLoop.isEmpty(); i++) {
      loop.pass(20_000_000);
      running.getFirst().ranAsideFor(20_000);
      lanes.ended(running.removeFirst(), DONE);
    }

    assertThat(backOnLoop).hasSizeGreaterThan(1900);
  }

  @Test
  void turnWasCalledOff_itsObjectsNextTurnKeepsItsPlace() {
    stallTwice("mill");
    for (int i = 0; i < 100; i++) {
      lanes.divert(turn("mill"));
    }
    TurnExecution next = turn("mill");
    next.keepsPlace = true;

    lanes.divert(next);
    lanes.ended(running.removeFirst(), DONE);

    assertThat(running).contains(next);
  }

  private TurnExecution divertWithHabit(int habit) {
    var ticket = new Ticket(habit, loop.nanoTime(), 1, /* mayBeRefused= */ true);
    var turn = new TurnExecution(TurnTask.of("mill", ticket, () -> DONE, answers::add, () -> {}));
    assertThat(lanes.divert(turn)).isTrue();
    return turn;
  }

  @Test
  void kindThatStallsOnlyNowAndThen_staysOnTheLoop() {
    for (int i = 0; i < 3; i++) {
      stallOnce("unlucky");
      assertThat(goesAside("unlucky")).isFalse();
      loop.pass(2 * FIRST_SPELL_NANOS);
    }
  }

  @Test
  void kindWhoseTurnsOnlyLackACore_staysOnTheLoop() {
    for (int i = 0; i < 3; i++) {
      lanes.adopt(turn("starved"), /* stalled= */ false);
      assertThat(goesAside("starved")).isFalse();
    }
  }

  @Test
  void kindThatStallsAgain_goesAsideForSpellsThatGrowAndAreForgotten() {
    stallTwice("slow");
    assertThat(goesAside("slow")).isTrue();
    assertThat(goesAside("other")).isFalse();
    loop.pass(FIRST_SPELL_NANOS);
    assertThat(goesAside("slow")).isFalse();

    stallOnce("slow");
    loop.pass(FIRST_SPELL_NANOS);
    assertThat(goesAside("slow")).isTrue();

    loop.pass(LONGEST_SPELL_NANOS);
    stallTwice("slow");
    loop.pass(FIRST_SPELL_NANOS);
    assertThat(goesAside("slow")).isFalse();
  }

  @Test
  void busyKindProvesQuick_itReturnsToTheLoopWithItsWaitingTurns_andIsForgiven() {
    stallTwice("unlucky");
    for (int i = 0; i < 1000; i++) {
      lanes.divert(turn("unlucky"));
    }

    for (int i = 0; i < QuickRun.TURNS; i++) {
      endOldestAfter(1000);
    }

    assertThat(backOnLoop).hasSize(1000 - QuickRun.TURNS - running.size());
    stallOnce("unlucky");
    assertThat(goesAside("unlucky")).isFalse();
  }

  @Test
  void busyKindWhoseTurnsAddUpToAStall_staysAside() {
    stallTwice("heavy");

    assertStaysAside("heavy", Watchdog.TICK_NANOS / QuickRun.TURNS, 0);
  }

  @Test
  void quickKindThatIsSeldomCalled_staysAside() {
    stallTwice("rare");

    assertStaysAside("rare", 1000, QuickRun.WITHIN_NANOS * 11 / 10 / QuickRun.TURNS);
  }

  @Test
  void quickKindWithASlowTurnStillRunning_staysAside() {
    stallTwice("stuck");
    lanes.divert(turn("stuck"));
    lanes.foundSlow(running.removeLast());

    assertStaysAside("stuck", 1000, 0);
  }

  private void assertStaysAside(String kind, long turnNanos, long pauseNanos) {
    for (int i = 0; i < 2 * QuickRun.TURNS; i++) {
      assertThat(lanes.divert(turn(kind))).isTrue();
      endOldestAfter(turnNanos);
      loop.pass(pauseNanos);
    }
  }

  private void endOldestAfter(long turnNanos) {
    TurnExecution turn = running.removeFirst();
    turn.ranAsideFor(turnNanos);
    lanes.ended(turn, DONE);
  }

  @Test
  void burstOfTurns_startsOnlyAsEarlierOnesEndOrAreFoundSlow() {
    stallTwice("slow");
    for (int i = 0; i < 10; i++) {
      lanes.divert(turn("slow"));
    }
    assertThat(running).hasSize(SideLanes.MAX_FRESH_TURNS);
    lanes.foundSlow(running.get(0));
    lanes.ended(running.get(1), DONE);
    assertThat(running).hasSize(SideLanes.MAX_FRESH_TURNS + 2);
  }

  @Test
  void fullLane_makesTurnsWaitEvenAfterItsSpell() {
    flood("slow");
    loop.pass(LONGEST_SPELL_NANOS);
    assertThat(lanes.divert(turn("slow"))).isTrue();
    assertThat(running).hasSize(MAX_LANE_THREADS);
    lanes.ended(running.getFirst(), DONE);
    assertThat(running).hasSize(MAX_LANE_THREADS + 1);
  }

  @Test
  void sharedThreadsAllTaken_leaveAnotherKindItsOwn() {
    for (int i = 0; i < MAX_SHARED_THREADS / MAX_LANE_THREADS; i++) {
      flood("bad " + i);
    }
    flood("good");
    assertThat(running).hasSize(MAX_SHARED_THREADS + ASSURED_THREADS);
  }

  @Test
  void smallHeap_runsOnlyAsManyTurnsAsItHasRoomForTheResultsOf() {
    lanes = new SideLanes(loop, SideLimits.ofHeap(1L << 30), running::add, backOnLoop::add);
    flood("slow");
    flood("other");
    assertThat(running.stream().map(TurnExecution::kind)).contains("other");
    assertThat(running.size() * 2L * Limits.RESULT_BYTES).isLessThan((1L << 30) * 2 / 3);
  }

  @Test
  void twoBusyMethods_comeToShareTheThreadsEvenly() {
    lanes = new SideLanes(loop, SideLimits.ofHeap(1L << 30), running::add, backOnLoop::add);
    flood("first");
    flood("second");
    for (int i = 0; i < 32; i++) {
      lanes.ended(running.removeFirst(), DONE);
      List.copyOf(running).forEach(lanes::foundSlow);
    }
    assertThat(running).filteredOn(turn -> turn.kind().equals("second")).hasSizeBetween(7, 9);
  }

  @Test
  void laneOfAbandonedTurns_goesOnRunningOthers() {
    flood("stuck");
    List.copyOf(running).forEach(lanes::abandon);
    lanes.ended(running.get(MAX_LANE_THREADS), DONE);
    assertThat(answers).hasSize(MAX_LANE_THREADS + 1).last().isEqualTo(DONE);
    assertThat(lanes.isExhausted()).isFalse();
  }

  @Test
  void tooManyTurnsStayStuck_theirMethodRunsAgainAfterAPause() {
    stallTwice("stuck");
    for (int i = 0; i < MAX_ABANDONED_TURNS; i++) {
      lanes.divert(turn("stuck"));
      lanes.abandon(running.removeLast());
    }
    answers.clear();
    loop.pass(SideLanes.FIRST_PAUSE_NANOS);

    assertThat(goesAside("stuck")).as("it runs on the loop").isFalse();
    assertThat(answers).as("refusals").isEmpty();
  }

  @Test
  void turnsGoOnStickingForADay_theLostThreadsStayFew() {
    Ticket aside = Ticket.PLAIN.as(Ticket.Mode.WAITING);
    int lost = 0;
    for (int minute = 0; minute < 24 * 60; minute++) {
      for (int i = 0; i < 100; i++) {
        lanes.divert(new TurnExecution(TurnTask.of("stuck", aside, () -> DONE, _ -> {}, () -> {})));
      }
      for (; !running.isEmpty(); lost++) {
        lanes.abandon(running.removeFirst());
      }
      loop.pass(4 * SideLanes.FIRST_PAUSE_NANOS);
    }
    assertThat(lost).isBetween(MAX_ABANDONED_TURNS + MAX_LANE_THREADS, 2 * MAX_ABANDONED_TURNS);
  }

  @Test
  void tooManyAbandonedTurns_refuseTheWaitingForNowAndAnswerEachOnce() {
    stallTwice("stuck");
    for (int i = 0; i < MAX_ABANDONED_TURNS; i++) {
      lanes.divert(turn("stuck"));
      lanes.abandon(running.getLast());
    }
    lanes.divert(turn("stuck"));
    assertThat(lanes.isExhausted()).isTrue();
    assertThat(answers)
        .hasSize(MAX_ABANDONED_TURNS + 1)
        .last()
        .isInstanceOf(Outcome.Unavailable.class);

    answers.clear();
    lanes.ended(running.getFirst(), DONE);
    assertThat(answers).isEmpty();
    assertThat(goesAside("stuck")).isTrue();
    assertThat(answers).containsExactly(DONE);
  }
}
