package io.tenure.loop;

import static java.lang.Thread.currentThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.net.Echo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
class LoopPoolTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final LoopPool pool = new LoopPool("pool", 4);
  @AutoClose private final CarriedLoop first = pool.newLoop();
  @AutoClose private final CarriedLoop second = pool.newLoop();

  @Test
  void workForTheEndOfAPass_runsOnceAndAfterTheTasksThatWait() {
    List<String> seen = new ArrayList<>();
    var done = new CompletableFuture<List<String>>();
    var end = new EndOfPass(first, () -> done.complete(List.copyOf(seen)));
    var ends = new AtomicInteger();
    var counted = new EndOfPass(first, ends::incrementAndGet);

    // A pass also ends when its time is up, so this holds only for the task's own requests.
    first.execute(
        () -> {
          counted.request();
          counted.request();
          end.request();
          seen.add("task");
        });

    assertThat(done.join()).containsExactly("task");
    assertThat(ends).hasValue(1);
  }

  @Test
  void tasksNeverRunOut_thePassStillEnds_andOtherLoopsHaveTheirTurns() {
    var ended = new CompletableFuture<Void>();
    keepBusy(first, ended, 0);

    first.execute(() -> first.atEndOfPass(() -> second.execute(() -> ended.complete(null))));

    assertThat(ended).succeedsWithin(PATIENCE);
  }

  @Test
  void theLoopHasSlept_theTimeOfItsPassIsNotThatOfTheLast() {
    for (int i = 0; i < 20; i++) {
      long beforeNanos = System.nanoTime();
      var due = new CompletableFuture<Long>();
      first.after(1_000_000, () -> due.complete(first.passNanos()));

      assertThat(due.join() - beforeNanos).isBetween(1_000_000L, System.nanoTime() - beforeNanos);
    }
  }

  @Test
  void aTaskBlocks_theOtherLoopsAreFreed_butNotItsOwn() {
    var release = new Semaphore(0);
    first.execute(release::acquireUninterruptibly);
    var behind = CompletableFuture.runAsync(() -> {}, first);
    await().until(release::hasQueuedThreads);
    var beside = CompletableFuture.runAsync(() -> {}, second);

    try {
      assertThat(beside).succeedsWithin(PATIENCE);
      assertThat(behind).isNotDone();
    } finally {
      release.release();
    }
    assertThat(behind).succeedsWithin(PATIENCE);
  }

  @Test
  void loopsKeepChangingThreads_eachRunsItsTasksOnceInOrderAndOneAtATime() {
    for (int round = 0; round < 30; round++) {
      var own = new LoopPool("changing", 2);
      List<CarriedLoop> loops = IntStream.range(0, 4).mapToObj(_ -> own.newLoop()).toList();
      List<List<Integer>> orders =
          loops.stream().<List<Integer>>map(_ -> new ArrayList<>()).toList();
      for (int i = 0; i < 400; i++) {
        int number = i;
        // These end at about the moment at which another thread is called.
        long pauseNanos = i % 99 == 0 ? 500_000 + round * 100_000L : 0;
        loops
            .get(i % 4)
            .execute(
                () -> {
                  LockSupport.parkNanos(pauseNanos);
                  orders.get(number % 4).add(number);
                });
      }
      for (int i = 0; i < 4; i++) {
        var order = CompletableFuture.supplyAsync(orders.get(i)::stream, loops.get(i));
        assertThat(order.join()).hasSize(100).isSorted().doesNotHaveDuplicates();
      }
      loops.forEach(CarriedLoop::close);
    }
  }

  @Test
  void aTaskBlocks_anotherLoopsTimerStillFires() {
    var release = new Semaphore(0);
    var fired = new CompletableFuture<Void>();
    second.execute(
        () -> {
          second.after(20_000_000, () -> fired.complete(null));
          first.execute(release::acquireUninterruptibly);
        });

    try {
      assertThat(fired).succeedsWithin(PATIENCE);
    } finally {
      release.release();
    }
  }

  @Test
  void workPassesFromLoopToLoop_itNearlyAlwaysKeepsItsThread() {
    int kept = 0;
    for (int i = 0; i < 1000; i++) {
      var same = new CompletableFuture<Boolean>();
      first.execute(
          () -> {
            Thread sender = Thread.currentThread();
            second.execute(() -> same.complete(sender.equals(Thread.currentThread())));
            // A thread that had been woken for it would get there first.
            LockSupport.parkNanos(200_000);
          });
      kept += same.join() ? 1 : 0;
    }

    assertThat(kept).isGreaterThan(500);
  }

  @Test
  void aLoopGoesFirst_itPassesOneThatWasReadyEarlier_unlessItsLastTurnWasLong() {
    var own = new LoopPool("one", 1);
    try (var sender = own.newLoop();
        var usual = own.newLoop();
        var hurried = own.newLoop()) {
      hurried.goFirst();
      int passedAfterBrief = 0;
      int passedAfterLong = 0;
      for (int i = 0; i < 100; i++) {
        passedAfterBrief += passesAfterTurnOf(0, sender, usual, hurried) ? 1 : 0;
        passedAfterLong += passesAfterTurnOf(1_000_000, sender, usual, hurried) ? 1 : 0;
      }

      assertThat(passedAfterBrief).isGreaterThan(50);
      assertThat(passedAfterLong).isLessThan(50);
    }
  }

  @Test
  void aLoopThatGoesFirstGivesWay_itsNextTurnWaitsInLine() {
    var own = new LoopPool("one", 1);
    try (var usual = own.newLoop();
        var hurried = own.newLoop()) {
      hurried.goFirst();
      int passed = 0;
      for (int i = 0; i < 100; i++) {
        var usualHasRun = new CompletableFuture<Void>();
        var hasPassed = new CompletableFuture<Boolean>();
        hurried.execute(
            () -> {
              usual.execute(() -> usualHasRun.complete(null));
              hurried.giveWay();
              hurried.executeAfterOthers(() -> hasPassed.complete(!usualHasRun.isDone()));
            });
        usualHasRun.join();
        passed += hasPassed.join() ? 1 : 0;
      }

      assertThat(passed).isLessThan(50);
    }
  }

  private static boolean passesAfterTurnOf(long turnNanos, Loop sender, Loop usual, Loop hurried) {
    var hasPassed = new CompletableFuture<Boolean>();
    var usualHasRun = new CompletableFuture<Void>();
    hurried.execute(
        () -> {
          LockSupport.parkNanos(turnNanos);
          sender.execute(
              () -> {
                usual.execute(() -> usualHasRun.complete(null));
                hurried.execute(() -> hasPassed.complete(!usualHasRun.isDone()));
              });
        });
    usualHasRun.join();
    return hasPassed.join();
  }

  @Test
  void aTeamsLoopsAreReady_theyGoInARow_unlessTheirLastTurnsWereLong() {
    var own = new LoopPool("one", 1);
    try (var sender = own.newLoop();
        var leader = own.newLoop();
        var usual = own.newLoop();
        var member = own.newLoop()) {
      leader.joinTeam();
      member.joinTeam();
      int passedAfterBrief = 0;
      int passedAfterLong = 0;
      for (int i = 0; i < 100; i++) {
        passedAfterBrief += followsAfterTurnOf(0, sender, leader, usual, member) ? 1 : 0;
        passedAfterLong += followsAfterTurnOf(1_000_000, sender, leader, usual, member) ? 1 : 0;
      }

      assertThat(passedAfterBrief).isGreaterThan(50);
      assertThat(passedAfterLong).isLessThan(50);
    }
  }

  private static boolean followsAfterTurnOf(
      long turnNanos, Loop sender, Loop leader, Loop usual, Loop member) {
    var hasPassed = new CompletableFuture<Boolean>();
    var usualHasRun = new CompletableFuture<Void>();
    member.execute(
        () -> {
          LockSupport.parkNanos(turnNanos);
          sender.execute(
              () -> {
                leader.execute(() -> {});
                usual.execute(() -> usualHasRun.complete(null));
                member.execute(() -> hasPassed.complete(!usualHasRun.isDone()));
              });
        });
    usualHasRun.join();
    return hasPassed.join();
  }

  @Test
  void aTeamsLeaderBlocks_thoseThatWaitedForItAreFreed() {
    first.joinTeam();
    second.joinTeam();
    for (int i = 0; i < 50; i++) {
      CompletableFuture.runAsync(() -> {}, first).join();
      CompletableFuture.runAsync(() -> {}, second).join();
      var release = new Semaphore(0);
      var beside = new CompletableFuture<Void>();
      first.execute(
          () -> {
            second.execute(() -> beside.complete(null));
            release.acquireUninterruptibly();
          });

      try {
        assertThat(beside).succeedsWithin(PATIENCE);
      } finally {
        release.release();
      }
    }
  }

  @Test
  void aLoopsTurnHasEnded_itsThreadNoLongerCountsAsItsOwn() {
    var own = new LoopPool("one", 1);
    try (var earlier = own.newLoop();
        var later = own.newLoop()) {
      var isOn = new CompletableFuture<Boolean>();
      earlier.execute(() -> later.execute(() -> isOn.complete(earlier.isOn(currentThread()))));

      assertThat(isOn.join()).isFalse();
    }
  }

  @Test
  void threadsTakeTurnsAtALoop_theTimeOfItsPassesNeverGoesBack() {
    var enough = new CompletableFuture<Void>();
    keepBusy(second, enough, 700_000);
    long lastNanos = Long.MIN_VALUE;
    for (int i = 0; i < 20_000; i++) {
      long passNanos = CompletableFuture.supplyAsync(first::passNanos, first).join();
      assertThat(passNanos).isGreaterThanOrEqualTo(lastNanos);
      lastNanos = passNanos;
    }
    enough.complete(null);
  }

  @Test
  void manyLoopsSetTimersAndSendToEachOther_noWakeUpIsLost() {
    var own = new LoopPool("many", 3);
    List<CarriedLoop> loops = IntStream.range(0, 6).mapToObj(_ -> own.newLoop()).toList();
    loops.get(0).goFirst();
    loops.subList(3, 6).forEach(CarriedLoop::joinTeam);
    List<CompletableFuture<Void>> relays = new ArrayList<>();
    for (int seed = 0; seed < 3; seed++) {
      relays.add(new CompletableFuture<>());
      relay(loops, new Random(seed), 5000, relays.getLast());
    }

    assertThat(relays).allSatisfy(it -> assertThat(it).succeedsWithin(PATIENCE));
    loops.forEach(CarriedLoop::close);
  }

  private static void relay(
      List<CarriedLoop> loops, Random random, int left, CompletableFuture<Void> done) {
    CarriedLoop next = loops.get(random.nextInt(loops.size()));
    Runnable onward = () -> relay(loops, random, left - 1, done);
    switch (left == 0 ? -1 : random.nextInt(20)) {
      case -1 -> done.complete(null);
      case 0 -> {
        LockSupport.parkNanos(random.nextInt(1_500_000));
        next.execute(onward);
      }
      case 1, 2, 3, 4 -> next.after(random.nextInt(300_000), onward);
      case 5, 6, 7 -> CompletableFuture.runAsync(() -> next.execute(onward));
      default -> next.execute(onward);
    }
  }

  @Test
  void itsLastLoopIsClosed_aPoolsThreadsEnd_andItCanBeUsedAgain() {
    var own = new LoopPool("brief", 2);
    for (int round = 0; round < 2; round++) {
      try (var one = own.newLoop();
          var other = own.newLoop()) {
        var release = new Semaphore(0);
        one.execute(release::acquireUninterruptibly);
        CompletableFuture.runAsync(release::release, other).join();
      }
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  Thread.getAllStackTraces().keySet().stream()
                      .noneMatch(it -> it.getName().startsWith("brief")));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void loopsWithSocketsShareThreads_everySocketIsServed_whenTheyRestAndWhenTheyAreBusyOrBlocked()
      throws IOException {
    try (var one = new Echo(pool);
        var other = new Echo(pool)) {
      exchangeWith(one, other);

      var enough = new CompletableFuture<Void>();
      keepBusy(one.loop, enough, 1_000_000);
      keepBusy(other.loop, enough, 1_000_000);
      exchangeWith(one, other);
      enough.complete(null);
      exchangeWith(one, other);

      var release = new Semaphore(0);
      first.execute(release::acquireUninterruptibly);
      try {
        exchangeWith(one, other);
      } finally {
        release.release();
      }
    }
  }

  /** A pool of one loop has no lookout, and never a second thread. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void theOnlyThreadNeverRests_itStillNoticesSockets() throws IOException {
    try (var echo = new Echo(new LoopPool("busy", 1))) {
      var enough = new CompletableFuture<Void>();
      echo.loop.execute(() -> keepBusy(echo.loop, enough, 0));

      exchangeWith(echo, echo);
      enough.complete(null);
    }
  }

  private static void exchangeWith(Echo one, Echo other) throws IOException {
    for (int i = 0; i < 200; i++) {
      assertThat((i % 3 == 0 ? one : other).exchange(i)).isEqualTo(i);
    }
  }

  private static void keepBusy(Loop loop, CompletableFuture<Void> enough, long taskNanos) {
    if (!enough.isDone()) {
      LockSupport.parkNanos(taskNanos);
      loop.execute(() -> keepBusy(loop, enough, taskNanos));
    }
  }
}
