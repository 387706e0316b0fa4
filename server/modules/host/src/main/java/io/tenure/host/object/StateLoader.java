package io.tenure.host.object;

import io.tenure.flow.Limiter;
import io.tenure.flow.NodeBudget;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.wire.Load;

/** Fetches the state that a run has lacked, and gives up state for which there is no room. */
final class StateLoader {

  private final TurnRunner runner;
  private final Activation activation;
  private final Tenancy tenancy;
  private final CallQueue waiting;
  private final LiveObject live;

  StateLoader(TurnRunner runner) {
    this.runner = runner.pin();
    this.activation = runner.activation;
    this.tenancy = runner.tenancy;
    this.waiting = runner.waiting;
    this.live = runner.live;
  }

  /**
   * An object with waiting calls is never evicted, and any number of them may wait for room. A call
   * that has begun relies on the state that is there.
   */
  void dropStateIfRoomIsScarce(int expectedBytes) {
    if (expectedBytes > NodeBudget.UNCOUNTED_BYTES
        && live.bytes() > NodeBudget.UNCOUNTED_BYTES
        && tenancy.shared.buffers().node().isHalfFullWith(expectedBytes)
        && runner.misses == 0
        && runner.savedState == null
        && !runner.isInMidTurn()
        && !activation.isLocked()) {
      live.emptyCache(tenancy.lastAppliedBatch());
    }
  }

  void load(Turn turn) {
    runner.phase = TurnRunner.Phase.WORKING;
    if (runner.misses++ == 0) {
      runner.firstLoadNanos = tenancy.nanoTime();
    }
    Load missing = live.withinSaved(turn.missing(), tenancy.lastAppliedBatch());
    int mostBytes =
        live.bytes() < Limiter.SMALL_BYTES / 2 ? Limiter.SMALL_BYTES : missing.getMostBytes();
    tenancy.loads.ask(
        activation.object,
        missing.toBuilder().setMostBytes(mostBytes).build(),
        () -> !activation.isClosed(),
        page -> {
          live.loaded(page);
          runner.resume();
        },
        () -> {
          activation.refuseWaiting(Replies.NO_MEMORY);
          live.emptyCache(tenancy.lastAppliedBatch());
          runner.resume();
        });
  }

  /** For what the host itself has to read before the code runs. */
  void loadToPrepare(Turn turn) {
    runner.phase = TurnRunner.Phase.WORKING;
    if (!new MessageRows(activation, live, runner::resume).startLoading(waiting)) {
      load(turn);
    }
  }
}
