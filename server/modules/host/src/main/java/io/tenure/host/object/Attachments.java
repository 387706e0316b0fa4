package io.tenure.host.object;

import io.tenure.host.calls.Decisions;
import io.tenure.host.calls.Participant;
import io.tenure.host.outbox.OutboxDispatcher;
import io.tenure.host.rooms.HostPresence;
import io.tenure.host.rooms.RawSockets;
import io.tenure.host.rooms.Subscriptions;
import java.util.List;

/**
 * The parts of an {@link Activation} that most objects never have. Such objects share one empty
 * instance, which saves their memory and stays in the processor's cache.
 */
final class Attachments {
  /** Nothing may be stored in this one. */
  static final Attachments NONE = new Attachments();

  List<Subscriptions.Id> subscribers = List.of();

  /** The subscription that has made the latest call of a socket, or null. */
  Subscriptions.State latestCaller;

  /** Null until presence is of use to somebody. */
  HostPresence presence;

  /** Null unless the object has had raw sockets. */
  RawSockets rawSockets;

  /** Null while the object's outbox is empty. */
  OutboxDispatcher outbox;

  /** Each is null until the object has been a transaction's callee, or its root. */
  Participant participant;

  Decisions decisions;

  /** By how much the object's last use, such as having subscribers, is later than its last call. */
  long usedSinceCallNanos;

  /** See {@link Activation#touch}. */
  int touchSubscriptions() {
    return subscribers.size() + (latestCaller != null && latestCaller.hasEnded() ? 1 : 0);
  }
}
