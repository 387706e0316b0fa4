package io.tenure.bench.drive;

import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Request.Target;
import java.util.concurrent.TimeUnit;

/** Writes once, all at once, to a lane's share of the objects that an outage took down. */
final class Probes implements Runnable, Call.Owner {
  // The lane's other requests fall due meanwhile.
  private static final int MOST_AT_ONCE = 32;

  private final Lane lane;
  private int object;

  Probes(Lane lane) {
    this.lane = lane;
    this.object = lane.share().index();
  }

  @Override
  public void run() {
    Outage outage = lane.plan().outage();
    long nowNanos = lane.nowNanos();
    for (int sent = 0; outage.watches(object); object += lane.share().count()) {
      if (sent == MOST_AT_ONCE) {
        lane.loop().schedule(this, 1, TimeUnit.NANOSECONDS);
        return;
      }
      if (outage.isDown(object, nowNanos)) {
        int region = lane.plan().population().client(object, 1);
        Request write = new Request(0, object, Target.ACTIVE, true, region, Request.OVER_HTTP);
        lane.submit(lane.newCall(write, this, nowNanos));
        sent++;
      }
    }
  }

  @Override
  public void answered(Call call, long epoch) {
    lane.recorder().noteRecovery(call);
  }

  @Override
  public void failed(Call call) {
    if (lane.plan().outage().settle(call.request.object(), call.dueNanos)) {
      lane.recorder().tally().recovery().fail();
    }
  }
}
