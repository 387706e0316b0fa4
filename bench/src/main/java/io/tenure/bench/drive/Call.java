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
}
