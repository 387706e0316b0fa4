package io.tenure.host.object;

import io.tenure.host.commit.OutputGate;
import io.tenure.host.reply.Replies;
import io.tenure.host.reply.SocketPayloads;
import io.tenure.host.rooms.DirectMessages;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.turn.ClosedSockets;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.Events;
import io.tenure.wire.EventsFields;
import io.tenure.wire.Outbox;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;

/**
 * What one call sends out: its events, to those who were subscribed when it ran, and its reply.
 *
 * @param events null if there are none
 * @param direct what it has for particular sockets
 * @param closed null unless it has saved closes of sockets
 * @param commitBytes the size of its commit, or 0 if it changed nothing
 */
public record Response(
    Request request,
    Reply.Builder reply,
    Tenancy tenancy,
    Events events,
    List<SocketOutput> direct,
    ClosedSockets closed,
    List<Subscriptions.Id> subscribers,
    int commitBytes)
    implements OutputGate.Output {

  @Override
  public int bytes() {
    // A commit holds the same events, and under a key the same result.
    return Math.max(commitBytes, reply.getValue().size())
        + (direct.isEmpty() ? 0 : SocketPayloads.bytesOf(direct));
  }

  @Override
  public int touch() {
    int own = request.touch() + reply.getValue().size();
    return events == null ? own : own + events.getDataCount() + subscribers.size();
  }

  @Override
  public void send() {
    Outbox outbox = tenancy.shared.context().outbox();
    for (int i = 0; events != null && i < subscribers.size(); i++) {
      Subscriptions.Id subscriber = subscribers.get(i);
      outbox.send(subscriber.edge(), events.forSubscription(subscriber.number()));
    }
    if (!direct.isEmpty() || closed != null) {
      sendToSockets(outbox);
    }
    if (request.call.hasOrigin() && tenancy.holdsMessages()) {
      // The other object asks again, as after a failover, and then gets the recorded answer.
      request.reply(Status.INTERRUPTED);
    } else {
      // Storage paces what is committed. Nothing paces reads and repeats, so they may be refused.
      request.reply(
          commitBytes > 0 ? reply : Replies.ifRoom(reply, outbox, request.edge),
          tenancy.gateOpenedNanos());
    }
    if (reply.getSubscribed()) {
      Subscriptions subscriptions = tenancy.shared.subscriptions();
      var lane = new Subscriptions.Id(request.edge, request.call.getId());
      List<SocketOutput> closes = subscriptions.recentCloses.of(request.call.getObject());
      DirectMessages.send(closes, List.of(lane), subscriptions, outbox);
    }
  }

  private void sendToSockets(Outbox outbox) {
    Subscriptions subscriptions = tenancy.shared.subscriptions();
    if (!direct.isEmpty()) {
      subscriptions.recentCloses.remember(request.call.getObject(), direct);
      DirectMessages.send(direct, subscribers, subscriptions, outbox);
    }
    if (closed != null) {
      for (Subscriptions.Id lane : subscribers) {
        outbox.send(
            lane.edge(),
            Events.of(
                EventsFields.newBuilder()
                    .setSubscription(lane.number())
                    .setCloses(closed.forLane(lane.edge()))));
      }
    }
  }

  @Override
  public void abandon() {
    request.reply(Status.INTERRUPTED);
  }
}
