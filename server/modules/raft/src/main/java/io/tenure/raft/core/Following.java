package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Calls.Checked;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import io.tenure.wire.RaftMessage.Reply.Verdict;
import java.util.ArrayDeque;

/** A replica's dealings with the leader of its term. */
final class Following {
  /** A call that is acknowledged once the log is synced up to this index. */
  private record Owed(Reply.Builder reply, long index, long arrivedNanos) {}

  final ReplicaId leader;
  private final Seat seat;
  private final ReplicaLog log;
  private final ArrayDeque<Owed> owed = new ArrayDeque<>();

  /** Up to here, its log has been shown to be the leader's. */
  private long sharedIndex;

  /** The least that the appends since the last write allow, if there were any. */
  private long syncWithinNanos = Raft.NEVER;

  Following(Seat seat, ReplicaId leader) {
    this.seat = seat;
    this.log = seat.log();
    this.leader = leader;
  }

  /**
   * Takes a heartbeat, an append or the offer of a checkpoint. Returns whether its log has the
   * entry that the call builds on.
   */
  boolean take(Checked checked, long nowNanos) {
    Call call = checked.call();
    Position previous = checked.previous();
    if (!continues(previous)) {
      refuse(call, previous);
      return false;
    }
    log.merge(checked.entries());
    if (!checked.entries().isEmpty()) {
      syncWithinNanos =
          Math.min(syncWithinNanos, Math.clamp(call.getSyncWithinNanos(), 0, Slack.MOST_NANOS));
    }
    long lastIndex = previous.index() + checked.entries().size();
    sharedIndex = Math.max(sharedIndex, lastIndex);
    log.commitUpTo(Math.min(call.getCommittedIndex(), sharedIndex));
    Reply.Builder reply = seat.newReply(call, Verdict.YES);
    if (call.getKind() == Call.Kind.HEARTBEAT) {
      seat.mail().reply(leader, reply);
    } else {
      while (!owed.isEmpty() && owed.getLast().index == lastIndex) {
        owed.removeLast(); // The leader asks again and again while this disk hangs.
      }
      owed.add(new Owed(reply, lastIndex, nowNanos));
    }
    return true;
  }

  private boolean continues(Position previous) {
    return log.matches(previous.index(), previous.term());
  }

  /** An offer gets no answer until the checkpoint is installed. The leader repeats it. */
  private void refuse(Call call, Position previous) {
    if (call.getKind() != Call.Kind.INSTALL_CHECKPOINT) {
      Position hint = log.outline.lastThatMayMatch(previous);
      seat.mail().reply(leader, seat.newReply(call, Verdict.NO).setLogEnd(hint.toLogEnd()));
    }
  }

  /** One answer stands for all the calls whose entries are now on disk. */
  void acknowledge(long nowNanos) {
    Owed last = null;
    while (!owed.isEmpty() && isOnDisk(owed.getFirst().index)) {
      last = owed.removeFirst();
    }
    if (last != null) {
      long index = Math.max(last.index, Math.min(sharedIndex, log.syncedIndex()));
      last.reply.setLogEnd(new Position(0, index).toLogEnd());
      seat.mail().reply(leader, last.reply.setSavingNanos(nowNanos - last.arrivedNanos));
    }
  }

  /** How long the sync of the entries that it has taken since the last call may wait. */
  long takeSyncDelayNanos() {
    long delayNanos = syncWithinNanos == Raft.NEVER ? 0 : syncWithinNanos;
    syncWithinNanos = Raft.NEVER;
    return delayNanos;
  }

  private boolean isOnDisk(long index) {
    return index <= log.syncedIndex();
  }
}
