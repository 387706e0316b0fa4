package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ThreadLoopTest {
  private static final Duration SOON = Duration.ofSeconds(10);

  @AutoClose private final ThreadLoop loop = new ThreadLoop("test");
  private final List<String> seen = new CopyOnWriteArrayList<>();

  @Test
  void timerIsSet_itRunsNoSoonerThanItsDelay_andDoesNotHoldUpTasks() {
    long start = loop.nanoTime();
    CompletableFuture<Long> ranAt = new CompletableFuture<>();
    loop.after(Duration.ofDays(1).toNanos(), () -> seen.add("tomorrow"));
    loop.after(Duration.ofMillis(50).toNanos(), () -> ranAt.complete(loop.nanoTime()));
    loop.execute(() -> seen.add("first"));
    loop.execute(() -> seen.add("second"));

    await().until(() -> ranAt.isDone() && seen.size() == 2);
    assertThat(Duration.ofNanos(ranAt.join() - start)).isGreaterThan(Duration.ofMillis(50));
    assertThat(seen).containsExactly("first", "second");
  }

  @Test
  void longWorkGoesOnInSlices_allWaitingTasksRunBetweenTwoOfThem() {
    loop.execute(
        () -> {
          loop.executeAfterOthers(() -> slice(3));
          IntStream.range(0, 1000).forEach(_ -> loop.execute(() -> seen.add("task")));
        });

    await().until(() -> seen.size() == 1003);
    assertThat(seen.indexOf("slice")).isEqualTo(1000);
  }

  private void slice(int left) {
    seen.add("slice");
    if (left > 1) {
      loop.executeAfterOthers(() -> slice(left - 1));
    }
  }

  @Test
  void tasksNeverRunOut_timersStillRun() {
    CompletableFuture<Void> rang = new CompletableFuture<>();
    loop.execute(this::keepBusy);
    loop.after(1000, () -> rang.complete(null));

    assertThat(rang).succeedsWithin(SOON);
  }

  @Test
  void taskThrows_theHandlerHearsOfIt_andTheLoopCarriesOn() {
    loop.execute(
        () -> {
          Thread.currentThread().setUncaughtExceptionHandler((_, e) -> seen.add(e.getMessage()));
          throw new IllegalStateException("thrown");
        });
    loop.execute(() -> seen.add("next"));

    await().untilAsserted(() -> assertThat(seen).containsExactly("thrown", "next"));
  }

  @Test
  void taskClosesItsOwnLoop_laterTasksAreDropped() {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.execute(() -> seen.add("late"));
          loop.close();
          closed.complete(null);
        });

    assertThat(closed).succeedsWithin(SOON);
    loop.close();
    assertThat(seen).isEmpty();
  }

  private void keepBusy() {
    loop.execute(this::keepBusy);
  }
}
