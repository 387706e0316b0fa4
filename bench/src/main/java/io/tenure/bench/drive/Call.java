package io.tenure.bench.drive;

import io.tenure.bench.check.Ledger;
import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Type;

/** A request on its way, through all its attempts. */
final class Call {
  /** Hears exactly one outcome of each of its calls. */
  interface Owner {
    void answered(Call call, long epoch);

    void failed(Call call);
  }

  /** What a call is waiting for. */
  enum Stage {
    QUEUED("waiting for a free connection"),
    CONNECTING("waiting for its connection to open"),
    SENT("sent and unanswered"),
    PAUSED("between two attempts");

    final String words;

    Stage(String words) {
      this.words = words;
    }
  }

  final Request request;
  final Ledger ledger;
  final Owner owner;
  final long dueNanos;
  final long deadlineNanos;

  Type type;
  int knownSeq;
  int ordinal;
  long keyHigh;
  long keyLow;

  /** The round trip from the site of its first attempt to that site's region. */
  int siteMillis;

  Stage stage = Stage.CONNECTING;

  /** The refusal or loss that ended its latest attempt, or null. */
  String setback;

  /** Its time in the queue for a connection, without a stay that has not ended. */
  long queuedNanos;

  private long queuedAtNanos;

  int attempts;
  boolean done;
  int seq;

  /** The owner that an answer over HTTP named. */
  String answeredBy = "";

  /** The HTTP connection that is waiting for this call's answer, if any. */
  Link connection;

  Call(Request request, Ledger ledger, Owner owner, long dueNanos, long timeoutNanos) {
    this.request = request;
    this.ledger = ledger;
    this.owner = owner;
    this.dueNanos = dueNanos;
    this.deadlineNanos = dueNanos + timeoutNanos;
  }

  void enterQueue(long nowNanos) {
    stage = Stage.QUEUED;
    queuedAtNanos = nowNanos;
  }

  void leaveQueue(long nowNanos) {
    queuedNanos += nowNanos - queuedAtNanos;
  }
}
