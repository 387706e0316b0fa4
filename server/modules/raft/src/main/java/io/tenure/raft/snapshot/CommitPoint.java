package io.tenure.raft.snapshot;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.core.Outline;
import io.tenure.raft.core.Position;
import io.tenure.raft.log.Stretch;
import io.tenure.wire.StoredCheckpoint.Seal;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What Raft must know of a committed entry for a checkpoint to stand for it: its term, and the
 * voters at that time. A table does not hold those.
 *
 * @param votersSinceIndex no later entry up to this one names voters
 */
public record CommitPoint(Checkpoint checkpoint, long votersSinceIndex) {
  /** Empty if the term is 0. */
  public static Optional<CommitPoint> of(long index, long term, Outline.Named voters) {
    var checkpoint = new Checkpoint(new Position(term, index), voters.voters());
    return term == 0
        ? Optional.empty()
        : Optional.of(new CommitPoint(checkpoint, voters.sinceIndex()));
  }

  /**
   * The last point up to this index that follows from the sound end of a log, and from a point that
   * was noted earlier. Any damaged entry may have named voters, so nothing is assumed about those.
   */
  public static Optional<CommitPoint> lastUpTo(
      long mostIndex, Stretch log, Optional<CommitPoint> noted) {
    Optional<CommitPoint> known = noted.filter(point -> point.fits(log));
    long index = Math.min(mostIndex, log.lastIndex());
    return known
        .filter(point -> point.index() >= index && point.index() <= mostIndex)
        .or(
            () ->
                log.votersAt(index)
                    .map(entry -> new Outline.Named(entry.index(), entry.voters()))
                    .flatMap(voters -> of(index, log.termAt(index), voters)))
        .or(() -> known.flatMap(point -> point.movedTo(index, log.termAt(index))));
  }

  public long index() {
    return checkpoint.index();
  }

  /** Whether it is of that log's history, with no gap before the log begins. */
  private boolean fits(Stretch log) {
    long term = checkpoint.end().term();
    return index() > log.lastIndex()
        ? log.termAt(log.lastIndex()) <= term
        : index() == log.firstIndex() - 1 || log.termAt(index()) == term;
  }

  private Optional<CommitPoint> movedTo(long index, long term) {
    return index >= votersSinceIndex
        ? of(index, term, new Outline.Named(votersSinceIndex, checkpoint.voters()))
        : Optional.empty();
  }

  public byte[] toBytes() {
    byte[] seal = CheckpointList.sealOf(checkpoint).toByteArray();
    return ByteBuffer.allocate(Long.BYTES + seal.length)
        .putLong(votersSinceIndex)
        .put(seal)
        .array();
  }

  public static CommitPoint parse(ByteBuffer bytes) throws InvalidProtocolBufferException {
    long votersSinceIndex = bytes.getLong();
    return new CommitPoint(CheckpointList.checkpointOf(Seal.parseFrom(bytes)), votersSinceIndex);
  }
}
