package io.tenure.host;

import io.tenure.wire.Events;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;

/**
 * What one call sends out: its events, to those who were subscribed when it ran, and its reply.
 *
 * @param events null if there are none
 */
record Response(
    Request request,
    Reply.Builder reply,
    Activation activation,
    Events events,
    List<Subscriptions.Id> subscribers)
    implements OutputGate.Output {

  @Override
  public int bytes() {
    return reply.getValue().size();
  }

  @Override
  public void send() {
    if (events != null) {
      for (Subscriptions.Id subscriber : subscribers) {
        activation
            .tenancy
            .shared
            .context()
            .outbox()
            .send(
                subscriber.edge(), events.toBuilder().setSubscription(subscriber.number()).build());
      }
    }
    request.reply(reply);
    activation.outputSent();
  }

  @Override
  public void abandon() {
    request.reply(Status.INTERRUPTED);
  }
}
