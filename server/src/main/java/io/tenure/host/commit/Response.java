package io.tenure.host.commit;

import io.tenure.host.Replies;
import io.tenure.host.Request;
import io.tenure.host.object.Activation;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.wire.Events;
import io.tenure.wire.Outbox;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;

/**
 * What one call sends out: its events, to those who were subscribed when it ran, and its reply.
 *
 * @param events null if there are none
 */
public record Response(
    Request request,
    Reply.Builder reply,
    Activation activation,
    Events events,
    List<Subscriptions.Id> subscribers)
    implements OutputGate.Output {
  private static final int LARGE_BYTES = 16 << 10;

  @Override
  public int bytes() {
    return reply.getValue().size();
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
    // Storage paces whatever is committed. Nothing paces reads, which could overrun the link.
    boolean isLargeRead = request.readOnly && !request.isKeyed() && bytes() > LARGE_BYTES;
    request.reply(
        isLargeRead && outbox.isBackedUp(request.edge)
            ? Replies.error(Status.OVERLOADED, "the object's host has too many answers to send")
            : reply);
    activation.outputSent();
  }

  @Override
  public void abandon() {
    request.reply(Status.INTERRUPTED);
  }
}
