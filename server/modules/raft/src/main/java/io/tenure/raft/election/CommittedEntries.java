package io.tenure.raft.election;

import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Position;
import io.tenure.wire.Terms;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Notices a leader whose log lacks an entry that this replica knows to be committed.
 *
 * <p>Raft rules that out, but an operator's false word does not, and nor do too many old disks. The
 * replica then has the only copy of that entry. If it followed, it would overwrite the copy, and go
 * on with a table that differs from its peers'. Two logs are compared by their terms, which is
 * sound because a {@link RestartGate} that is vouched for skips the terms that may have been used.
 *
 * <p>It does no I/O and reads no clock.
 */
public final class CommittedEntries {
  /**
   * Entries up to this index are committed, whether or not this replica's log still has them.
   *
   * @param highestTerm none of them has a higher term. It is 0 if that is not known.
   */
  public record Mark(long index, long highestTerm) {
    public static final Mark NONE = new Mark(0, 0);

    /** What a log that ends at this index still has of these entries. */
    public Mark within(long lastIndex) {
      return new Mark(Math.min(index, lastIndex), highestTerm);
    }

    /** Whether an entry with this index and term cannot be one of these. */
    public boolean rulesOut(long entryIndex, long entryTerm) {
      return entryIndex <= index && highestTerm > 0 && entryTerm > highestTerm;
    }
  }

  private final LongUnaryOperator termAt;
  private final Mark saved;
  private final Mark applied;

  /**
   * @param termAt gives the term of one of this replica's entries, or 0 if its log lacks that one
   * @param saved what the replica had noted before it started
   * @param appliedIndex what its table had applied by then, which may be ahead of the log
   * @param termAtStart its term by then. The table may be newer than that, if the replica's files
   *     were copied one by one, so only the skip of a vouch shows that a term is not the table's.
   */
  public CommittedEntries(
      LongUnaryOperator termAt, Mark saved, long appliedIndex, long termAtStart) {
    this.termAt = termAt;
    this.saved = saved;
    this.applied = new Mark(appliedIndex, termAtStart + Terms.SKIPPED_BY_VOUCH / 2);
  }

  /** The highest index that the replica knew to be committed when it started. */
  public long indexAtStart() {
    return Math.max(saved.index, applied.index);
  }

  /**
   * Whether the present leader's entries, or the one before them, contradict a committed entry.
   *
   * @param committedIndex up to which this replica's log is known to be committed
   */
  public boolean areContradictedBy(Position previous, List<Entry> entries, long committedIndex) {
    boolean isContradicted = areContradictedBy(previous.index(), previous.term(), committedIndex);
    for (Entry entry : entries) {
      isContradicted |= areContradictedBy(entry.index(), entry.term(), committedIndex);
    }
    return isContradicted;
  }

  /** Whether an entry of the present leader's, with this index and term, does. */
  private boolean areContradictedBy(long index, long term, long committedIndex) {
    if (saved.rulesOut(index, term) || applied.rulesOut(index, term)) {
      return true;
    } else if (index > committedIndex || term == 0) {
      return false;
    }
    long ownTerm = termAt.applyAsLong(index);
    if (ownTerm > 0) {
      return term != ownTerm;
    }
    // Only a checkpoint has that entry now. But terms never fall along a log.
    long laterTerm = termAt.applyAsLong(committedIndex);
    return laterTerm > 0 && term > laterTerm;
  }
}
