package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica's messages on their way out, which keep their order while its vote is being saved.
 *
 * <p>A call's id is the time at which it was made, counted from a random number. So a reply shows
 * whether it is to this start of the replica, whether it is outdated, and how long it took, and
 * nothing has to be remembered about the call.
 */
final class Mail {
  /** A disk that hangs must not fill the heap. Any message may be lost. */
  private static final int MOST_WAITING = 4096;

  private final Peers peers;
  private final long firstId;
  private final long startedNanos;
  private final List<Runnable> waiting = new ArrayList<>();
  private long nextId;

  Mail(Peers peers, long firstId, long nowNanos) {
    this.peers = peers;
    this.firstId = firstId;
    this.nextId = firstId;
    this.startedNanos = nowNanos;
  }

  /** No later call has a lower id. */
  long nextId() {
    return nextId;
  }

  /** Whether the reply is to a call with this id or a later one. */
  boolean isSince(long id, Reply reply) {
    return reply.getId() - id >= 0 && reply.getId() - nextId < 0;
  }

  boolean isToThisStart(Reply reply) {
    return isSince(firstId, reply);
  }

  long askedNanos(Reply reply) {
    return startedNanos + (reply.getId() - firstId);
  }

  void call(ReplicaId peer, Call.Builder call, long nowNanos) {
    long id = firstId + Math.max(nowNanos - startedNanos, nextId - firstId);
    nextId = id + 1;
    call.setId(id).setToReplica(peer.number());
    call.setChecksum(Calls.checksumOf(call));
    post(() -> peers.send(peer, call));
  }

  void reply(ReplicaId peer, Reply.Builder reply) {
    post(() -> peers.send(peer, reply));
  }

  private void post(Runnable sending) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(sending);
    }
  }

  void send() {
    waiting.forEach(Runnable::run);
    discard();
  }

  void discard() {
    waiting.clear();
  }
}
