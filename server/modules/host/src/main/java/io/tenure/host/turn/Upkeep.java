package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import io.tenure.host.reply.Replies;
import io.tenure.runtime.HostFault;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Work that an object's code has demanded before it can go on, such as the migration of its
 * database. It has a turn and a commit of its own, so it stays done whatever becomes of the call,
 * even if that only reads. Afterwards the call runs again.
 *
 * <p>If the work fails, the code's next demand throws that failure, and so the call fails in the
 * ordinary way. The calls that wait behind it get the same, without another attempt.
 */
public final class Upkeep {
  private static final long LEAST_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final Outcome DONE = new Outcome.Returned(ByteString.EMPTY);

  private final Consumer<TurnState> work;
  private Ticket.Mode mode = Ticket.Mode.UPKEEP;
  private boolean isOfSweep;
  private RuntimeException failure;
  private long sinceNanos;
  private long pauseEndNanos;

  Upkeep(Consumer<TurnState> work) {
    this.work = work;
  }

  /** The same work, for which a brief try was not enough. */
  public Upkeep provedLong() {
    var again = new Upkeep(work);
    again.mode = Ticket.Mode.LONG_UPKEEP;
    again.isOfSweep = isOfSweep;
    return again;
  }

  /** It only erases deleted data, as the turn that has demanded it does. */
  public void markAsOfSweep() {
    isOfSweep = true;
  }

  public boolean isOfSweep() {
    return isOfSweep;
  }

  public Ticket ticket() {
    return Ticket.PLAIN.as(mode);
  }

  /** For the turn's thread. */
  public Outcome run(Turn turn, LongSupplier nanoTime) {
    sinceNanos = nanoTime.getAsLong();
    try {
      work.accept(turn);
    } catch (TurnState.NotLoaded _) {
      // The turn says what it lacks.
    } catch (Violation | HostFault e) {
      fail(e, nanoTime.getAsLong());
    }
    return DONE;
  }

  /** For a run that was stopped, or that met a bug. */
  public Upkeep failedWith(Outcome outcome, long nowNanos) {
    fail(Violation.jarMismatch(Replies.of(outcome).getValue().toStringUtf8(), null), nowNanos);
    return this;
  }

  private void fail(RuntimeException why, long nowNanos) {
    failure = why;
    pauseEndNanos = nowNanos + Math.max(LEAST_PAUSE_NANOS, nowNanos - sinceNanos);
  }

  /** Null unless it has failed. */
  public RuntimeException failure() {
    return failure;
  }

  public boolean mayBeTriedAgain(long nowNanos) {
    return failure != null && nowNanos - pauseEndNanos >= 0;
  }
}
