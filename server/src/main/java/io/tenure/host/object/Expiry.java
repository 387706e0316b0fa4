package io.tenure.host.object;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.flow.Limiter;
import io.tenure.flow.NodeBudget;
import io.tenure.host.calls.CallingTurn;
import io.tenure.host.calls.TransactionRows;
import io.tenure.host.commit.OutputGate;
import io.tenure.host.idempotency.CallRecords;
import io.tenure.host.lease.TurnDelays;
import io.tenure.host.reply.Replies;
import io.tenure.host.rooms.EventRateLimiter;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.state.IntrusiveList;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.StagedWrites;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.Upkeep;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Forecast;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Turns;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.RandomIds;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.ListedStep;
import io.tenure.wire.Load;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.Status;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Answers the calls of one object that are past their deadline, without running them. */
final class Expiry {

  private final TurnRunner runner;
  private final Activation activation;
  private final Tenancy tenancy;
  private final CallQueue waiting;
  private final LiveObject live;

  Expiry(TurnRunner runner) {
    this.runner = runner;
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
