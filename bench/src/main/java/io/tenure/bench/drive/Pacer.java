package io.tenure.bench.drive;

import io.tenure.bench.report.Count;
import io.tenure.bench.workload.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The open loop: sends a lane's requests when they are due. */
final class Pacer implements Runnable {
  // Waking for every request would cost more than sending it. The delay counts as lateness.
  private static final long SHORTEST_SLEEP_NANOS = 200_000;
  // A lane that is behind must still get to read its answers.
  private static final int MOST_AT_ONCE = 256;

  private final Lane lane;
  private final long startNanos;
  private final long lengthNanos;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private Request next;

  private Pacer(Lane lane, long startNanos) {
    this.lane = lane;
    this.startNanos = startNanos;
    this.lengthNanos = lane.plan().workload().times().total().toNanos();
    this.next = lane.draws().next(lengthNanos);
  }

  /** Completes once the last request has been sent. */
  static CompletableFuture<Void> start(Lane lane, long startNanos, double rate) {
    lane.draws().resumeAt(rate);
    Pacer pacer = new Pacer(lane, startNanos);
    pacer.skipThePast();
    pacer.run();
    return pacer.finished;
  }

  /** A generator that is late joins the others where they are, and does not flood the cluster. */
  private void skipThePast() {
    while (startNanos + next.dueNanos() < lane.nowNanos() && !isOver()) {
      lane.recorder().count(Count.UNSENT, startNanos + next.dueNanos());
      next = lane.draws().next(lengthNanos);
    }
  }

  @Override
  public void run() {
    try {
      sendWhatIsDue();
    } catch (RuntimeException e) {
      finished.completeExceptionally(e);
    }
  }

  private void sendWhatIsDue() {
    long elapsedNanos = lane.nowNanos() - startNanos;
    int sent = 0;
    while (next.dueNanos() <= elapsedNanos && !isOver() && sent++ < MOST_AT_ONCE) {
      Call call = lane.newCall(next, lane.recorder(), startNanos + next.dueNanos());
      lane.recorder().sending(call);
      lane.submit(call);
      next = lane.draws().next(lengthNanos);
    }
    if (isOver()) {
      finished.complete(null);
      return;
    }
    long wakeNanos = Math.max(next.dueNanos(), elapsedNanos + SHORTEST_SLEEP_NANOS);
    long sleepNanos = startNanos + wakeNanos - lane.nowNanos();
    lane.loop().schedule(this, Math.max(1, sleepNanos), TimeUnit.NANOSECONDS);
  }

  private boolean isOver() {
    return next.dueNanos() >= lengthNanos;
  }
}
