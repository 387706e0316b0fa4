package io.tenure.host.calls.legacy;

import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.TurnClock.Stretch;
import io.tenure.wire.ClockReadings;
import io.tenure.wire.Hashes;
import io.tenure.wire.Transaction;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The readings of the clock that 02eea3b8 saved before an independent call. Each turn of the
 * transaction has its own: a callee's are under the hash of its key, and the root's under zero.
 */
public final class SavedReadings {
  private SavedReadings() {}

  /** The journal with which a callee begins. It is empty unless its root passes readings on. */
  public static CallJournal journalOfCallee(Transaction transaction) {
    return transaction.getSavedReadingsCount() == 0
        ? new CallJournal()
        : journalOf(
            Hashes.of(transaction.getCalleeKeys().getKey()), transaction.getSavedReadingsMap());
  }

  public static CallJournal journalOfRoot(Map<Long, ClockReadings> byTurn) {
    return journalOf(0, byTurn);
  }

  private static CallJournal journalOf(long turn, Map<Long, ClockReadings> byTurn) {
    ClockReadings readings = byTurn.getOrDefault(turn, ClockReadings.getDefaultInstance());
    return new CallJournal(
        IntStream.range(0, Math.min(readings.getNanosCount(), readings.getEndsCount()))
            .mapToObj(i -> new Stretch(readings.getNanos(i), readings.getEnds(i)))
            .toList());
  }
}
