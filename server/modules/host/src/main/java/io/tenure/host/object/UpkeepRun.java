package io.tenure.host.object;

import io.tenure.host.turn.Turn;
import io.tenure.host.turn.Upkeep;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.TurnTask;
import io.tenure.runtime.Turns;

/**
 * One run of the {@link Upkeep} that an object's code has demanded. Its turn has none of a
 * transaction's steps, since their runs would have demanded it first.
 */
final class UpkeepRun extends TurnTask {
  private final TurnRunner runner;
  private final Tenancy tenancy;
  private final Upkeep due;
  private final Turn turn;
  private final String kind;

  UpkeepRun(TurnRunner runner, Upkeep due, Turn turn, String typeName) {
    this.runner = runner.pin();
    this.tenancy = runner.tenancy;
    this.due = due;
    this.turn = turn;
    this.kind = "the migration of a " + typeName;
  }

  @Override
  public String kind() {
    return kind;
  }

  @Override
  public Ticket.Mode mode() {
    return due.ticket().mode();
  }

  @Override
  public Ticket ticket() {
    return due.ticket();
  }

  /** A hold is no failure of the upkeep. The call's next run meets that hold itself. */
  @Override
  public Outcome run(long nowNanos) {
    if (!tenancy.mayStart(0, nowNanos)) {
      return turn.callOff();
    }
    CodeGate gate = tenancy.shared.messaging().gate;
    Outcome outcome =
        gate.run(
            CodeGate.Kind.TURN,
            runner.activation.object,
            "upkeep()",
            () -> due.run(turn, tenancy::nanoTime));
    return outcome.isAttempt() ? outcome : turn.callOff();
  }

  /** Upkeep that was cut short is demanded again by the call's next run. */
  @Override
  public void finished(Outcome outcome, long ranNanos, long nowNanos) {
    runner.cameBack(turn, nowNanos);
    if (runner.activation.isClosed()) {
      return;
    }
    runner.phase = TurnRunner.Phase.READY;
    if (outcome.equals(Turns.REFUSED)) {
      runner.upkeep = due.provedLong();
    } else if (due.failure() != null) {
      runner.upkeep = due;
    } else if (turn.missing() != null) {
      runner.loader().load(turn);
    } else if (!turn.wasCalledOff() && outcome instanceof Outcome.Returned) {
      save();
    } else if (!turn.wasCalledOff()) {
      runner.upkeep = due.failedWith(outcome, nowNanos);
    }
    runner.activation.advance();
  }

  private void save() {
    try {
      if (due.isOfSweep()) {
        turn.markAsSweep();
        new RestoreRows(turn).noteSweep(runner.live);
      }
    } catch (TurnState.NotLoaded _) {
      runner.loader().load(turn);
      return;
    }
    runner.saveAside(turn, null);
    runner.trimCache();
  }

  @Override
  public void abandoned() {
    runner.abandoned();
  }
}
