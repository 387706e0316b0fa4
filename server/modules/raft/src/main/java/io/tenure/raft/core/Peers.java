package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;

/** The way to a group's other replicas. Any message may be lost, repeated or overtaken. */
public interface Peers {
  void send(ReplicaId peer, Call.Builder call);

  void send(ReplicaId peer, Reply.Builder reply);

  /**
   * Asks for memory for entries on their way to this peer. After a refusal, Raft asks again at its
   * next flush.
   */
  boolean tryToTakeRoom(ReplicaId peer, long bytes);

  void releaseRoom(ReplicaId peer, long bytes);
}
