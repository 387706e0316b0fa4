package io.tenure.client;

import io.tenure.api.Json;
import java.net.URI;
import java.util.Map;

/**
 * Receives an object's events. Its methods are called one at a time, on the subscription's own
 * thread. They may block, and one that throws ends the subscription.
 */
@FunctionalInterface
public interface Subscriber<E> {
  void onEvent(E data, long seq);

  // Lets a subscription go on after a gap. Off so that no gap goes unnoticed. Supply it if you can
  // reload the state. Not measured. Only a bug of it has an entry:
  // journal/bugs/client-misses-the-reset-after-a-restore.md.
  /**
   * Events were missed that the object no longer keeps, or the cluster was restored from a backup.
   * The next will be {@code seq + 1}. Reload the state here. By default this ends the subscription,
   * so that no gap goes unnoticed.
   */
  default void onReset(long seq) {
    throw new IllegalStateException("events up to " + seq + " were missed; override onReset");
  }

  /** The object has sent this to this socket in particular. It is not kept. */
  default void onMessage(Json data) {}

  /**
   * Some messages may have been lost since the last one, as in a failover or while the subscription
   * was reconnecting. Ask the object again for whatever they would have told.
   */
  default void onMissedMessages() {}

  /** What the object's {@code onConnect} is given, at each connection. They travel in the URL. */
  default Map<String, String> parameters() {
    return Map.of();
  }

  /** A connection was made, for the first time or again. Events follow from {@code seq + 1}. */
  default void onConnected(URI edge, long seq) {}

  /** The connection was lost, and the subscription is looking for another. */
  default void onDisconnected() {}

  /** Says why an attempt to connect has failed. The subscription will try again. */
  default void onProblem(Problem problem) {}
}
