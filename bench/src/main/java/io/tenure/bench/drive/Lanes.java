package io.tenure.bench.drive;

import io.netty.channel.EventLoopGroup;
import io.tenure.bench.check.WrongAnswer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The lanes as the run's own thread sees them: it asks, and waits while showing progress. */
final class Lanes implements AutoCloseable {
  private static final long LINE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long POLL_MILLIS = 5;

  private final EventLoopGroup loops;
  private final List<Lane> lanes = new ArrayList<>();
  private final Progress progress = new Progress();
  private final Consumer<String> log;
  private long lastLineNanos;

  Lanes(Plan plan, int count, InstantSource wallClock, Consumer<String> log) {
    this.log = log;
    loops = Transport.newLoops(count);
    SplittableRandom random = new SplittableRandom(~plan.scheduleSeed());
    for (int index = 0; index < count; index++) {
      Lane.Share share = new Lane.Share(index, count);
      lanes.add(new Lane(plan, share, loops.next(), progress, wallClock, random.split()));
    }
    lastLineNanos = nowNanos();
  }

  long answersSoFar() {
    return progress.answersSoFar();
  }

  long nowNanos() {
    return loops.ticker().nanoTime();
  }

  /** Each lane's answer, given on its own thread. */
  <T> List<T> ask(Function<Lane, T> question) {
    List<CompletableFuture<T>> answers =
        lanes.stream()
            .map(lane -> CompletableFuture.supplyAsync(() -> question.apply(lane), lane.loop()))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  long sum(ToLongFunction<Lane> question) {
    return ask(question::applyAsLong).stream().mapToLong(answer -> answer).sum();
  }

  void tell(Consumer<Lane> order) {
    lanes.forEach(lane -> lane.loop().execute(() -> order.accept(lane)));
  }

  /** Waits until all the work is done, or any of it has failed. */
  void await(Supplier<String> phase, List<CompletableFuture<Void>> work)
      throws InterruptedException {
    await(
        phase,
        () ->
            work.stream().allMatch(CompletableFuture::isDone)
                || work.stream().anyMatch(CompletableFuture::isCompletedExceptionally));
    for (CompletableFuture<Void> part : work) {
      if (part.isCompletedExceptionally()) {
        Throwable cause = part.exceptionNow();
        throw cause instanceof WrongAnswer wrong
            ? wrong
            : new IllegalStateException(cause.getMessage() + progress.takeTrouble(), cause);
      }
    }
  }

  void awaitTime(Supplier<String> phase, long nanos) throws InterruptedException {
    // Seldom, since on a small machine every waking of this thread is felt by the lanes.
    while (nowNanos() < nanos) {
      showProgress(phase);
      Thread.sleep(Duration.ofNanos(Math.min(nanos - nowNanos(), LINE_INTERVAL_NANOS)));
    }
  }

  /** Waits until {@code left} is 0, and returns false if it stands still for too long. */
  boolean awaitNone(String what, LongSupplier left, Duration patience) throws InterruptedException {
    long before = -1;
    long changedNanos = 0;
    while (true) {
      long total = left.getAsLong();
      if (total != before) {
        before = total;
        changedNanos = nowNanos();
      }
      if (total == 0 || nowNanos() - changedNanos > patience.toNanos()) {
        return total == 0;
      }
      awaitTime(() -> total + " " + what, nowNanos() + TimeUnit.MILLISECONDS.toNanos(100));
    }
  }

  private void await(Supplier<String> phase, BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      showProgress(phase);
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void showProgress(Supplier<String> phase) {
    long sinceNanos = nowNanos() - lastLineNanos;
    if (sinceNanos >= LINE_INTERVAL_NANOS) {
      lastLineNanos += sinceNanos;
      log.accept(phase.get() + ": " + progress.takeLine(sinceNanos));
    }
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
