package io.tenure.host.rooms;

import io.tenure.host.reply.SocketPayloads;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.DirectMessage;
import io.tenure.wire.Events;
import io.tenure.wire.EventsFields;
import io.tenure.wire.Outbox;
import io.tenure.wire.SocketIds;
import java.util.List;

/** Sends what a turn has for particular sockets to the lanes that those sockets are on. */
public final class DirectMessages {
  private DirectMessages() {}

  public static void send(
      List<SocketOutput> outputs,
      List<Subscriptions.Id> lanes,
      Subscriptions subscriptions,
      Outbox outbox) {
    for (Subscriptions.Id lane : lanes) {
      String prefix = SocketIds.prefixOf(lane.edge());
      EventsFields.Builder batch = EventsFields.newBuilder().setSubscription(lane.number());
      for (SocketOutput output : outputs) {
        List<String> here = output.sockets().stream().filter(id -> id.startsWith(prefix)).toList();
        if (!here.isEmpty()) {
          batch.addDirect(
              DirectMessage.newBuilder()
                  .addAllSockets(here)
                  .setPayload(SocketPayloads.of(output))
                  .setCloses(output instanceof SocketOutput.Close));
        }
      }
      if (batch.getDirectList().stream().anyMatch(it -> !it.getCloses())) {
        batch.setMessageNumber(subscriptions.nextMessageNumber(lane));
      }
      if (batch.getDirectCount() > 0) {
        outbox.send(lane.edge(), Events.of(batch));
      }
    }
  }
}
