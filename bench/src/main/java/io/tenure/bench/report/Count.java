package io.tenure.bench.report;

/** What is counted while a run is being measured. */
public enum Count {
  /** Requests that were due. */
  REQUESTS("requests"),
  WRITES("writes"),
  OVER_SOCKETS("overSockets"),
  REMOTE("remote"),
  FAILED("failed"),
  RETRIES("retries"),
  /** Requests, whenever they were due, that were answered rightly within the measured time. */
  ANSWERED_IN_TIME("answeredInTime"),
  /** Requests that found every HTTP connection busy, with no more allowed. */
  QUEUED("queuedForConnection"),
  /** Requests that were due before their generator had begun. They count nowhere else. */
  UNSENT("unsent"),
  /** Waits shorter than their floor, which suggests that the round trips were given wrongly. */
  BELOW_FLOOR("belowFloor"),
  /** Active objects that answered from a new epoch: released in between, or failed over. */
  EPOCH_CHANGES("epochChanges"),
  /** Dormant objects that answered from their old epoch, and so were not cold. */
  NOT_DORMANT("notDormant"),
  SOCKETS("sockets"),
  SOCKETS_LOST("socketsLost"),
  /** Sockets of a crowd that were greeted, and those that left before they were. */
  CROWD_JOINS("crowdJoins"),
  CROWD_UNGREETED("crowdUngreeted");

  final String key;

  Count(String key) {
    this.key = key;
  }
}
