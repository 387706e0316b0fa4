package io.tenure.bench.drive;

import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Schedule;

/**
 * A lane's own requests.
 *
 * <p>Every lane draws the whole schedule and skips what is not its own. That costs less than
 * handing requests between threads, and lets all lanes work on one hot object.
 */
final class Draws {
  private final Schedule schedule;
  private final Lane.Share share;
  private long httpRequests;

  Draws(Schedule schedule, Lane.Share share) {
    this.schedule = schedule;
    this.share = share;
  }

  void resumeAt(double rate) {
    schedule.resumeAt(rate);
  }

  /** The first request past {@code endNanos} goes to all lanes, so that they stop in step. */
  Request next(long endNanos) {
    while (true) {
      Request request = schedule.next();
      long number = request.seat() == Request.OVER_HTTP ? httpRequests++ : request.seat();
      if (share.has(number) || request.dueNanos() >= endNanos) {
        return request;
      }
    }
  }
}
