package io.tenure.host.rooms;

import com.google.protobuf.ByteString;
import io.tenure.host.Replies;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.DirectMessage;
import io.tenure.wire.Events;
import io.tenure.wire.Outbox;
import io.tenure.wire.SocketIds;
import java.util.List;

/** Sends what a turn has for particular sockets to the lanes that those sockets are on. */
public final class DirectMessages {
  private DirectMessages() {}

  public static int bytesOf(List<SocketOutput> outputs) {
    return outputs.stream().mapToInt(output -> payloadOf(output).size()).sum();
  }

  public static void send(List<SocketOutput> outputs, List<Subscriptions.Id> lanes, Outbox outbox) {
    for (Subscriptions.Id lane : lanes) {
      String prefix = SocketIds.prefixOf(lane.edge());
      Events.Builder batch = Events.newBuilder().setSubscription(lane.number());
      for (SocketOutput output : outputs) {
        List<String> here = output.sockets().stream().filter(id -> id.startsWith(prefix)).toList();
        if (!here.isEmpty()) {
          batch.addDirect(
              DirectMessage.newBuilder()
                  .addAllSockets(here)
                  .setPayload(payloadOf(output))
                  .setCloses(output instanceof SocketOutput.Close));
        }
      }
      if (batch.getDirectCount() > 0) {
        outbox.send(lane.edge(), batch.build());
      }
    }
  }

  private static ByteString payloadOf(SocketOutput output) {
    return switch (output) {
      case SocketOutput.Message message -> message.json();
      case SocketOutput.Close close -> Replies.of(close.why()).getValue();
    };
  }
}
