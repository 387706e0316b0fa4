package io.tenure.edge.admission;

import io.tenure.edge.Client;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One connection's calls to one object, which wait for admission. They proceed in the order in
 * which they came, and those that are left when the wait is over are refused together.
 */
public final class WaitingClient {
  /** Who gets a place that has become free, in order of precedence. */
  enum Rank {
    /** The object has no known owner, so these calls may be what brings it back. */
    RECOVERY,
    LIGHT,
    HEAVY
  }

  final Client client;
  final String object;
  final Rank rank;
  final long sinceNanos;
  final Runnable whenDone;
  final Queue<WaitingCall> calls = new ArrayDeque<>(1);

  /** The queue that it is in, or null while its calls are proceeding and once none is left. */
  AdmissionQueue queue;

  WaitingClient(Client client, String object, Rank rank, long sinceNanos, Runnable whenDone) {
    this.client = client;
    this.object = object;
    this.rank = rank;
    this.sinceNanos = sinceNanos;
    this.whenDone = whenDone;
  }

  /** While this is so, the connection's later calls must join these, and not overtake them. */
  public boolean isWaiting() {
    return queue != null;
  }
}
