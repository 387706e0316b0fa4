package io.tenure.torture.load;

import io.tenure.torture.history.Name;
import io.tenure.torture.history.Recorder;

/** Follows a room through one edge for a whole run, and resumes with {@code after} if cut off. */
final class Subscriber {
  private static final long RECONNECT_MILLIS = 500;

  private final Recorder recorder;
  private final Edge edge;
  private final Name room;
  private volatile Session session;

  Subscriber(Recorder recorder, Edge edge, Name room) {
    this.recorder = recorder;
    this.edge = edge;
    this.room = room;
  }

  Name room() {
    return room;
  }

  /** Returns when the crew stops, leaving the socket open for the last events. */
  void follow(Crew crew) {
    session = Session.open(recorder, edge, room, 0);
    while (crew.rest(RECONNECT_MILLIS)) {
      if (session.isOver()) {
        session.leave(0);
        session = Session.open(recorder, edge, room, session.lastSeq());
      }
    }
  }

  Session session() {
    return session;
  }
}
