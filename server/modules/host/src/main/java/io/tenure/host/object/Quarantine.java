package io.tenure.host.object;

import io.tenure.runtime.Outcome;
import io.tenure.wire.Strikes;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether an object has harmed its hosts so often that its code may not run. The strikes are kept
 * in its lease, so the next host knows them too. Only a turn that was seen to do harm earns one: a
 * host that dies or is cut off says nothing about its objects.
 *
 * <p>A term is over once the shard's key clock says so, or once this host has counted all of it.
 * The first goes with the object, and the second cannot be held up by a wrong wall clock.
 *
 * @param knownSinceNanos when this host learnt of the last strike
 */
public record Quarantine(Strikes strikes, long knownSinceNanos) {
  public static final Outcome UNSTOPPABLE =
      new Outcome.Harmed("its code would not stop", /* stillRuns= */ true);

  public static final Quarantine NONE = new Quarantine(Strikes.getDefaultInstance(), 0);

  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  private static final int STRIKES_FOR_A_TERM = 3;
  private static final long FIRST_TERM_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final int MOST_DOUBLINGS = 6;
  private static final long FORGIVEN_AFTER_MILLIS = Duration.ofMinutes(5).toMillis();

  static Quarantine of(Strikes strikes, long nowNanos) {
    return strikes.getCount() == 0 ? NONE : new Quarantine(strikes, nowNanos);
  }

  /** What every call gets instead of running, if the term is not over. */
  public Optional<Outcome> refusal(long keyClockMillis, long nowNanos) {
    long leftMillis =
        strikes.getTermMillis() == 0
            ? 0
            : strikes.getTermMillis() - millisSinceStrike(keyClockMillis, nowNanos);
    return leftMillis <= 0
        ? Optional.empty()
        : Optional.of(
            new Outcome.Failed(
                "the object is quarantined for up to %d s more, because %s"
                    .formatted(Math.ceilDiv(leftMillis, 1000), strikes.getReason())));
  }

  public Quarantine after(Outcome.Harmed harm, long keyClockMillis, long nowNanos) {
    long freeMillis = millisSinceStrike(keyClockMillis, nowNanos) - strikes.getTermMillis();
    int before = freeMillis > FORGIVEN_AFTER_MILLIS ? 0 : strikes.getCount();
    int count = Math.max(before + 1, harm.stillRuns() ? STRIKES_FOR_A_TERM : 1);
    int doublings = Math.min(count - STRIKES_FOR_A_TERM, MOST_DOUBLINGS);
    return new Quarantine(
        Strikes.newBuilder()
            .setCount(count)
            .setLastMillis(keyClockMillis)
            .setTermMillis(doublings < 0 ? 0 : FIRST_TERM_MILLIS << doublings)
            .setReason(harm.detail())
            .build(),
        nowNanos);
  }

  /** Tells the operator, if the last strike began a term. */
  public void logTermOf(String object) {
    if (strikes.getTermMillis() > 0) {
      // A client chose the name, so it must not be able to start a line of the log.
      LOG.warn(
          "{} is quarantined for {} s, because {}",
          object.replaceAll("\\p{Cntrl}", "?"),
          strikes.getTermMillis() / 1000,
          strikes.getReason());
    }
  }

  private long millisSinceStrike(long keyClockMillis, long nowNanos) {
    return Math.max(
        keyClockMillis - strikes.getLastMillis(),
        Duration.ofNanos(nowNanos - knownSinceNanos).toMillis());
  }
}
