package io.tenure.host.object;

import io.tenure.host.reply.Replies;
import io.tenure.wire.Status;
import java.util.List;

/** Answers the calls of one object that are past their deadline, without running them. */
final class Expiry {

  private final TurnRunner runner;
  private final Activation activation;
  private final Tenancy tenancy;
  private final CallQueue waiting;
  private final LiveObject live;

  Expiry(TurnRunner runner) {
    this.runner = runner.pin();
    this.activation = runner.activation;
    this.tenancy = runner.tenancy;
    this.waiting = runner.waiting;
    this.live = runner.live;
  }

  /** Returns whether there were any. */
  boolean dropExpired() {
    long nowNanos = tenancy.nanoTime();
    if (live != null && live.keys.hasEarlierHomes() && waiting.hasSeveral()) {
      waiting.stream()
          .filter(it -> live.keys.isStuckAtEarlierHome(it, tenancy.shard(), nowNanos))
          .forEach(it -> it.giveUp(Replies.expired()));
    }
    if (runner.isContended()) {
      runner.woundWait().giveUpHopelessCalls(nowNanos);
    }
    List<Request> dropped = waiting.takeExpired(runner.isBusy() ? waiting.first() : null, nowNanos);
    for (Request request : dropped) {
      if (!request.isExpired(nowNanos)) {
        request.reply(Status.NOT_HERE);
      } else if (request.refusal() != null) {
        request.reply(request.refusal());
      } else if (waiting.pressure() > 0) {
        activation.shed(request);
      } else {
        request.reply(
            activation.isLocked()
                ? Replies.contended(Status.EXPIRED, activation.object)
                : Replies.expired());
      }
    }
    return !dropped.isEmpty();
  }
}
