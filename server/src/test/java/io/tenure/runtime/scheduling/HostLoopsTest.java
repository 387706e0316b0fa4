package io.tenure.runtime.scheduling;

import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.loop.LoopPool;
import io.tenure.net.Echo;
import io.tenure.runtime.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
class HostLoopsTest {
  private static final int LOOPS = 3;
  private static final int MOST_BLOCKED_TURNS = 50;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final LoopPool pool = HostLoops.newPool("serve", LOOPS + 1, Runnable::run);
  @AutoClose private final HostLoops loops = new HostLoops(pool, "host", LOOPS);

  @Test
  void allLoopsAreBusy_eachGetsAThread() {
    var all = new CyclicBarrier(LOOPS);
    var met = new CompletableFuture<Void>();
    for (int i = 0; i < LOOPS; i++) {
      loops.get(i).execute(() -> meet(all, met));
    }

    assertThat(met).succeedsWithin(PATIENCE);
  }

  private static void meet(CyclicBarrier all, CompletableFuture<Void> met) {
    try {
      all.await();
      met.complete(null);
    } catch (InterruptedException | BrokenBarrierException e) {
      met.completeExceptionally(e);
    }
  }

  @Test
  void aTurnHasKeptItsThread_aLateInterruptReachesNoLoop() {
    var kept = new CompletableFuture<Thread>();
    var ended = new CompletableFuture<Outcome>();
    Supplier<Outcome> keeping =
        () -> {
          kept.complete(Thread.currentThread());
          return returned("null");
        };
    try (var alone = new HostLoop("alone")) {
      alone.run("keeping", keeping, ended::complete, () -> {});
      ended.join();

      Supplier<Boolean> isInterrupted =
          () -> {
            CompletableFuture.runAsync(kept.join()::interrupt).join();
            return kept.join().isInterrupted();
          };
      assertThat(CompletableFuture.supplyAsync(isInterrupted, alone).join()).isFalse();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aTurnBlocksTheThreadOfTheSockets_theyAreStillServed() throws IOException {
    var release = new Semaphore(0);
    try (var echo = new Echo(pool)) {
      int turns = 0;
      while (!blocksThreadOf(echo, "blocking " + turns++, release)) {
        assertThat(turns).as("turns that got another thread").isLessThan(MOST_BLOCKED_TURNS);
      }

      assertThat(echo.exchange(7)).isEqualTo(7);
    } finally {
      release.release(MOST_BLOCKED_TURNS);
    }
  }

  private boolean blocksThreadOf(Echo echo, String kind, Semaphore release) {
    var ofSockets = new CompletableFuture<Thread>();
    var begun = new CompletableFuture<Thread>();
    echo.loop.execute(
        () -> {
          ofSockets.complete(Thread.currentThread());
          loops.get(0).run(kind, () -> block(begun, release), _ -> {}, () -> {});
        });
    return begun.join().equals(ofSockets.join());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aMethodIsSlowNowAndThen_socketsAreServedWhileItRuns_beforeTheWatchdogWouldAct()
      throws IOException {
    try (var echo = new Echo(pool)) {
      var inARow = new AtomicInteger();
      var turns = new AtomicInteger();
      // A method that has been slow before would run aside. Once, a spare thread may be in time.
      await()
          .atMost(PATIENCE)
          .pollInterval(Duration.ofMillis(10))
          .until(
              () -> {
                boolean isServed = isServedDuringATurn(echo, "slow " + turns.incrementAndGet());
                return inARow.updateAndGet(before -> isServed ? before + 1 : 0) == 5;
              });
    }
  }

  /** Whether the turn still had its loop when the socket answered. */
  private boolean isServedDuringATurn(Echo echo, String kind) {
    HostLoop loop = loops.get(0);
    var hasLoop = new CompletableFuture<Boolean>();
    Supplier<Outcome> slow =
        () -> {
          exchangeWith(echo);
          hasLoop.complete(loop.isOn(Thread.currentThread()));
          return returned("null");
        };
    loop.run(kind, slow, _ -> {}, () -> {});
    return hasLoop.join();
  }

  private static void exchangeWith(Echo echo) {
    try {
      echo.exchange(7);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Outcome block(CompletableFuture<Thread> begun, Semaphore release) {
    begun.complete(Thread.currentThread());
    release.acquireUninterruptibly();
    return returned("null");
  }

  @Test
  void aTurnThatBlocksTheSharedThread_holdsUpNoLoop() {
    var release = new Semaphore(0);
    var outcome = new CompletableFuture<Outcome>();
    var begun = new CompletableFuture<Thread>();

    loops.get(1).run("blocking", () -> block(begun, release), outcome::complete, () -> {});

    Thread blocked = begun.join();
    assertThat(threadsInUse()).doesNotContain(blocked);
    release.release();
    assertThat(outcome.join()).isEqualTo(returned("null"));
  }

  private List<Thread> threadsInUse() {
    return IntStream.range(0, LOOPS)
        .mapToObj(i -> CompletableFuture.supplyAsync(Thread::currentThread, loops.get(i)).join())
        .distinct()
        .toList();
  }
}
