package io.tenure.store.shard.leading;

import io.tenure.loop.Beat;
import io.tenure.loop.CommitCadence;
import io.tenure.loop.EndOfPass;
import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a shard's next log entry is proposed. The leader sees all of the shard's load, so it
 * also names the beat for its hosts, and tells them with each result.
 *
 * <p>Where the replicas are near each other, no timer runs: an entry waits only while many earlier
 * ones are on their way, and so gathers whatever comes meanwhile. Over a distance that would make
 * entries bunch, and a write wait a round trip. There hosts keep a beat, and an entry waits briefly
 * for the batches that belong to the same one. Only speed depends on this, never safety.
 */
final class EntryPace {
  /** Fewer gain nothing. The limit keeps a brief stall from filling the log with tiny entries. */
  public static final int MOST_ON_THEIR_WAY = 16;

  /** Entries that take this long have stalled or been dropped, and hold back no others. */
  static final long OVERDUE_NANOS = Duration.ofMillis(25).toNanos();

  private final Loop loop;
  private final LongSupplier stragglersNanos;
  private final Runnable propose;
  private final CommitCadence cadence;
  private final EndOfPass looking;
  private boolean isWanted;
  private long wantedSinceNanos;
  private long proposedNanos;
  private int onTheirWay;
  private boolean isTimerSet;
  private long timerNanos;

  /**
   * @param stragglersNanos how long after the first batch of a beat the missing ones may still come
   * @param propose must call {@link #proposed}
   */
  EntryPace(Loop loop, LongSupplier stragglersNanos, Runnable propose) {
    this.loop = loop;
    this.stragglersNanos = stragglersNanos;
    this.propose = propose;
    this.cadence = new CommitCadence(loop.nanoTime());
    this.looking = new EndOfPass(loop, this::proposeIfDue);
    this.proposedNanos = loop.nanoTime() - OVERDUE_NANOS;
  }

  Beat beat() {
    return cadence.beat(loop.cpuLoad());
  }

  /** Notes a batch. {@code senders} is how many tenancies have batches on their way. */
  void logged(int operations, int senders) {
    cadence.arrived(operations, senders, loop.passNanos());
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
    proposedNanos = nowNanos;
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
    long restedNanos = nowNanos - proposedNanos;
    if (cadence.isNear()) {
      return onTheirWay < MOST_ON_THEIR_WAY ? 0 : OVERDUE_NANOS - restedNanos;
    } else if (beat().isNone()) {
      return 0;
    }
    return Math.max(
        beat().periodNanos() / 2 - restedNanos,
        stragglersNanos.getAsLong() - (nowNanos - wantedSinceNanos));
  }
}
