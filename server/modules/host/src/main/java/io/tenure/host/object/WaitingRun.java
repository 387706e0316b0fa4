package io.tenure.host.object;

import io.tenure.host.commit.OutputGate;
import io.tenure.host.turn.ReadAhead;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One run of a turn that waits for the state that it lacks, on a thread beside the loop.
 *
 * <p>A turn's first few misses each end its run, which is cheap and holds no thread. But a turn
 * with a thousand misses would repeat its work a thousand times, so its next run is of this kind.
 *
 * <p>The turn's thread and the loop take turns with the object's cache: the loop changes it only
 * while that thread waits. Since the run does not start again, what it has read may leave the
 * cache, and so it can read more than fits into memory. A page that comes after the run has ended
 * is dropped, since later turns may have outdated it.
 */
final class WaitingRun implements Turn.Waiter {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);
  private static final Outcome WAITED_TOO_LONG =
      new Outcome.Unavailable(
          "the call waited more than "
              + LONGEST_WAIT.toSeconds()
              + " s for the state that it reads",
          /* hasCalledOut= */ false);

  private final ReadAhead readAhead = new ReadAhead();

  private final Activation activation;
  private final Tenancy tenancy;
  private final Request request;
  private final Turn turn;
  private final boolean isUpkeep;

  /** What the turn's thread waits for, or has last waited for. Only the loop uses these two. */
  private CompletableFuture<?> awaited;

  private boolean isOver;
  private long waitedNanos;

  WaitingRun(Activation activation, Request request, Turn turn, boolean isUpkeep) {
    this.isUpkeep = isUpkeep;
    this.activation = activation;
    this.tenancy = activation.tenancy;
    this.request = request;
    this.turn = turn;
  }

  @Override
  public ReadAhead readAhead() {
    return readAhead;
  }

  @Override
  public Page load(Load load) {
    return await(answer -> ask(load, answer));
  }

  @Override
  public boolean save(Turn early) {
    Consumer<CompletableFuture<Boolean>> commit =
        answer -> {
          makeRoom();
          var _ = tenancy.committer.save(activation, request, early, null);
          activation.advance();
          activation.onceDurable(new Saved(answer));
        };
    return await(commit) != null;
  }

  private record Saved(CompletableFuture<Boolean> answer) implements OutputGate.Output {
    @Override
    public int bytes() {
      return 0;
    }

    @Override
    public void send() {
      answer.complete(true);
    }

    @Override
    public void abandon() {
      answer.complete(null);
    }
  }

  long waitedNanos() {
    return waitedNanos;
  }

  /** For the loop, once the run has ended or its activation has. */
  void end() {
    isOver = true;
    if (awaited != null) {
      awaited.complete(null);
    }
  }

  private <T> T await(Consumer<CompletableFuture<T>> onLoop) {
    var answer = new CompletableFuture<T>();
    long sinceNanos = tenancy.nanoTime();
    Runnable begin =
        () -> {
          awaited = answer;
          if (isWanted()) {
            onLoop.accept(answer);
          } else {
            answer.complete(null);
          }
        };
    tenancy.shared.turns().await(begin, answer);
    waitedNanos += tenancy.nanoTime() - sinceNanos;
    return answer.resultNow();
  }

  /** A write goes on past its deadline, since a retry under the same key will get its result. */
  private boolean isWanted() {
    return !isOver
        && !activation.isRetiring()
        && (isUpkeep || !request.isReadOnly() || !request.isExpired(tenancy.nanoTime()));
  }

  private void ask(Load load, CompletableFuture<Page> answer) {
    if (!isUpkeep && waitedNanos > LONGEST_WAIT.toNanos()) {
      turn.failWith(WAITED_TOO_LONG);
      answer.complete(null);
      return;
    }
    makeRoom();
    tenancy.loads.ask(
        activation.object,
        activation.live().withinSaved(load, tenancy.lastAppliedBatch()),
        () -> !isOver,
        page -> {
          activation.live().loaded(page);
          turn.changeOwnCache(cache -> cache.fill(page));
          activation.advance();
          answer.complete(page);
        },
        () -> answer.complete(null));
  }

  private void makeRoom() {
    LiveObject live = activation.live();
    if (live.holdsTooMuch(tenancy.shared.memory()::makeRoom)) {
      live.dropEntries(tenancy.lastAppliedBatch());
      turn.changeOwnCache(cache -> cache.dropEntries(tenancy.lastAppliedBatch()));
      activation.advance();
    }
  }
}
