package io.tenure.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Outline;
import io.tenure.raft.core.Position;
import io.tenure.raft.log.LogRecord;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.FormerEntries;
import io.tenure.wire.RaftMessage.Loan;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Passes a replica's log on to a voter, when an operator's word would otherwise give its last
 * entries up. A learner cannot be elected to do that. The voter takes them as {@link LentEntries}.
 * Only the raft loop calls this.
 */
final class LogLender {
  private static final int BATCH_BYTES = 1 << 20;
  private static final long SEND_AGAIN_NANOS = Duration.ofSeconds(2).toNanos();

  /** The last entries that went to a borrower, whose log then ended at {@code theirs}. */
  private record Sent(Position theirs, long nanos, long lastIndex) {}

  private final Engine engine;
  private final Map<String, Sent> sent = new HashMap<>();

  LogLender(Engine engine) {
    this.engine = engine;
  }

  void asked(Loan loan) {
    String borrower = ReplicaId.parse(loan.getBorrower()).node();
    Sent last = sent.get(borrower);
    boolean isUnchanged = last != null && last.theirs.equals(Position.of(loan.getLogEnd()));
    if (!isUnchanged || engine.nanoTime() - last.nanos >= SEND_AGAIN_NANOS) {
      engine.aside(() -> lend(borrower, loan, isUnchanged ? last.lastIndex : -1));
    }
  }

  /**
   * It first tries the last entry that the logs may share. They may part earlier than their terms
   * show, so retries go through all that the borrower does not know to be committed.
   *
   * @param lastSentIndex of a batch that was of no use, or -1
   */
  private void lend(String borrower, Loan loan, long lastSentIndex) {
    Outline log = engine.raft.log();
    Position theirs = Position.of(loan.getLogEnd());
    var end = new Position(log.termAt(engine.raft.syncedIndex()), engine.raft.syncedIndex());
    long guess = log.lastThatMayMatch(theirs).index();
    long committedIndex = Math.max(loan.getCommittedIndex(), Math.max(1, log.firstIndex() - 1));
    long index =
        lastSentIndex < 0 || log.termAt(guess) == theirs.term()
            ? guess
            : Math.min(guess, lastSentIndex > guess ? committedIndex : lastSentIndex);
    if (!theirs.isBelow(end) || log.termAt(index) == 0 || index >= end.index()) {
      return;
    }
    ByteString records = ByteString.EMPTY;
    long lastIndex = index;
    for (Entry entry : engine.read(index + 1, end.index(), BATCH_BYTES)) {
      records = records.concat(UnsafeByteOperations.unsafeWrap(LogRecord.encode(entry)));
      lastIndex = entry.index();
    }
    sent.put(borrower, new Sent(theirs, engine.nanoTime(), lastIndex));
    FormerEntries.Builder entries =
        FormerEntries.newBuilder()
            .setPrevious(new Position(log.termAt(index), index).toLogEnd())
            .setRecords(records)
            .setLogEnd(end.toLogEnd());
    engine.context.send(borrower, RaftMessage.newBuilder().setFormerEntries(entries));
  }
}
