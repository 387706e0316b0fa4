package io.tenure.host.object;

import io.tenure.host.commit.OutputGate;
import io.tenure.host.reply.Replies;
import io.tenure.host.reply.SocketPayloads;
import io.tenure.host.rooms.DirectMessages;
import io.tenure.host.rooms.RecentCloses;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.turn.ClosedSockets;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.Events;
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
    Activation activation,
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
  public void send() {
    Outbox outbox = activation.tenancy.shared.context().outbox();
    if (events != null) {
      for (Subscriptions.Id subscriber : subscribers) {
        outbox.send(
            subscriber.edge(), events.toBuilder().setSubscription(subscriber.number()).build());
      }
    }
    Subscriptions subscriptions = activation.tenancy.shared.subscriptions();
    RecentCloses closes = subscriptions.recentCloses;
    if (!direct.isEmpty()) {
      closes.remember(activation.object, direct);
      DirectMessages.send(direct, subscribers, subscriptions, outbox);
    }
    if (closed != null) {
      for (Subscriptions.Id lane : subscribers) {
        outbox.send(
            lane.edge(),
            Events.newBuilder()
                .setSubscription(lane.number())
                .setCloses(closed.forLane(lane.edge()))
                .build());
      }
    }
    if (request.call.hasOrigin() && activation.tenancy.holdsMessages()) {
      // The other object asks again, as after a failover, and then gets the recorded answer.
      request.reply(Status.INTERRUPTED);
    } else {
      // Storage paces what is committed. Nothing paces reads and repeats, so they may be refused.
      request.reply(commitBytes > 0 ? reply : Replies.ifRoom(reply, outbox, request.edge));
    }
    if (reply.getSubscribed()) {
      var lane = new Subscriptions.Id(request.edge, request.call.getId());
      DirectMessages.send(closes.of(activation.object), List.of(lane), subscriptions, outbox);
    }
    activation.outputSent();
  }

  @Override
  public void abandon() {
    request.reply(Status.INTERRUPTED);
  }
}
