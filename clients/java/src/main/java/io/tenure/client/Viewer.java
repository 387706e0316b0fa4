package io.tenure.client;

/**
 * A subscriber that sees the object's other viewers, and is seen by them. It shows more of itself
 * with {@link Subscription#setPresence}.
 */
public interface Viewer<E> extends Subscriber<E> {
  /** Gets the whole view whenever that has changed. A slow viewer skips to the latest. */
  void onPresence(Presence presence);
}
