package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.host.reply.SocketPayloads;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.Address;
import io.tenure.wire.DirectMessage;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Subscribe;
import java.nio.ByteBuffer;

/**
 * An object's latest closes of sockets, numbered from 1 and saved with the turns that made them. A
 * close may be lost on its way to an edge. So each new subscription, at any owner, is told of those
 * since the last one began. Both methods may have to load rows.
 */
public record ClosedSockets(Turn turn) {
  private static final int MOST_KEPT = 1024;

  void add(SocketOutput.Close close) {
    long number = count() + 1;
    DirectMessage.Builder message = DirectMessage.newBuilder().setCloses(true);
    message.addAllSockets(close.sockets()).setPayload(SocketPayloads.of(close));
    turn.put(StateKeys.CLOSED_SOCKETS, bytesOf(number));
    turn.put(keyOf(number), message.build().toByteString());
    if (number > MOST_KEPT) {
      turn.delete(keyOf(number - MOST_KEPT));
    }
  }

  /** Adds to the reply what the lane may have missed. */
  public void report(Subscribe subscribe, Address lane, Reply.Builder reply) {
    long count = count();
    long known = subscribe.getKnownCloses();
    reply.setCloseCount(count);
    if (subscribe.getReplaces() == 0 || known >= count) {
      return;
    }
    reply.setHasForgottenCloses(count - known > MOST_KEPT);
    String prefix = SocketIds.prefixOf(lane);
    for (var row :
        turn.range(keyOf(known + 1), keyOf(count + 1), MOST_KEPT, /* downwards= */ false)) {
      try {
        DirectMessage close = DirectMessage.parseFrom(row.getValue());
        if (close.getSocketsList().stream().anyMatch(id -> id.startsWith(prefix))) {
          reply.addCloses(close);
        }
      } catch (InvalidProtocolBufferException _) {
        reply.setHasForgottenCloses(true);
      }
    }
  }

  private long count() {
    ByteString stored = turn.get(StateKeys.CLOSED_SOCKETS);
    return stored == null ? 0 : stored.asReadOnlyByteBuffer().getLong();
  }

  private static ByteString keyOf(long number) {
    return StateKeys.CLOSED_SOCKETS.concat(bytesOf(number));
  }

  private static ByteString bytesOf(long number) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(number).flip());
  }
}
