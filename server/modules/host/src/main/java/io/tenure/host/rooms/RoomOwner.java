package io.tenure.host.rooms;

import io.tenure.host.commit.OutputGate;
import io.tenure.host.turn.HostedObject;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.MessageId;

/** What subscriptions and presence need of the object that their sockets are connected to. */
public interface RoomOwner extends HostedObject {
  HostPresence audience();

  /** A client chose the name, so it must not be able to start a line of the log. */
  default String printableName() {
    return object().replaceAll("\\p{Cntrl}", "?");
  }

  void subscribed(Subscriptions.Id id);

  void unsubscribed(Subscriptions.Id id);

  /** An edge asks that the object emit no more events than this. */
  void paceAsked(Subscriptions.Id edge, int eventsPerSecond);

  /** Has the host let it go, once its running turn has ended. */
  void retire();

  ObjectType type();

  boolean isSubscribed(Subscriptions.Id id);

  /** It is new for this host. */
  MessageId nextId();

  /** Lets the output go once all the object's commits so far are durable. */
  void onceDurable(OutputGate.Output output);
}
