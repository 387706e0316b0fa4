package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.net.Echo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
      await()
          .until(
              () -> {
                pool.freeBlockedLoops();
                return beside.isDone();
              });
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
        // These end at about the moment at which their thread is taken for blocked.
        long pauseNanos = i % 99 == 0 ? 4_800_000 + round * 10_000L : 0;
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
        while (!order.isDone()) {
          own.freeBlockedLoops();
        }
        assertThat(order.join()).hasSize(100).isSorted().doesNotHaveDuplicates();
      }
      loops.forEach(CarriedLoop::close);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void loopsWithSocketsShareAThreadAndPartAndMeetAgain_everySocketWakesIt() throws IOException {
    try (var one = new Echo(pool);
        var other = new Echo(pool)) {
      assertThat(one.thread()).isSameAs(other.thread());
      exchangeWith(one, other);

      var enough = new CompletableFuture<Void>();
      keepBusy(one.loop, enough, 1_000_000);
      keepBusy(other.loop, enough, 1_000_000);
      await().atMost(PATIENCE).until(() -> one.isApartFrom(other.loop));
      enough.complete(null);
      exchangeWith(one, other);

      await()
          .atMost(PATIENCE)
          .until(() -> !one.isApartFrom(other.loop) && !other.isApartFrom(first));
      exchangeWith(one, other);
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
