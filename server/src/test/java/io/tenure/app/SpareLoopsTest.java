package io.tenure.app;

import static io.tenure.app.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SpareLoopsTest {
  private record Ran(Outcome outcome, String finishedOn) {}

  @AutoClose private final HostLoop own = new HostLoop("host");
  @AutoClose private final SpareLoops turns = new SpareLoops(own, 1);

  @Test
  void turnsThatMakeNoHandful_allRunOnTheOwnLoop() {
    assertThat(start(quickTurns(3)))
        .extracting(each -> each.join().outcome())
        .containsOnly(returned("own"));
  }

  @Test
  void loneTurn_staysOnTheOwnLoop() {
    makeTurnsSeemLong();
    assertThat(start(quickTurns(1)).getFirst().join().outcome()).isEqualTo(returned("own"));
  }

  @Test
  void manyTurnsAtOnce_areSharedAndAllFinishOnTheOwnLoop() {
    makeTurnsSeemLong();
    List<Ran> all = start(quickTurns(100)).stream().map(CompletableFuture::join).toList();
    assertThat(all).extracting(Ran::outcome).contains(returned("own"), returned("spare"));
    assertThat(all).extracting(Ran::finishedOn).containsOnly("host");
  }

  @Test
  void turnsThatBlock_holdUpNoOthersOnEitherLoop() {
    makeTurnsSeemLong();
    var release = new Semaphore(0);
    Supplier<Outcome> blocks =
        () -> {
          release.acquireUninterruptibly();
          return where();
        };
    var blocked = start(List.of(blocks, blocks, blocks));
    start(quickTurns(100)).forEach(CompletableFuture::join);
    assertThat(blocked).noneMatch(CompletableFuture::isDone);
    release.release(3);
    assertThat(blocked).extracting(each -> each.join().outcome()).contains(returned("spare"));
  }

  private void makeTurnsSeemLong() {
    Supplier<Outcome> slow =
        () -> {
          LockSupport.parkNanos(1_000_000);
          return where();
        };
    for (int i = 0; i < 100; i++) {
      start(List.of(slow)).getFirst().join();
    }
  }

  private static Outcome where() {
    return returned(Thread.currentThread().getName().contains("spare") ? "spare" : "own");
  }

  private static List<Supplier<Outcome>> quickTurns(int count) {
    return Collections.nCopies(count, SpareLoopsTest::where);
  }

  private List<CompletableFuture<Ran>> start(List<Supplier<Outcome>> codes) {
    return CompletableFuture.supplyAsync(() -> codes.stream().map(this::run).toList(), own).join();
  }

  private CompletableFuture<Ran> run(Supplier<Outcome> code) {
    var ran = new CompletableFuture<Ran>();
    turns.run(
        code.getClass().getName(),
        code,
        outcome -> ran.complete(new Ran(outcome, Thread.currentThread().getName())),
        () -> ran.cancel(false));
    return ran;
  }
}
