package io.tenure.bench.drive;

import io.tenure.bench.workload.Incident;
import io.tenure.bench.workload.Workload;

/** What the clients do about an outage: probe its objects, leave its edges, and come back. */
record Response(Lanes lanes, Workload workload, Outage outage, long startNanos) {
  void schedule() {
    Incident incident = outage.incident();
    long dueNanos = startNanos + incident.at().toNanos();
    outage.isDueAt(dueNanos);
    if (incident.outside() && !outage.isSeenFromInside()) {
      lanes.tell(lane -> watchFrom(lane, dueNanos));
    } else {
      begin(dueNanos);
    }
    incident.until().ifPresent(until -> returnAt(startNanos + until.toNanos()));
  }

  private void watchFrom(Lane lane, long dueNanos) {
    if (lane.share().index() == 0) {
      Onset onset =
          new Onset(
              lane,
              outage,
              dueNanos,
              endNanos(),
              onsetNanos -> {
                lane.recorder().aftermath(outage).delay().record(onsetNanos - dueNanos);
                begin(onsetNanos);
              });
      lane.runAt(dueNanos, onset);
    }
  }

  private void begin(long onsetNanos) {
    outage.beginsAt(onsetNanos);
    long noticeNanos = onsetNanos + workload.fault().notice().toNanos();
    lanes.tell(
        lane -> {
          lane.runAt(onsetNanos + Outage.GRACE.toNanos(), new Probes(lane, outage, endNanos()));
          lane.runAt(noticeNanos, () -> lane.leaveEdgesOf(outage));
        });
  }

  private void returnAt(long nanos) {
    lanes.tell(lane -> lane.runAt(nanos, () -> lane.returnToEdgesOf(outage)));
  }

  private long endNanos() {
    return startNanos + workload.times().total().toNanos();
  }
}
