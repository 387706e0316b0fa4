package io.tenure.client;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A stream of an object's events. Lost connections never end it. */
public interface Subscription extends AutoCloseable {
  /**
   * Completes once the subscriber will not be called again. It fails with a {@link
   * RefusedException} if the cluster refuses the subscription for good, or with whatever the
   * subscriber threw.
   */
  CompletableFuture<Void> closed();

  /**
   * The history that the last event or reset is from. Keep it wherever you keep that number. It may
   * be empty until the first connection has been made.
   */
  OptionalLong generation();

  /**
   * Shows the other viewers up to 1 KiB of JSON, such as a cursor. It outlasts reconnections.
   *
   * @throws IllegalStateException if the subscriber is no {@link Viewer}
   */
  void setPresence(Object data);

  /**
   * Ends the subscription, and does not wait. A subscriber that is running is interrupted, unless
   * it has called this itself.
   */
  @Override
  void close();
}
