package io.tenure.bench.flood;

import java.util.ArrayDeque;

/** Lines that can stand in for each other, and the writes that found them all busy. */
final class Pool {
  final int region;

  private final Crowd crowd;
  // A line is here once for each further write that it may carry.
  private final ArrayDeque<Line> free = new ArrayDeque<>();
  private final ArrayDeque<Write> backlog = new ArrayDeque<>();

  Pool(Crowd crowd, int region) {
    this.crowd = crowd;
    this.region = region;
  }

  void send(Write write) {
    if (free.isEmpty()) {
      backlog.addLast(write);
    } else {
      crowd.attempt(write, free.remove());
    }
  }

  /** The newest goes first, or the client's own queue would use up every write's patience. */
  void free(Line line) {
    dropExpired();
    if (backlog.isEmpty()) {
      free.add(line);
    } else {
      crowd.attempt(backlog.removeLast(), line);
    }
  }

  void remove(Line line) {
    free.removeIf(line::equals);
  }

  void dropExpired() {
    while (!backlog.isEmpty() && crowd.hasExpired(backlog.getFirst())) {
      crowd.giveUp(backlog.removeFirst());
    }
  }
}
