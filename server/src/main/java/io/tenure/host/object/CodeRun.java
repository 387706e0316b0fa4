package io.tenure.host.object;

import io.tenure.flow.NodeBudget;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnTask;
import java.util.function.Supplier;

/**
 * One run of an object's code for the first of its calls. Only {@link #run} may be off the loop.
 */
final class CodeRun extends TurnTask {
  final Request request;
  final Turn turn;
  final long scheduledNanos;

  /** Whether it began with plain fields that an earlier turn may have filled. */
  final boolean isOnUsedInstance;

  private final TurnRunner runner;
  private final Supplier<Outcome> code;
  private final int expectedBytes;
  private final NodeBudget.Claim room;
  private final Ticket.Mode mode;

  CodeRun(
      TurnRunner runner,
      Request request,
      Turn turn,
      Supplier<Outcome> code,
      boolean isOnUsedInstance,
      Ticket.Mode mode,
      long nowNanos) {
    this.runner = runner;
    this.request = request;
    this.turn = turn;
    this.code = request.trace() == null ? code : request.trace().aroundTurn(code);
    this.isOnUsedInstance = isOnUsedInstance;
    this.mode = mode;
    this.scheduledNanos = nowNanos;
    HostContext shared = runner.tenancy.shared;
    this.expectedBytes = shared.outputSizes().expectedBytes(request);
    this.room = shared.buffers().node().new Claim();
  }

  @Override
  public String kind() {
    return request.kind();
  }

  @Override
  public Ticket.Mode mode() {
    return mode;
  }

  /** Only a turn that could also miss its deadline may be refused. */
  @Override
  public Ticket ticket() {
    boolean mayBeRefused =
        request.edge != null && !(request.work instanceof Work.Deliver) && !request.isInMidTurn();
    int habit = runner.live.habit(scheduledNanos);
    return new Ticket(habit, request.queuedNanos(), runner.waiting.size(), mayBeRefused, mode);
  }

  @Override
  public Outcome run(long nowNanos) {
    Tenancy tenancy = runner.tenancy;
    if (!tenancy.mayStart(expectedBytes, nowNanos)
        || request.isExpired(nowNanos)
        || !room.tryToRaiseTo(expectedBytes)) {
      return turn.callOff();
    }
    turn.runWithin(room);
    try {
      return request.runThrough(tenancy.shared.messaging().gate, code);
    } finally {
      turn.runWithin(null);
    }
  }

  @Override
  public void finished(Outcome outcome, long ranNanos, long nowNanos) {
    room.release();
    runner.finished(this, outcome, ranNanos, nowNanos);
  }

  @Override
  public void abandoned() {
    room.release();
    runner.abandoned();
  }
}
