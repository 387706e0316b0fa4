package io.tenure.raft.snapshot;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.raft.log.RaftLog;
import io.tenure.raft.log.Stretch;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What Raft must know of a committed entry for a checkpoint to stand for it: its term, and the
 * voters at that time. A table does not hold those.
 *
 * @param votersSinceIndex no later entry up to this one names voters
 */
public record CommitPoint(SnapshotMeta meta, long votersSinceIndex) {
  /** Empty if the term is 0, or those are not the voters at that index. */
  public static Optional<CommitPoint> of(long index, long term, ConfigurationEntry voters) {
    if (term == 0 || voters.isEmpty() || voters.getId().getIndex() > index) {
      return Optional.empty();
    }
    var meta = SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(term);
    voters.getConf().forEach(peer -> meta.addPeers(peer.toString()));
    voters.getOldConf().forEach(peer -> meta.addOldPeers(peer.toString()));
    return Optional.of(new CommitPoint(meta.build(), voters.getId().getIndex()));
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
        .or(() -> log.votersAt(index).map(RaftLog::votersIn).flatMap(voters -> of(index, log.termAt(index), voters)))
        .or(() -> known.flatMap(point -> point.movedTo(index, log.termAt(index))));
  }

  public long index() {
    return meta.getLastIncludedIndex();
  }

  /** Whether it is of that log's history, with no gap before the log begins. */
  private boolean fits(Stretch log) {
    long term = meta.getLastIncludedTerm();
    return index() > log.lastIndex()
        ? log.termAt(log.lastIndex()) <= term
        : index() == log.firstIndex() - 1 || log.termAt(index()) == term;
  }

  private Optional<CommitPoint> movedTo(long index, long term) {
    SnapshotMeta moved =
        meta.toBuilder().setLastIncludedIndex(index).setLastIncludedTerm(term).build();
    return term > 0 && index >= votersSinceIndex
        ? Optional.of(new CommitPoint(moved, votersSinceIndex))
        : Optional.empty();
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(Long.BYTES + meta.getSerializedSize())
        .putLong(votersSinceIndex)
        .put(meta.toByteArray())
        .array();
  }

  public static CommitPoint parse(ByteBuffer bytes) throws InvalidProtocolBufferException {
    long votersSinceIndex = bytes.getLong();
    return new CommitPoint(SnapshotMeta.parseFrom(bytes), votersSinceIndex);
  }
}
