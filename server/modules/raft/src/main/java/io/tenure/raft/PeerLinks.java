package io.tenure.raft;

import io.tenure.raft.core.Calls;
import io.tenure.raft.core.Peers;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.HashMap;
import java.util.Map;

/**
 * Puts Raft's messages on the node's links, within the node's budget. Only the raft loop calls it.
 */
final class PeerLinks implements Peers {
  private final ReplicaContext context;
  private final FailureLatch latch;
  private final Runnable onRoom;
  private final Map<String, SendBudget.Account> accounts = new HashMap<>();

  PeerLinks(ReplicaContext context, FailureLatch latch, Runnable onRoom) {
    this.context = context;
    this.latch = latch;
    this.onRoom = onRoom;
  }

  /** A failing leader may still say who should follow it, which promises nothing. */
  @Override
  public void send(ReplicaId peer, Call.Builder call) {
    if (!latch.isBlown() || call.getKind() == Call.Kind.STAND_NOW) {
      context.send(peer.node(), RaftMessage.newBuilder().setCall(call));
    }
  }

  @Override
  public void send(ReplicaId peer, Reply.Builder reply) {
    if (!latch.isBlown()) {
      reply.setWallMillis(context.loop().wallMillis());
      context.send(peer.node(), RaftMessage.newBuilder().setReply(reply));
    }
  }

  /** Answers a call that Raft is not shown. */
  void putOff(ReplicaId peer, Call call) {
    send(peer, Calls.notNow(call));
  }

  @Override
  public boolean tryToTakeRoom(ReplicaId peer, long bytes) {
    return accountOf(peer).tryToTake(bytes, onRoom);
  }

  @Override
  public void releaseRoom(ReplicaId peer, long bytes) {
    accountOf(peer).release(bytes);
  }

  private SendBudget.Account accountOf(ReplicaId peer) {
    return accounts.computeIfAbsent(
        peer.node(), node -> context.shared().memory().sent().new Account(node));
  }

  void tick() {
    accounts.values().forEach(SendBudget.Account::tick);
  }

  void close() {
    accounts.values().forEach(SendBudget.Account::close);
  }
}
