package io.tenure.bench.drive;

import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Workload;
import java.util.concurrent.CompletableFuture;

/**
 * A lane's share of a fixed number of clients, each of which calls again as soon as it has its
 * answer. That shows throughput. It hides a pause, during which nobody calls.
 */
final class ClosedLoop implements Call.Owner {
  private final Lane lane;
  private final Workload workload;
  private final long endNanos;

  private ClosedLoop(Lane lane, long startNanos) {
    this.lane = lane;
    this.workload = lane.plan().workload();
    this.endNanos = startNanos + workload.times().total().toNanos();
  }

  /** Completes once the clients have begun. */
  static CompletableFuture<Void> start(Lane lane, long startNanos) {
    return CompletableFuture.runAsync(
        new ClosedLoop(lane, startNanos)::begin, task -> lane.runAt(startNanos, task));
  }

  private void begin() {
    for (int client = 0; client < workload.clients(); client++) {
      if (lane.share().has(client)) {
        callAgain();
      }
    }
  }

  private void callAgain() {
    long nowNanos = lane.nowNanos();
    if (nowNanos < endNanos) {
      Request request = lane.draws().next(Long.MAX_VALUE);
      Call call = lane.newCall(request, this, nowNanos);
      lane.recorder().sending(call);
      lane.submit(call);
    }
  }

  @Override
  public void answered(Call call, long epoch) {
    lane.recorder().answered(call, epoch);
    callAgain();
  }

  @Override
  public void failed(Call call) {
    lane.recorder().failed(call);
    callAgain();
  }
}
