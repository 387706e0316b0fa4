package io.tenure.bench.drive;

import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Request.Target;
import java.util.concurrent.TimeUnit;

/** Writes, all at once, to a lane's share of the objects that an outage took down. */
final class Probes implements Runnable, Call.Owner {
  // The lane's other requests fall due meanwhile.
  private static final int MOST_AT_ONCE = 32;

  private final Lane lane;
  private final Outage outage;
  private final long endNanos;
  private int object;

  Probes(Lane lane, Outage outage, long endNanos) {
    this.lane = lane;
    this.outage = outage;
    this.endNanos = endNanos;
    this.object = lane.share().index();
  }

  static Call write(Lane lane, int object, Call.Owner owner) {
    int region = lane.plan().population().client(object, 1);
    Request write = new Request(0, object, Target.ACTIVE, true, region, Request.OVER_HTTP);
    Call call = lane.newCall(write, owner, lane.nowNanos());
    lane.submit(call);
    return call;
  }

  @Override
  public void run() {
    for (int sent = 0; outage.watches(object); object += lane.share().count()) {
      if (sent == MOST_AT_ONCE) {
        lane.loop().schedule(this, 1, TimeUnit.NANOSECONDS);
        return;
      }
      sent += probe(object) ? 1 : 0;
    }
  }

  private boolean probe(int candidate) {
    boolean down = outage.isDown(candidate, lane.nowNanos());
    if (down) {
      write(lane, candidate, this);
    }
    return down;
  }

  @Override
  public void answered(Call call, long epoch) {
    lane.recorder().noteRecovery(call);
    // A cut may reach a region's machines one after another.
    long againNanos = lane.nowNanos() + Outage.PROMPT_NANOS;
    if (outage.isDown(call.request.object(), againNanos) && againNanos < endNanos) {
      lane.runAt(againNanos, () -> probe(call.request.object()));
    }
  }

  @Override
  public void failed(Call call) {
    if (outage.settle(call, lane.nowNanos())) {
      lane.recorder().aftermath(outage).neverRecovered();
    }
  }
}
