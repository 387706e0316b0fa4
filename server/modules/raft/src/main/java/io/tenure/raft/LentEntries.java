package io.tenure.raft;

import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Position;
import io.tenure.raft.log.SetAsideLog;
import io.tenure.wire.RaftMessage.FormerEntries;
import io.tenure.wire.RaftMessage.FormerEntriesDeclined;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/**
 * Takes entries from a {@link FormerLog}. They are like a late append from the leader that wrote
 * its last entry, except that nobody is sent an acknowledgement. The lender is only told of entries
 * that were of no use.
 */
final class LentEntries {
  private LentEntries() {}

  /**
   * Returns what to tell the lender.
   *
   * @param committedIndex up to which no entry of this replica may be replaced
   */
  static Optional<FormerEntriesDeclined> take(
      Engine engine, FormerEntries lent, long committedIndex) {
    if (!engine.raft.isFollower() || engine.raft.knowsLeader() || engine.transfers.isInstalling()) {
      return Optional.empty();
    }
    Position own = logOf(engine);
    Position previous = Position.of(lent.getPrevious());
    boolean meets =
        own.compareTo(Position.of(lent.getLogEnd())) < 0
            && previous.index() >= Math.min(committedIndex, own.index())
            && previous.term() > 0
            && engine.termAt(previous.index()) == previous.term();
    if (!meets || (append(engine, lent) && logOf(engine).equals(own))) {
      return Optional.of(
          FormerEntriesDeclined.newBuilder()
              .setPreviousIndex(previous.index())
              .setLogEnd(own.toLogEnd())
              .build());
    }
    return Optional.empty();
  }

  /** Returns false if the log cannot take entries just now. */
  private static boolean append(Engine engine, FormerEntries lent) {
    engine.requireSavedLog();
    if (engine.term() < lent.getLogEnd().getTerm()) {
      engine.raft.stepDown(lent.getLogEnd().getTerm());
    }
    try {
      List<Entry> entries = SetAsideLog.entriesIn(lent.getRecords(), lent.getPrevious().getIndex());
      boolean mayAppend = !entries.isEmpty() && engine.intake.makeRoomInMemoryFor(0);
      if (mayAppend) {
        engine.raft.appendWithoutLeader(entries);
      }
      return mayAppend;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Position logOf(Engine engine) {
    return engine.raft.log().end();
  }
}
