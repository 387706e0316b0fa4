package io.tenure.host.object;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.host.calls.TransactionRows;
import io.tenure.host.commit.OutputGate;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.TurnState;
import io.tenure.wire.Reply;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;

/** Finishes what an object's earlier owners, or an operator's restore, have left to be done. */
final class Recovery {
  /** More would hold up the commits of the host's other objects. */
  private static final int RESTORED_PIECES_IN_FLIGHT = 4;

  private static final long RESTORE_REPORT_NANOS = 1_000_000_000;

  /** It is retryable, so that messages and verdicts wait and are not lost. */
  private static final Reply UNREADABLE_TRANSACTION =
      Replies.error(
              Status.OVERLOADED,
              "the object's stored record of a transaction is damaged, so it takes no calls")
          .build();

  private final TurnRunner runner;
  private final Activation activation;
  private final Tenancy tenancy;
  private final CallQueue waiting;
  private final LiveObject live;

  Recovery(TurnRunner runner) {
    this.runner = runner.pin();
    this.activation = runner.activation;
    this.tenancy = runner.tenancy;
    this.waiting = runner.waiting;
    this.live = runner.live;
  }

  /**
   * Finds out whether the last owner has left the object locked, or has left verdicts to be given.
   */
  void recover() {
    Turn look = live.newTurn();
    ByteString rawStreams;
    try {
      rawStreams = activation.type().hasRawSockets() ? look.get(StateKeys.RAW_STREAMS) : null;
      live.isBeingRestored = new RestoreRows(look).isDecided();
      TransactionRows.recover(activation, look);
    } catch (RestoreRows.Damaged _) {
      activation.refuseWaiting(RestoreRows.REFUSAL);
      return;
    } catch (TurnState.NotLoaded _) {
      runner.loader().load(look);
      return;
    } catch (InvalidProtocolBufferException _) {
      activation.refuseWaiting(UNREADABLE_TRANSACTION);
      return;
    }
    live.isRecovered = true;
    if (rawStreams != null) {
      activation.rawSockets().recover(rawStreams);
    }
    if (activation.isLocked()) {
      runner.woundWait().endCallsOf(activation.participant().holder());
    }
    waiting
        .takeOut(it -> it.work instanceof Work.Signalled)
        .forEach(runner.callOuts()::answerSignal);
  }

  /** The last step gives up the lease, so that no instance, cache or subscription outlives it. */
  void restoreOn() {
    Turn turn = live.newTurn();
    var rows = new RestoreRows(turn);
    try {
      rows.copyOn(activation.type(), live);
    } catch (RestoreRows.Damaged _) {
      activation.refuseWaiting(RestoreRows.REFUSAL);
      return;
    } catch (TurnState.NotLoaded _) {
      runner.loader().load(turn);
      return;
    }
    RestoreHead head = rows.head();
    runner.saveAside(turn, null);
    runner.trimCache();
    if (head.getStage() == RestoreHead.Stage.DONE) {
      tenancy.release(activation);
    } else if (head.getCopied() % RESTORED_PIECES_IN_FLIGHT == 0) {
      runner.phase = TurnRunner.Phase.WORKING;
      activation.onceDurable(
          OutputGate.Output.running(
              () -> tenancy.shared.context().loop().execute(() -> reportAndResume(head))));
    }
  }

  /** The command would take a long copy for an outage if it heard nothing of its progress. */
  private void reportAndResume(RestoreHead durable) {
    long askedBeforeNanos = tenancy.nanoTime() - RESTORE_REPORT_NANOS;
    waiting
        .takeOut(
            it ->
                it.work instanceof Work.Restore
                    && it.call.getArguments().isEmpty()
                    && it.queuedNanos() - askedBeforeNanos < 0)
        .forEach(it -> it.reply(RestoreRows.reportOf(durable, tenancy)));
    runner.resume();
  }
}
