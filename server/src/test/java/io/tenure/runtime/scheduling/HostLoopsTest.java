package io.tenure.runtime.scheduling;

import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.loop.LoopPool;
import io.tenure.net.Echo;
import io.tenure.runtime.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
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
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final LoopPool pool = HostLoops.newPool("serve", LOOPS + 1, Runnable::run);
  @AutoClose private final HostLoops loops = new HostLoops(pool, "host", LOOPS);

  @Test
  void idleLoops_shareOneThread_andPartAgainUnderLoad() {
    awaitThreadsInUse(1);

    var enough = new CompletableFuture<Void>();
    IntStream.range(0, LOOPS).forEach(i -> keepBusy(loops.get(i), enough));
    awaitThreadsInUse(LOOPS);
    enough.complete(null);
    IntStream.range(0, LOOPS).forEach(i -> loops.get(i).every(Duration.ofMillis(100), () -> {}));
    awaitThreadsInUse(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aTurnBlocksTheThreadOfTheSockets_theyAreStillServed() throws IOException {
    var release = new Semaphore(0);
    try (var echo = new Echo(pool)) {
      var begun = new CompletableFuture<Thread>();
      Thread shared = echo.thread();
      loops.get(0).run("blocking", () -> block(begun, release), _ -> {}, () -> {});

      assertThat(begun.join()).isSameAs(shared);
      assertThat(echo.exchange(7)).isEqualTo(7);
    } finally {
      release.release();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aMethodIsSlowNowAndThen_itsLoopLeavesTheThreadOfTheSockets() throws IOException {
    try (var echo = new Echo(pool)) {
      HostLoop loop = loops.get(0);
      Supplier<Outcome> slow =
          () -> {
            LockSupport.parkNanos(Duration.ofMillis(3).toNanos());
            return returned("null");
          };
      // This keeps the thread only a tenth busy.
      loop.every(Duration.ofMillis(30), () -> loop.run("slow", slow, _ -> {}, () -> {}));

      await().atMost(PATIENCE).until(() -> echo.isApartFrom(loop));
    }
  }

  private static Outcome block(CompletableFuture<Thread> begun, Semaphore release) {
    begun.complete(Thread.currentThread());
    release.acquireUninterruptibly();
    return returned("null");
  }

  @Test
  void aTurnThatBlocksTheSharedThread_holdsUpNoLoop() {
    awaitThreadsInUse(1);
    var release = new Semaphore(0);
    var outcome = new CompletableFuture<Outcome>();
    var begun = new CompletableFuture<Thread>();

    loops.get(1).run("blocking", () -> block(begun, release), outcome::complete, () -> {});

    Thread blocked = begun.join();
    assertThat(threadsInUse()).doesNotContain(blocked);
    release.release();
    assertThat(outcome.join()).isEqualTo(returned("null"));
  }

  private static void keepBusy(HostLoop loop, CompletableFuture<Void> enough) {
    if (!enough.isDone()) {
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
      loop.execute(() -> keepBusy(loop, enough));
    }
  }

  private void awaitThreadsInUse(int count) {
    await().atMost(PATIENCE).until(() -> threadsInUse().size() == count);
  }

  private List<Thread> threadsInUse() {
    return IntStream.range(0, LOOPS)
        .mapToObj(i -> CompletableFuture.supplyAsync(Thread::currentThread, loops.get(i)).join())
        .distinct()
        .toList();
  }
}
