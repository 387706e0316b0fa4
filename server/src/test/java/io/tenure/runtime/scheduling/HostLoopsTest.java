package io.tenure.runtime.scheduling;

import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.runtime.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HostLoopsTest {
  private static final int LOOPS = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @AutoClose private final HostLoops loops = new HostLoops("host", LOOPS);

  @Test
  void idleLoops_shareOneThread_andPartAgainUnderLoad() {
    awaitThreadsInUse(1);

    var enough = new CompletableFuture<Void>();
    IntStream.range(0, LOOPS).forEach(i -> keepBusy(loops.get(i), enough));
    awaitThreadsInUse(LOOPS);
    enough.complete(null);
  }

  @Test
  void aLoopThatKeepsChangingThreads_runsEveryTaskOnceAndInOrder() {
    try (var moving = new HostLoop("moving");
        var other = new HostLoop("other")) {
      List<Integer> order = new ArrayList<>();
      for (int i = 0; i < 20_000; i++) {
        int number = i;
        moving.execute(() -> order.add(number));
        moving.carrier.handOver(moving, i % 2 == 0 ? other.home : moving.home);
        if (i % 10 == 0) {
          // Hangs if a wake-up is lost in a hand-over, since these loops have no timers.
          CompletableFuture.runAsync(() -> {}, moving).join();
        }
      }
      assertThat(CompletableFuture.supplyAsync(() -> List.copyOf(order), moving).join())
          .isEqualTo(IntStream.range(0, 20_000).boxed().toList());
    }
  }

  @Test
  void aTurnThatBlocksTheSharedThread_holdsUpNoLoop() {
    awaitThreadsInUse(1);
    var release = new Semaphore(0);
    var outcome = new CompletableFuture<Outcome>();
    var begun = new CompletableFuture<Thread>();

    loops
        .get(1)
        .run(
            "blocking",
            () -> {
              begun.complete(Thread.currentThread());
              release.acquireUninterruptibly();
              return returned("null");
            },
            outcome::complete,
            () -> {});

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
