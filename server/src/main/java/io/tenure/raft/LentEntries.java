package io.tenure.raft;

import io.tenure.raft.election.RestartGate.Position;
import io.tenure.raft.log.SetAsideLog;
import io.tenure.wire.RaftMessage.FormerEntries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Takes entries from a peer's {@link FormerLog}. They are like a late append from the leader that
 * wrote its last entry, except that nobody is sent an acknowledgement.
 */
final class LentEntries {
  private LentEntries() {}

  /**
   * @param committedIndex up to which no entry of this replica may be replaced
   */
  static void take(Engine engine, FormerEntries lent, long committedIndex) {
    Position own = engine.raft.standing(engine.term(), List.of()).log();
    Position previous = Position.of(lent.getPrevious());
    Position end = Position.of(lent.getLogEnd());
    if (engine.raft.isFollower()
        && !engine.raft.knowsLeader()
        && !engine.transfers.isInstalling()
        && own.compareTo(end) < 0
        && previous.index() >= Math.min(committedIndex, own.index())
        && previous.term() > 0
        && engine.raft.termAt(previous.index()) == previous.term()) {
      engine.requireSavedLog();
      if (engine.term() < end.term()) {
        engine.raft.stepDown(end.term(), "a peer has set a log of this term aside");
      }
      try {
        engine.raft.appendWithoutLeader(SetAsideLog.entriesIn(lent.getRecords(), previous.index()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
