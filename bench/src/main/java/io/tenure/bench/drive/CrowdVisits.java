package io.tenure.bench.drive;

import io.tenure.bench.report.Count;
import io.tenure.bench.workload.Traffic;

/**
 * A lane's share of the sockets that join a room during the run, and leave it again. While one is
 * there, its events are checked and timed like those of any member.
 */
record CrowdVisits(Lane lane, long startNanos) {
  void schedule() {
    int crowds = traffic().crowdsWithin(lane.plan().workload().times().total());
    for (int crowd = 0; crowd < crowds; crowd++) {
      int number = crowd;
      lane.runAt(startNanos + traffic().arrivalNanos(crowd), () -> arrive(number));
    }
  }

  private void arrive(int crowd) {
    Traffic.Crowds crowds = traffic().crowds();
    for (int member = 0; member < crowds.sockets(); member++) {
      if (lane.share().has(member)) {
        Socket socket = new Socket(lane, lane.plan().seating().inCrowd(crowd, member));
        lane.runWithin(crowds.ramp(), () -> visit(socket));
      }
    }
  }

  private void visit(Socket socket) {
    long joinNanos = lane.nowNanos();
    socket.join(() -> lane.recorder().count(Count.CROWD_JOINS, joinNanos));
    lane.runAt(
        joinNanos + traffic().crowds().stay().toNanos(),
        () -> {
          if (!socket.leave()) {
            lane.recorder().count(Count.CROWD_UNGREETED, joinNanos);
          }
        });
  }

  private Traffic traffic() {
    return lane.plan().workload().traffic();
  }
}
