package io.tenure.bench.drive;

import java.util.function.LongConsumer;

/**
 * Finds out when a fault from outside has really struck. From when it is due, one write after
 * another goes to the victims' objects, until one goes unanswered. The fault counts from when the
 * last good one was sent, which is never later than it came.
 */
final class Onset implements Runnable, Call.Owner {
  // More objects than this do not leave their owner by chance: the fault came early.
  private static final int MOST_MOVED = 5;
  private static final long PAUSE_NANOS = 20_000_000;

  private final Lane lane;
  private final Outage outage;
  private final long endNanos;
  private final LongConsumer onFound;
  private long lastGoodNanos;
  private int object;
  private int moved;
  private boolean found;

  Onset(Lane lane, Outage outage, long dueNanos, long endNanos, LongConsumer onFound) {
    this.lane = lane;
    this.outage = outage;
    this.lastGoodNanos = dueNanos;
    this.endNanos = endNanos;
    this.onFound = onFound;
  }

  @Override
  public void run() {
    long nowNanos = lane.nowNanos();
    while (outage.watches(object) && !outage.isDown(object, nowNanos)) {
      object++;
    }
    if (!outage.watches(object) || moved > MOST_MOVED) {
      find();
    } else if (nowNanos < endNanos && !found) {
      Call call = Probes.write(lane, object, this);
      lane.runAt(nowNanos + Outage.PROMPT_NANOS, () -> findUnlessDone(call));
    }
  }

  private void findUnlessDone(Call call) {
    if (!call.done) {
      find();
    }
  }

  private void find() {
    if (!found) {
      found = true;
      onFound.accept(lastGoodNanos);
    }
  }

  @Override
  public void answered(Call call, long epoch) {
    if (outage.isStillServedByVictim(call, lane.nowNanos())) {
      lastGoodNanos = call.dueNanos;
      moved = 0;
    } else {
      moved++;
    }
    lane.runAt(lane.nowNanos() + PAUSE_NANOS, this);
  }

  @Override
  public void failed(Call call) {
    find();
  }
}
