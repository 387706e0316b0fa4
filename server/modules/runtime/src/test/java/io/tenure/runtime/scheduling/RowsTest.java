package io.tenure.runtime.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.Loop;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every turn takes a millisecond, as on a cold host, and so fills its slice. */
class RowsTest {
  private static final long MILLI = 1_000_000;

  private final OrderedLoop loop = new OrderedLoop();
  private final Map<TurnExecution, Runnable> endings = new HashMap<>();
  private final Rows rows = new Rows(loop, loop.tasks::addFirst, new Runner());
  private final List<Long> passMillis = new ArrayList<>();

  @Test
  void otherObjectsMakeLongPasses_aBusyObjectsOlderCallsAreServedWithinOne() {
    var ends = new ArrayList<Long>();
    queueUp(100, 0, rows::add, ends);
    for (int i = 0; i < 500; i++) {
      keepCalling();
    }
    loop.runFor(5000);

    assertThat(ends).hasSize(100);
    assertThat(ends.getLast()).isLessThan(500 * MILLI);
  }

  @Test
  void aCallRunsAgainAfterEachOfItsLoads_itWaitsForNoFurtherRow() {
    for (int i = 0; i < 500; i++) {
      keepCalling();
    }
    loop.runFor(100);
    var ends = new ArrayList<Long>();
    loadAndRunAgain(3, loop.nanoTime(), ends);
    loop.runFor(5000);

    assertThat(ends).hasSize(4);
    assertThat(ends.getLast() - ends.getFirst()).isLessThan(100 * MILLI);
  }

  @Test
  void oneObjectIsFloodedAndHasTheOldestCalls_aBusyBystanderStillGetsASliceInEachPass() {
    var ends = new ArrayList<Long>();
    repeatOtherWork(10);
    queueUp(Integer.MAX_VALUE, 0, rows::add, new ArrayList<>());
    queueUp(20, 1, rows::add, ends);
    loop.runFor(20 * 25);

    assertThat(ends).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10, 50})
  void objectsAreFlooded_aPassAtMostDoubles(int objects) {
    repeatOtherWork(100);
    for (int i = 0; i < objects; i++) {
      queueUp(Integer.MAX_VALUE, i, rows::add, new ArrayList<>());
    }
    loop.runFor(20_000);

    assertThat(passMillis.getLast()).isBetween(190L, 2L * (100 + objects));
  }

  @Test
  void aRowTakesTwoSeconds_theLoopsOtherTasksWaitForAFractionOfIt() {
    repeatOtherWork(0);
    for (int i = 0; i < 2000; i++) {
      keepCalling();
    }
    loop.runFor(10_000);

    assertThat(passMillis).hasSizeGreaterThan(40).allMatch(millis -> millis <= 250);
  }

  @Test
  void aTurnComesInTheBreakOfALongRow_itRunsOnceThatRowHasEnded() {
    var ends = new ArrayList<Long>();
    for (int i = 0; i < 350; i++) {
      queueUp(1, 0, rows::add, new ArrayList<>());
    }
    loop.execute(() -> queueUp(1, loop.nanoTime(), rows::add, ends));
    loop.runFor(1000);

    assertThat(ends).containsExactly(351 * MILLI);
  }

  @Test
  void theLoopIsPrompt_aFloodedObjectGetsOneSliceInAPass() {
    repeatOtherWork(0);
    queueUp(100, 0, rows::add, new ArrayList<>());
    loop.runFor(50);

    assertThat(passMillis).isNotEmpty().allMatch(millis -> millis <= 1);
  }

  @Test
  void timersTakeMostOfTheTime_theLoopsTasksStillRun() {
    repeatOtherWork(10);
    queueUp(Integer.MAX_VALUE, 0, rows::add, new ArrayList<>());
    repeatTimer();
    loop.runFor(20_000);

    assertThat(passMillis).hasSizeGreaterThan(20);
  }

  private void repeatTimer() {
    loop.standStill(2);
    loop.after(MILLI, this::repeatTimer);
  }

  private void repeatOtherWork(long millis) {
    long beganNanos = loop.nanoTime();
    loop.standStill(millis);
    loop.execute(
        () -> {
          passMillis.add((loop.nanoTime() - beganNanos) / MILLI);
          if (passMillis.size() < 100) {
            repeatOtherWork(millis);
          }
        });
  }

  /** An object that is called once in each pass. */
  private void keepCalling() {
    rows.add(turn(loop.nanoTime(), () -> loop.execute(this::keepCalling)));
  }

  private void queueUp(int calls, long sinceNanos, Consumer<TurnExecution> to, List<Long> ends) {
    if (calls > 0) {
      to.accept(
          turn(
              sinceNanos,
              () -> {
                ends.add(loop.nanoTime());
                queueUp(calls - 1, sinceNanos, rows::addLeftOver, ends);
              }));
    }
  }

  /** Storage's answers are urgent, and so come ahead of the loop's tasks. */
  private void loadAndRunAgain(int loads, long sinceNanos, List<Long> ends) {
    rows.add(
        turn(
            sinceNanos,
            () -> {
              ends.add(loop.nanoTime());
              if (loads > 0) {
                loop.after(20 * MILLI, () -> loadAndRunAgain(loads - 1, sinceNanos, ends));
              }
            }));
  }

  private TurnExecution turn(long sinceNanos, Runnable ended) {
    var ticket = new Ticket(0, sinceNanos, 1, true);
    var turn = new TurnExecution(TurnTask.of("turn", ticket, () -> null, _ -> {}, () -> {}));
    endings.put(turn, ended);
    return turn;
  }

  /** As on a real loop, the timers that are due go before the next task. */
  private static final class OrderedLoop implements Loop {
    private record Timer(long dueNanos, Runnable task) {}

    final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Timer> timers =
        new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
    private long nowNanos;

    void runFor(long millis) {
      for (long endNanos = nowNanos + millis * MILLI; nowNanos < endNanos; ) {
        if (!timers.isEmpty() && timers.element().dueNanos <= nowNanos) {
          timers.remove().task.run();
        } else if (tasks.isEmpty()) {
          standStill(1);
        } else {
          tasks.remove().run();
        }
      }
    }

    void standStill(long millis) {
      nowNanos += millis * MILLI;
    }

    @Override
    public long nanoTime() {
      return nowNanos;
    }

    @Override
    public long wallMillis() {
      return nowNanos / MILLI;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
      timers.add(new Timer(nowNanos + delayNanos, task));
    }
  }

  private final class Runner implements Rows.Runner {
    @Override
    public void setRunning(boolean isRunning) {}

    @Override
    public long runSlice(TurnExecution first, long beganNanos) {
      loop.standStill(1);
      endings.remove(first).run();
      return loop.nanoTime();
    }
  }
}
