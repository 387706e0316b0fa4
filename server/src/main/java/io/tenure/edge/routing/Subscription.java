package io.tenure.edge.routing;

import io.tenure.wire.Events;
import io.tenure.wire.PresenceView;

/** A room's subscription to its object's owner. It has the id of the attempt that started it. */
public final class Subscription {
  public interface Listener {
    void events(Events events);

    void view(PresenceView view);

    /** Nothing more will be heard. If the route is to blame, its hint should go. */
    void lost(boolean blameRoute);
  }

  final Peer peer;
  final Listener listener;
  private final long id;
  private final Hint route;

  /** The route's, here so that a socket's call need not fetch the route from memory. */
  final int shard;

  Subscription(long id, Hint route, Peer peer, Listener listener) {
    this.id = id;
    this.route = route;
    this.shard = route.shard();
    this.peer = peer;
    this.listener = listener;
  }

  public long id() {
    return id;
  }

  public Hint route() {
    return route;
  }

  /** Returns false if it had been forgotten before. */
  public boolean forget() {
    return peer.subscriptions.remove(id, this);
  }

  void lose() {
    if (forget()) {
      listener.lost(/* blameRoute= */ false);
    }
  }
}
