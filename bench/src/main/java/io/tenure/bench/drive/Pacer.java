package io.tenure.bench.drive;

import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Schedule;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The open loop: sends a lane's requests when they are due.
 *
 * <p>Every lane draws the whole schedule and skips what is not its own. That costs less than
 * handing requests between threads, and lets all lanes work on one hot object.
 */
final class Pacer implements Runnable {
  // Waking for every request would cost more than sending it. The delay counts as lateness.
  private static final long SHORTEST_SLEEP_NANOS = 200_000;
  // A lane that is behind must still get to read its answers.
  private static final int MOST_AT_ONCE = 256;

  private final Lane lane;
  private final Schedule schedule;
  private final long startNanos;
  private final long lengthNanos;
  private final long timeoutNanos;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private long httpRequests;
  private Request next;

  private Pacer(Lane lane, long startNanos) {
    this.lane = lane;
    this.schedule = lane.plan().newSchedule();
    this.startNanos = startNanos;
    this.lengthNanos = lane.plan().workload().times().total().toNanos();
    this.timeoutNanos = lane.plan().workload().times().timeout().toNanos();
    this.next = drawOwn();
  }

  /** Completes once the last request has been sent. */
  static CompletableFuture<Void> start(Lane lane, long startNanos) {
    lane.recorder().startAt(startNanos);
    Pacer pacer = new Pacer(lane, startNanos);
    pacer.run();
    return pacer.finished;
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
      Call call =
          new Call(
              next,
              lane.plan().ledgers().of(next.object()),
              lane.recorder(),
              startNanos + next.dueNanos(),
              timeoutNanos);
      lane.recorder().sending(call);
      lane.submit(call);
      next = drawOwn();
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

  private Request drawOwn() {
    while (true) {
      Request request = schedule.next();
      long number = request.seat() == Request.OVER_HTTP ? httpRequests++ : request.seat();
      if (lane.share().has(number) || request.dueNanos() >= lengthNanos) {
        return request;
      }
    }
  }
}
