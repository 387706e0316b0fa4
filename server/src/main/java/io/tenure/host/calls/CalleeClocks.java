package io.tenure.host.calls;

import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.TurnClock;
import io.tenure.runtime.outgoing.TurnClock.Stretch;
import io.tenure.wire.Call;
import io.tenure.wire.CallProgress;
import io.tenure.wire.ClockReadings;
import io.tenure.wire.Hashes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a root remembers of its callees' readings of the clock.
 *
 * <p>An independent call that passes on a reading is a repeat only if the next attempt reads the
 * same. A callee remembers nothing of an attempt, so its readings travel in the transaction's
 * progress. The root keeps them before each independent call, and begins its next attempt with
 * them.
 */
public final class CalleeClocks {
  /** Every call carries the progress. This is room for about 100,000 different readings. */
  private static final int MOST_BYTES = 1 << 20;

  private final Map<Long, ClockReadings> kept = new LinkedHashMap<>(0);

  /** The journal with which the turn for this call begins. */
  public static CallJournal journalFor(Call call) {
    CallProgress progress = call.getOrigin().getTransaction().getProgress();
    return new CallJournal(
        Readings.decode(
            progress.getClockReadingsOrDefault(turnOf(call), ClockReadings.getDefaultInstance())));
  }

  /** Adds the readings of the turn for this call. */
  static void report(Call call, CallJournal journal, CallProgress.Builder progress) {
    ClockReadings readings = Readings.encode(journal.clockReadings());
    if (readings.getNanosCount() > 0
        && call.getOrigin().getTransaction().hasCalleeKeys()
        && progress.build().getSerializedSize() < MOST_BYTES) {
      progress.putClockReadings(turnOf(call), readings);
    }
  }

  private static long turnOf(Call call) {
    return Hashes.of(call.getOrigin().getTransaction().getCalleeKeys().getKey());
  }

  Map<Long, ClockReadings> kept() {
    return kept;
  }

  void replaceWith(Map<Long, ClockReadings> readings) {
    kept.clear();
    kept.putAll(readings);
  }

  /**
   * Returns false if a turn has read other values than those that are kept for it, as when its call
   * was sent twice. The transaction must then start afresh.
   */
  boolean keep(Map<Long, ClockReadings> reported) {
    for (var turn : reported.entrySet()) {
      List<Stretch> earlier =
          Readings.decode(kept.getOrDefault(turn.getKey(), ClockReadings.getDefaultInstance()));
      List<Stretch> latest = Readings.decode(turn.getValue());
      if (TurnClock.startsWith(latest, earlier)) {
        kept.put(turn.getKey(), turn.getValue());
      } else if (!TurnClock.startsWith(earlier, latest)) {
        return false;
      }
    }
    return true;
  }
}
