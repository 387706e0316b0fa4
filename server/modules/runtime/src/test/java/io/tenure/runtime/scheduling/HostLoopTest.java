package io.tenure.runtime.scheduling;

import static io.tenure.runtime.TestObject.returned;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.Turns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostLoopTest {
  private static final Outcome DONE = returned("null");

  @AutoClose private final HostLoop loop = new HostLoop("host", Duration.ofMinutes(1));

  private CompletableFuture<Outcome> turn(String kind, Supplier<Outcome> code) {
    var outcome = new CompletableFuture<Outcome>();
    loop.run(kind, code, outcome::complete, () -> outcome.cancel(false));
    return outcome;
  }

  private <T> T onLoop(Supplier<T> task) throws Exception {
    return CompletableFuture.supplyAsync(task, loop).get();
  }

  private static Supplier<Outcome> waitingFor(Semaphore release) {
    return () -> {
      release.acquireUninterruptibly();
      return DONE;
    };
  }

  /** Starts a turn whenever the last has ended, as an object with a queue does. */
  private void turnsInARow(int count, Supplier<Outcome> code, Runnable ended) {
    if (count == 0) {
      ended.run();
    } else {
      loop.run("queue", code, _ -> turnsInARow(count - 1, code, ended), () -> {});
    }
  }

  private void countRounds(AtomicInteger rounds, CompletableFuture<?> until) {
    if (!until.isDone()) {
      rounds.incrementAndGet();
      loop.execute(() -> countRounds(rounds, until));
    }
  }

  private int roundsTakenBy(int turns, Supplier<Outcome> code) throws Exception {
    var rounds = new AtomicInteger();
    var taken = new CompletableFuture<Integer>();
    loop.execute(
        () -> {
          countRounds(rounds, taken);
          turnsInARow(turns, code, () -> taken.complete(rounds.get()));
        });
    return taken.get();
  }

  @Test
  void theLoopsPassesAreLong_aBusyObjectGetsSeveralTurnsInOne() throws Exception {
    var passes = new AtomicInteger();
    var passesOfTurns = new ConcurrentLinkedQueue<Integer>();
    var ended = new CountDownLatch(1);
    Supplier<Outcome> code =
        () -> {
          passesOfTurns.add(passes.get());
          return spin(1);
        };
    loop.execute(
        () -> {
          repeatLongTask(passes, ended);
          turnsInARow(60, code, ended::countDown);
        });

    ended.await();

    assertThat(Set.copyOf(passesOfTurns)).hasSizeLessThan(60);
  }

  /** {@code CostlyMethodsTest} counts the turns. This shows that the real loop lets them follow. */
  @Test
  void eachOfTheLoopsOtherTasksIsLong_aCostlyMethodStillGetsSeveralTurnsBetweenThem()
      throws Exception {
    var passes = new AtomicInteger();
    var passOfLastTurn = new AtomicInteger();
    var sharedAPass = new CountDownLatch(1);
    Supplier<Outcome> costly =
        () -> {
          int pass = passes.get();
          if (passOfLastTurn.getAndSet(pass) == pass && pass > 0) {
            sharedAPass.countDown();
          }
          return spin(1);
        };
    loop.execute(
        () -> {
          for (int i = 0; i < 5000; i++) {
            loop.run("costly", costly, _ -> {}, () -> {});
          }
          loop.execute(() -> repeatLongTask(passes, sharedAPass));
        });

    assertThat(sharedAPass.await(50, SECONDS)).isTrue();
  }

  private void repeatLongTask(AtomicInteger tasks, CountDownLatch until) {
    if (until.getCount() > 0) {
      tasks.incrementAndGet();
      spin(50);
      loop.execute(() -> repeatLongTask(tasks, until));
    }
  }

  private static Outcome spin(long millis) {
    for (long start = System.nanoTime(); System.nanoTime() - start < millis * 1_000_000; ) {
      Thread.onSpinWait();
    }
    return DONE;
  }

  @Test
  void thousandsOfTurnsOfAMillisecondWait_aTurnOfAnotherMethodPassesMostOfThem() throws Exception {
    var started = new AtomicInteger();
    Supplier<Outcome> costly =
        () -> {
          started.incrementAndGet();
          return spin(1);
        };
    var passed = new CompletableFuture<Integer>();

    loop.execute(
        () -> {
          for (int i = 0; i < 5000; i++) {
            loop.run("costly", costly, _ -> {}, () -> {});
          }
          loop.run("cheap", () -> DONE, _ -> passed.complete(5000 - started.get()), () -> {});
        });

    assertThat(passed.get()).isGreaterThan(2500);
  }

  @Test
  void anObjectsTurnsAreQuick_itGetsSeveralInOneRoundOfTheLoop() throws Exception {
    assertThat(roundsTakenBy(100_000, () -> DONE)).isLessThan(50_000);
  }

  @Test
  void anObjectsTurnsEachUseUpItsSlice_othersGoInBetween() throws Exception {
    var lastEndNanos = new AtomicLong(Long.MIN_VALUE);
    var earnedTurns = new AtomicLong();
    Supplier<Outcome> slow =
        () -> {
          long startNanos = loop.nanoTime();
          // A pause of the machine makes a long pass, and the object is owed as much time again.
          if (lastEndNanos.get() != Long.MIN_VALUE) {
            earnedTurns.addAndGet((startNanos - lastEndNanos.get()) / Rows.SLICE_NANOS);
          }
          while (loop.nanoTime() - startNanos < 300_000) {
            Thread.onSpinWait();
          }
          lastEndNanos.set(loop.nanoTime());
          return DONE;
        };

    assertThat(roundsTakenBy(50, slow) + earnedTurns.get()).isGreaterThanOrEqualTo(50);
  }

  @Test
  void tasksFromOneThread_runInOrder() throws Exception {
    var seen = new ArrayList<Integer>();
    IntStream.range(0, 10_000).forEach(i -> loop.execute(() -> seen.add(i)));
    assertThat(onLoop(() -> List.copyOf(seen))).hasSize(10_000).isSorted();
  }

  @Test
  void loopAboutToPark_missesNoTask() throws Exception {
    for (int i = 0; i < 5_000; i++) {
      var ran = new CountDownLatch(1);
      loop.execute(ran::countDown);
      assertThat(ran.await(20, SECONDS)).isTrue();
    }
  }

  @Test
  void timers_runByDeadlineAndNeverEarly() throws Exception {
    var order = new CopyOnWriteArrayList<String>();
    var fired = new CompletableFuture<Long>();
    long start = loop.nanoTime();
    loop.after(Long.MAX_VALUE, () -> order.add("never"));
    loop.after(-1, () -> order.add("at once"));
    loop.after(MILLISECONDS.toNanos(50), () -> fired.complete(loop.nanoTime()));
    assertThat(fired.get() - start).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(50));
    assertThat(order).containsExactly("at once");
  }

  @Test
  void longQueue_doesNotStarveTimers() throws Exception {
    var done = new AtomicInteger();
    var doneBeforeTimer = new CompletableFuture<Integer>();
    loop.execute(
        () -> {
          IntStream.range(0, 1_000).forEach(_ -> loop.execute(done::incrementAndGet));
          loop.after(0, () -> doneBeforeTimer.complete(done.get()));
        });
    assertThat(doneBeforeTimer.get()).isZero();
  }

  @Test
  void endlessTimers_doNotStarveTasks() throws Exception {
    loop.every(Duration.ZERO, () -> {});
    assertThat(onLoop(() -> "ran")).isEqualTo("ran");
  }

  @Test
  void taskThatThrows_reachesTheUncaughtExceptionHandler() throws Exception {
    var caught = new CompletableFuture<Throwable>();
    var bug = new IllegalStateException("a bug in the host");
    loop.execute(
        () -> {
          Thread.currentThread().setUncaughtExceptionHandler((_, e) -> caught.complete(e));
          throw bug;
        });
    assertThat(caught.get()).isSameAs(bug);
  }

  @Test
  void turnThatInterruptsItself_leavesNoInterruptToTheNextTask() throws Exception {
    var interrupted = new CompletableFuture<Boolean>();
    loop.run(
        "rude",
        () -> {
          Thread.currentThread().interrupt();
          return DONE;
        },
        _ -> interrupted.complete(Thread.currentThread().isInterrupted()),
        () -> {});
    assertThat(interrupted.get()).isFalse();
  }

  @Test
  void blockedTurn_holdsUpNoOtherAndFinishesOnTheLoop() throws Exception {
    var release = new Semaphore(0);
    var finishedOn = new CompletableFuture<String>();
    loop.run(
        "slow",
        waitingFor(release),
        _ -> finishedOn.complete(Thread.currentThread().getName()),
        () -> {});

    assertThat(turn("quick", () -> DONE).get()).isEqualTo(DONE);
    assertThat(turn("slow", () -> DONE).get()).isEqualTo(DONE);
    assertThat(finishedOn).isNotDone();
    release.release();
    assertThat(finishedOn.get()).isEqualTo("host");
  }

  @Test
  void kindThatWasSlowOnce_comesBackToTheLoop() throws Exception {
    var release = new Semaphore(0);
    var slow = turn("once", waitingFor(release));
    loop.execute(release::release);
    slow.get();
    Supplier<Outcome> where = () -> returned(Thread.currentThread().getName());
    await().until(() -> turn("once", where).get().equals(returned("host")));
  }

  @Test
  void watchdogAsleep_isWokenByATurn() throws Exception {
    try (var idle = new HostLoop("idle")) {
      idle.run("quick", () -> DONE, _ -> {}, () -> {});
      await()
          .until(() -> threadsNamed("idle-watchdog").getFirst().getState() == Thread.State.WAITING);
      var release = new Semaphore(0);
      var outcome = new CompletableFuture<Outcome>();
      idle.run("slow", waitingFor(release), outcome::complete, () -> {});
      idle.execute(release::release);
      assertThat(outcome.get()).isEqualTo(DONE);
    }
    await().until(() -> threadsNamed("idle").isEmpty() && threadsNamed("idle-watchdog").isEmpty());
  }

  /** Turns end at about the moment that the watchdog takes the loop from them. */
  @Test
  void turnsRacingTheWatchdog_finishOnceEachWithOneThreadOnTheLoop() throws Exception {
    var inside = new AtomicInteger();
    var overlaps = new AtomicInteger();
    var finished = new ArrayList<Integer>();
    var all = new CountDownLatch(100);
    Runnable exclusive =
        () -> {
          overlaps.addAndGet(inside.getAndIncrement());
          LockSupport.parkNanos(100_000);
          inside.decrementAndGet();
        };
    loop.every(Duration.ofMillis(1), exclusive);
    for (int i = 0; i < 100; i++) {
      int id = i;
      loop.run(
          "kind " + id,
          () -> {
            LockSupport.parkNanos(MILLISECONDS.toNanos(10) + id * 120_000L);
            return DONE;
          },
          _ -> {
            exclusive.run();
            finished.add(id);
            all.countDown();
          },
          () -> {});
    }
    all.await();
    assertThat(onLoop(() -> List.copyOf(finished))).hasSize(100).doesNotHaveDuplicates();
    assertThat(overlaps).hasValue(0);
  }

  @Test
  void longUpkeepHasEveryThreadOfItsKind_shortUpkeepStillRuns_andFurtherLongUpkeepWaits()
      throws Exception {
    var release = new Semaphore(0);
    for (int i = 0; i < SideLanes.MAX_LANE_THREADS; i++) {
      var _ = upkeep(Ticket.Mode.UPKEEP, waitingFor(release));
    }
    Supplier<Outcome> untilStopped =
        () -> {
          while (!Thread.interrupted()) {
            LockSupport.park();
          }
          return DONE;
        };
    try {
      assertThat(upkeep(Ticket.Mode.UPKEEP, () -> DONE).get()).isEqualTo(DONE);
      CompletableFuture<Outcome> waiting = upkeep(Ticket.Mode.LONG_UPKEEP, () -> DONE);
      assertThat(upkeep(Ticket.Mode.UPKEEP, untilStopped).get()).isEqualTo(Turns.REFUSED);
      assertThat(waiting).isNotDone();

      release.release();
      assertThat(waiting.get()).isEqualTo(DONE);
    } finally {
      release.release(SideLanes.MAX_LANE_THREADS);
    }
  }

  private CompletableFuture<Outcome> upkeep(Ticket.Mode mode, Supplier<Outcome> code) {
    var outcome = new CompletableFuture<Outcome>();
    loop.run(
        "migration", Ticket.PLAIN.as(mode), code, outcome::complete, () -> outcome.cancel(false));
    return outcome;
  }

  private static List<Thread> threadsNamed(String name) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(t -> t.getName().equals(name))
        .toList();
  }
}
