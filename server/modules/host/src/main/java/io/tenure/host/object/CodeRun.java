package io.tenure.host.object;

import io.tenure.flow.NodeBudget;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnTask;
import java.util.function.Supplier;

/**
 * One run of an object's code for the first of its calls. Only {@link #run} may be off the loop.
 * One that has finished is used for its runner's next run.
 */
final class CodeRun extends TurnTask {
  Request request;
  Turn turn;
  long scheduledNanos;

  /** Whether it began with plain fields that an earlier turn may have filled. */
  boolean isOnUsedInstance;

  private final TurnRunner runner;
  private final NodeBudget.Claim room;
  private Supplier<Outcome> code;
  private int expectedBytes;
  private Ticket.Mode mode;

  CodeRun(TurnRunner runner) {
    this.runner = runner;
    this.room = runner.tenancy.shared.buffers().node().new Claim();
  }

  void begin(
      Request request,
      Turn turn,
      Supplier<Outcome> code,
      boolean isOnUsedInstance,
      Ticket.Mode mode,
      long nowNanos) {
    this.request = request;
    this.turn = turn;
    this.code = request.trace() == null ? code : request.trace().aroundTurn(code);
    this.isOnUsedInstance = isOnUsedInstance;
    this.mode = mode;
    this.scheduledNanos = nowNanos;
    this.expectedBytes = runner.tenancy.shared.outputSizes().expectedBytes(request);
  }

  /** Lets go of all that the run has read and written, and of its classes. */
  void clear() {
    request = null;
    turn = null;
    code = null;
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
        || (!request.isReadOnly() && tenancy.isPaced(expectedBytes))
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
    room.empty();
    runner.finished(this, outcome, ranNanos, nowNanos);
  }

  @Override
  public void abandoned() {
    room.release();
    runner.abandoned();
  }
}
