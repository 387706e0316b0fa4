package io.tenure.edge.admission;

import io.tenure.edge.Client;
import io.tenure.flow.MethodBuckets;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One connection's calls to one object, which wait for admission. They proceed in the order in
 * which they came, and those that are left when the wait is over are refused together.
 */
public final class WaitingClient {
  final Client client;
  final String object;
  final int methodBucket;
  final boolean isLight;

  /** From 0 to 3: how often its connection has been refused in a row, or how old its call is. */
  final int badLuck;

  final long sinceNanos;
  private final long patienceNanos;
  final Runnable whenDone;
  final Queue<WaitingCall> calls = new ArrayDeque<>(1);

  /** The queue that it is in, or null while its calls are proceeding and once none is left. */
  AdmissionQueue queue;

  /** Its line in the queue that it was last in. */
  AdmissionQueue.Line line;

  WaitingClient(
      Client client,
      String object,
      String method,
      int badLuck,
      long sinceNanos,
      long patienceNanos,
      Runnable whenDone) {
    this.client = client;
    this.object = object;
    this.methodBucket = MethodBuckets.of(object, method);
    this.isLight = client.isLight(sinceNanos);
    this.badLuck = badLuck;
    this.sinceNanos = sinceNanos;
    this.patienceNanos = patienceNanos;
    this.whenDone = whenDone;
  }

  boolean isOverdue(long nowNanos) {
    return nowNanos - sinceNanos >= patienceNanos;
  }

  /** While this is so, the connection's later calls must join these, and not overtake them. */
  public boolean isWaiting() {
    return queue != null;
  }
}
