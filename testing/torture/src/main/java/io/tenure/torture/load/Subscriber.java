package io.tenure.torture.load;

import io.tenure.torture.history.Name;

/** Follows a room through one edge for a whole run, and resumes with {@code after} if cut off. */
final class Subscriber {
  private static final long RECONNECT_MILLIS = 500;

  private final Caller caller;
  private final Edge edge;
  private final Name room;
  private volatile Session session;

  Subscriber(Caller caller, Edge edge, Name room) {
    this.caller = caller;
    this.edge = edge;
    this.room = room;
  }

  Name room() {
    return room;
  }

  /** Returns when the crew stops, leaving the socket open for the last events. */
  void follow(Crew crew) {
    session = caller.open(edge, room, 0);
    while (crew.rest(RECONNECT_MILLIS)) {
      if (session.isOver()) {
        session.leave(0);
        session = caller.open(edge, room, session.lastSeq());
      }
    }
  }

  Session session() {
    return session;
  }
}
