package io.tenure.store.shard.leading;

import io.tenure.loop.Beat;
import io.tenure.loop.CommitCadence;
import io.tenure.loop.EndOfPass;
import io.tenure.loop.Loop;
import java.time.Duration;

/**
 * Decides when a shard's next log entry is proposed. The leader sees all of the shard's load, so it
 * also names the beat for its hosts, and tells them with each result.
 *
 * <p>Where the replicas are near each other, no timer runs: an entry waits only while many earlier
 * ones are on their way, and so gathers whatever comes meanwhile. Over a distance that would make
 * entries bunch, and a write wait a round trip. There hosts keep a beat, and that is a write's one
 * wait for company: an entry leaves the moment that it has the batches which are {@linkplain
 * DueBatches due} on its beat. Only speed depends on this, never safety. See
 * journal/one-wait-in-a-commit.md.
 */
final class EntryPace {
  /** Fewer gain nothing. The limit keeps a brief stall from filling the log with tiny entries. */
  public static final int MOST_ON_THEIR_WAY = 16;

  /** Entries that take this long have stalled or been dropped, and hold back no others. */
  static final long OVERDUE_NANOS = Duration.ofMillis(25).toNanos();

  /** The batches of one beat arrive together, give or take this. */
  private static final long STRAGGLER_NANOS = 1_200_000;

  private final Loop loop;
  private final Runnable propose;
  private final CommitCadence cadence;
  private final EndOfPass looking;
  private final DueBatches due = new DueBatches();
  private boolean isWanted;

  /**
   * Whether the next entry has one of a beat's main batches. Until then it has only passengers:
   * renewals and the like, or other machines' batches while most work is this process's own. An
   * entry for those would keep the follower's disk busy when the next beat's entry needs it.
   */
  private boolean hasWork;

  private long wantedSinceNanos;
  private long proposedNanos;

  /** Each entry uses up half a beat. So there are two for a beat at most, but they may be close. */
  private long spentUntilNanos;

  private int onTheirWay;
  private boolean isTimerSet;
  private long timerNanos;

  /**
   * @param propose must call {@link #proposed}
   */
  EntryPace(Loop loop, Runnable propose) {
    this.loop = loop;
    this.propose = propose;
    this.cadence = new CommitCadence(loop.nanoTime());
    this.looking = new EndOfPass(loop, this::proposeIfDue);
    this.proposedNanos = loop.nanoTime() - OVERDUE_NANOS;
    this.spentUntilNanos = proposedNanos;
  }

  Beat beat() {
    return cadence.beat(loop.cpuLoad());
  }

  /** Notes a batch, and asks for an entry. It is local if its host is in this process. */
  void logged(long tenancy, boolean isLocal, int operations) {
    long nowNanos = loop.passNanos();
    if (operations > 0) {
      due.arrived(tenancy, isLocal, operations, nowNanos);
      if (!hasWork && (isLocal || !due.isMostWorkLocal())) {
        hasWork = true;
        wantedSinceNanos = nowNanos;
      }
    }
    cadence.arrived(operations, due.senders(), nowNanos);
    request();
  }

  /** Asks for an entry, even an empty one. */
  void request() {
    if (!isWanted) {
      isWanted = true;
      wantedSinceNanos = loop.passNanos();
    }
    looking.request();
  }

  void proposed(long nowNanos) {
    isWanted = false;
    hasWork = false;
    proposedNanos = nowNanos;
    long halfNanos = beat().periodNanos() / 2;
    // Large entries leave without asking, and must not run up a debt.
    spentUntilNanos = nowNanos + Math.clamp(spentUntilNanos - nowNanos, 0, halfNanos) + halfNanos;
    due.forgetQuietSenders(nowNanos);
    onTheirWay++;
  }

  /** An entry has been applied, and {@code later} have been proposed after it. */
  void applied(long tookNanos, int later) {
    cadence.committed(tookNanos);
    onTheirWay = later;
    if (isWanted) {
      looking.request();
    }
  }

  void leaderChanged() {
    onTheirWay = 0;
  }

  private void proposeIfDue() {
    if (!isWanted) {
      return;
    }
    long nowNanos = loop.nanoTime();
    long waitNanos = waitNanos(nowNanos);
    long dueNanos = nowNanos + waitNanos;
    if (waitNanos <= 0) {
      propose.run();
    } else if (!isTimerSet || dueNanos - timerNanos < 0) {
      isTimerSet = true;
      timerNanos = dueNanos;
      loop.after(
          waitNanos,
          () -> {
            isTimerSet &= timerNanos != dueNanos;
            looking.request();
          });
    }
  }

  private long waitNanos(long nowNanos) {
    if (cadence.isNear()) {
      return onTheirWay < MOST_ON_THEIR_WAY ? 0 : OVERDUE_NANOS - (nowNanos - proposedNanos);
    }
    Beat beat = beat();
    if (beat.isNone()) {
      return 0;
    }
    long halfNanos = beat.periodNanos() / 2;
    // Work waits for the rest of its own beat. Passengers go with the next beat's.
    long beatBegunNanos = hasWork ? wantedSinceNanos - halfNanos : wantedSinceNanos;
    long patienceNanos = hasWork ? Math.min(STRAGGLER_NANOS, halfNanos) : beat.periodNanos();
    boolean isComplete = !due.isAnyMissing(beatBegunNanos, beat, loop.cpuLoad());
    return Math.max(
        spentUntilNanos - halfNanos - nowNanos,
        isComplete ? 0 : wantedSinceNanos + patienceNanos - nowNanos);
  }
}
