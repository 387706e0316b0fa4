package io.tenure.torture.load;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A room with more events than are kept, and clients who ask for the first ones. */
record Latecomers(Caller caller, Subject room, List<Edge> edges, SplittableRandom random) {
  /** The server keeps 4,096, so some who ask for one of the first thousand are told to reset. */
  private static final int EVENTS = 5000;

  private static final int BURST = 100;
  private static final int LONGEST_ABSENCE_MILLIS = 15_000;

  void run(Crew crew) {
    while (room.lastSeq() < EVENTS && crew.rest(200)) {
      fill(crew);
    }
    while (crew.rest(100)) {
      Session session = caller.open(anyEdge(), room.name(), random.nextInt(1000));
      crew.rest(random.nextInt(LONGEST_ABSENCE_MILLIS));
      session.leave(0);
    }
  }

  private void fill(Crew crew) {
    Session session = caller.open(anyEdge(), room.name(), Session.FROM_NOW);
    while (room.lastSeq() < EVENTS && !session.isOver() && crew.rest(50)) {
      Stream.generate(() -> session.call(room.write(random)))
          .limit(BURST)
          .toList()
          .forEach(call -> room.learn(call.join()));
    }
    session.leave(0);
  }

  private Edge anyEdge() {
    return edges.get(random.nextInt(edges.size()));
  }
}
