package io.tenure.host.rooms;

import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A turn of the host's own that runs no code. It is tried again if the host drops it. */
final class Chore implements TurnPlan {
  static final long PAUSE_NANOS = Duration.ofMillis(250).toNanos();
  private static final String METHOD = "chore()";

  private final BooleanSupplier isWanted;
  private final Consumer<Turn> work;
  private boolean isDone;

  private Chore(BooleanSupplier isWanted, Consumer<Turn> work) {
    this.isWanted = isWanted;
    this.work = work;
  }

  /**
   * The work is repeated if it has to load something, so it must read before it changes anything.
   */
  static void run(RoomOwner activation, BooleanSupplier isWanted, Consumer<Turn> work) {
    new Chore(isWanted, work).queueAt(activation);
  }

  private void queueAt(RoomOwner activation) {
    if (!activation.isClosed() && isWanted.getAsBoolean()) {
      activation.enqueue(
          Call.newBuilder().setMethod(METHOD).setObject(activation.object()).build(),
          this,
          _ -> {
            if (!isDone) {
              activation.tenancy().context().loop().after(PAUSE_NANOS, () -> queueAt(activation));
            }
          });
    }
  }

  @Override
  public Reply.Builder prepare(Turn turn) {
    if (isWanted.getAsBoolean()) {
      work.accept(turn);
    }
    isDone = true;
    return Replies.ok();
  }
}
