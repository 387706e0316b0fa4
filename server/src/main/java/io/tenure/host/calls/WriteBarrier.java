package io.tenure.host.calls;

import io.tenure.host.Request;
import io.tenure.host.object.Activation;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.wire.UnfinishedTurn;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an object's state as it is while an alarm, a hook or a message is half done.
 *
 * <p>Such a turn is tried until it takes effect, and a call that it has made cannot be undone. If
 * the state changed between two attempts, the second could pass other arguments, and no answer to
 * it would be both true and of use. So the turn saves a {@linkplain UnfinishedTurns row} before it
 * calls. Whoever then wants to write has that turn run first, and is refused if it still cannot
 * finish. Reads go on.
 *
 * <p>How long that lasts depends on the {@link Setback}. Once a writer has been let through, a call
 * with other arguments fails with {@code key_reused}.
 */
public final class WriteBarrier {
  private static final Logger log = LoggerFactory.getLogger(WriteBarrier.class);

  public static final Outcome REFUSAL =
      new Outcome.Unavailable(
          "the object takes no writes until an alarm, a hook or a message has finished its calls",
          /* hasCalledOut= */ false);

  /** After an attempt has failed, writers are refused for so long before one causes another. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** For a known obstacle. It is limited, because only a write may be able to remove that. */
  private static final Duration OBSTACLE_PATIENCE = Duration.ofSeconds(30);

  /** It is longer than an alarm's longest backoff, so that no retry finds fresh patience. */
  private static final Duration OBSTACLE_PERIOD = Duration.ofMinutes(15);

  /** It is limited, because a callee that is always too slow looks like one that is down. */
  private static final Duration SILENCE_PATIENCE = Duration.ofMinutes(10);

  private static final Duration SILENCE_PERIOD = Duration.ofHours(1);

  /** Why an attempt did not take effect. */
  enum Setback {
    /** No call has changed anything, so the next attempt may pass what it likes. */
    HARMLESS,
    /** A call got no answer. Writers are refused until it has one, or for minutes. */
    UNANSWERED,
    /**
     * A callee failed or had no room, the outbox was full, or the turn was short of time. Writers
     * are refused for seconds.
     */
    OBSTACLE,
    /** The turn's own code failed. The first writer has it run once more, and then goes ahead. */
    OWN_FAILURE
  }

  /** What is to become of a turn that may write. */
  public sealed interface Verdict {
    record Run() implements Verdict {}

    record Refuse() implements Verdict {}

    /** The row is of no more use, and has to be removed first. */
    record RemoveRow() implements Verdict {}

    record RunFirst(Request unfinished) implements Verdict {}
  }

  private final Activation activation;
  private final Patience withObstacles = new Patience(OBSTACLE_PATIENCE, OBSTACLE_PERIOD);
  private final Patience withSilence = new Patience(SILENCE_PATIENCE, SILENCE_PERIOD);

  /** The attempt that a writer has caused, until it runs the object's code or is turned away. */
  private Request resumed;

  private long refusesUntilNanos;
  private String loggedKey = "";

  public WriteBarrier(Activation activation) {
    this.activation = activation;
    this.refusesUntilNanos = activation.tenancy.nanoTime();
  }

  /** Whether a new one would do as well, if there is no row. */
  public boolean isSpent() {
    long nowNanos = activation.tenancy.nanoTime();
    return withObstacles.isWhole(nowNanos) && withSilence.isWhole(nowNanos);
  }

  /**
   * Returns null if no turn is unfinished.
   *
   * @throws TurnState.NotLoaded if the row has to be fetched first
   */
  public Verdict verdictOn(Request writer, TurnState state) {
    UnfinishedTurn row = UnfinishedTurns.read(state);
    if (row == null) {
      resumed = null;
      return null;
    } else if (writer.equals(resumed) || UnfinishedTurns.isAttemptAt(row, writer)) {
      writer.unfinished = row;
      return new Verdict.Run();
    } else if (activation.tenancy.nanoTime() - refusesUntilNanos < 0) {
      logRefusal(row);
      return new Verdict.Refuse();
    }
    // If the last such attempt found no code to run, the work is done or has been called off.
    resumed =
        resumed != null
            ? null
            : UnfinishedTurns.attemptAt(
                row,
                activation,
                state,
                (_, _, reply) -> resumed = reply.getEpoch() == 0 ? null : resumed);
    if (resumed == null) {
      return new Verdict.RemoveRow();
    }
    resumed.unfinished = row;
    return new Verdict.RunFirst(resumed);
  }

  /** Writes the row for a turn that is about to call, unless it is stored already. */
  public void beforeCall(Request request, TurnState state) {
    UnfinishedTurn row = UnfinishedTurns.of(request);
    if (!row.equals(request.unfinished)) {
      request.unfinished = row;
      UnfinishedTurns.write(state, row);
    }
  }

  /** Adds to the commit of an attempt whose turn has a row. */
  public void afterAttempt(Request request, Outcome outcome, TurnState saved) {
    boolean isWriterWaiting = request.equals(resumed);
    long nowNanos = activation.tenancy.nanoTime();
    UnfinishedTurn row = request.unfinished;
    resumed = null;
    refusesUntilNanos = nowNanos;
    // The failure of a message or a call is recorded, and no further attempt runs as it is.
    if (outcome instanceof Outcome.Returned
        || (row.hasCall() && !(outcome instanceof Outcome.Unavailable))) {
      UnfinishedTurns.remove(saved);
      withObstacles.turnFinished(row.getCallKey());
      withSilence.turnFinished(row.getCallKey());
      return;
    }
    Setback setback = setbackOf(request, outcome);
    if (setback == Setback.OBSTACLE && row.getObstacleMillis() == 0) {
      row = row.toBuilder().setObstacleMillis(wallMillis()).build();
    }
    if (hasPatienceWith(row, setback)) {
      refusesUntilNanos = nowNanos + PAUSE_NANOS;
    } else if (setback == Setback.HARMLESS || isWriterWaiting) {
      UnfinishedTurns.remove(saved);
      return;
    }
    if (!row.equals(request.unfinished)) {
      UnfinishedTurns.write(saved, row);
    }
  }

  private static Setback setbackOf(Request request, Outcome outcome) {
    if (request.waitingTurn != null) {
      return request.waitingTurn.setbackOf(outcome);
    }
    // It has not got as far as its calls, so it knows nothing of what the earlier attempts did.
    return outcome instanceof Outcome.Unavailable ? Setback.OBSTACLE : Setback.OWN_FAILURE;
  }

  private boolean hasPatienceWith(UnfinishedTurn row, Setback setback) {
    long nowNanos = activation.tenancy.nanoTime();
    return switch (setback) {
      case UNANSWERED -> withSilence.isLeftFor(row.getCallKey(), nowNanos);
      // An object that is written rarely has a new activation, and so new patience, for each write.
      case OBSTACLE ->
          wallMillis() - row.getObstacleMillis() < OBSTACLE_PATIENCE.toMillis()
              && withObstacles.isLeftFor(row.getCallKey(), nowNanos);
      case HARMLESS, OWN_FAILURE -> false;
    };
  }

  private long wallMillis() {
    return activation.tenancy.shared.context().loop().wallMillis();
  }

  private void logRefusal(UnfinishedTurn row) {
    if (!loggedKey.equals(row.getCallKey())) {
      loggedKey = row.getCallKey();
      log.warn(
          "{} refuses writes until an alarm, a hook or a message has finished its calls",
          activation.object.replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
