package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.ReplicaContext;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Reply;

/** The way back to whoever made one call. Any thread may use it. */
public record Responder(ReplicaContext seat, FailureLatch fuse, String peer, long callId)
    implements RpcContext {

  public static ErrorResponse refusal(String why) {
    return ErrorResponse.newBuilder()
        .setErrorCode(RaftError.EBUSY.getNumber())
        .setErrorMsg(why)
        .build();
  }

  static RaftMessage.Builder reply(long callId, Message response) {
    Reply.Builder reply = Reply.newBuilder().setId(callId);
    return RaftMessage.newBuilder()
        .setReply(
            response instanceof ErrorResponse
                ? reply.setError(response.toByteString())
                : reply.setBody(response.toByteString()));
  }

  @Override
  public void sendResponse(Object response) {
    sendResponse((Message) response, Reply.newBuilder());
  }

  /** Answers with what JRaft's own response has no place for. */
  public void sendResponse(Message response, Reply.Builder details) {
    Message said = fuse.isBlown() ? refusal("the replica is closing") : response;
    RaftMessage.Builder message = reply(callId, said);
    message.getReplyBuilder().mergeFrom(details.build()).setWallMillis(seat.loop().wallMillis());
    seat.send(peer, message);
  }

  @Override
  public String getRemoteAddress() {
    return peer;
  }

  /** Only JRaft's own request processors ask, and we use none. */
  @Override
  public Connection getConnection() {
    return null;
  }
}
