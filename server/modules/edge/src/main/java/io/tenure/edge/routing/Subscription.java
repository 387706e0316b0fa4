package io.tenure.edge.routing;

import com.google.protobuf.Message;
import io.tenure.wire.Events;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Unsubscribe;

/** A room's subscription to its object's owner. It has the id of the attempt that started it. */
public final class Subscription {
  public interface Listener {
    void events(Events events);

    void view(PresenceView view);

    /** Nothing more will be heard. If the route is to blame, its hint should go. */
    void lost(boolean blameRoute);

    /**
     * Whether no socket would notice if it were lost now, and begun again.
     *
     * @param isWayLate open calls may then be sent again, which costs them less than staying
     */
    boolean mayMove(boolean isWayLate);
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

  /** To the owner. It all goes the way by which the subscription began, and so keeps its order. */
  public void send(Message message) {
    peer.send(message);
  }

  /** Tells the owner too. */
  public void end() {
    forget();
    send(Unsubscribe.newBuilder().setSubscription(id).build());
  }

  /** Returns false if it had been forgotten before. */
  private boolean forget() {
    return peer.subscriptions.remove(id, this);
  }

  void lose() {
    if (forget()) {
      listener.lost(/* blameRoute= */ false);
    }
  }
}
