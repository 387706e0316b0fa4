package io.tenure.raft;

import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Position;
import io.tenure.raft.log.LogRecord;
import io.tenure.raft.log.SetAsideLog;
import io.tenure.wire.RaftMessage.FormerEntries;
import io.tenure.wire.RaftMessage.FormerEntriesDeclined;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/**
 * Takes entries from a {@link FormerLog} or a {@link LogLender}. They are like a late append from
 * the leader that wrote its last entry, except that nobody is sent an acknowledgement. The lender
 * is only told of entries that were of no use.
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
            && (engine.termAt(previous.index()) == previous.term() || hasChecksum(engine, lent));
    if (!meets || (append(engine, lent) && logOf(engine).equals(own))) {
      return Optional.of(
          FormerEntriesDeclined.newBuilder()
              .setPreviousIndex(previous.index())
              .setLogEnd(own.toLogEnd())
              .build());
    }
    return Optional.empty();
  }

  /** Whether {@link #take} may have to wait for the disk. */
  static boolean needsDisk(FormerEntries lent) {
    return lent.getPreviousChecksumsCount() > 0;
  }

  /** Whether this replica's entry is the one that the lender's damaged record has held. */
  private static boolean hasChecksum(Engine engine, FormerEntries lent) {
    long index = lent.getPrevious().getIndex();
    long term = engine.termAt(index);
    return needsDisk(lent)
        && term < lent.getPrevious().getTerm()
        && index <= engine.raft.syncedIndex()
        && engine.read(index, index, 0).stream()
            .filter(own -> own.term() == term)
            .map(LogRecord::checksumOf)
            .anyMatch(lent.getPreviousChecksumsList()::contains);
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
