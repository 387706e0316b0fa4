package io.tenure.raft.core;

import io.tenure.wire.RaftMessage.LogEnd;

/** The last entry of a log, ordered as Raft orders logs. */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position EMPTY = new Position(0, 0);

  public static Position of(LogEnd end) {
    return new Position(end.getTerm(), end.getIndex());
  }

  public LogEnd toLogEnd() {
    return LogEnd.newBuilder().setTerm(term).setIndex(index).build();
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isBelow(Position other) {
    return compareTo(other) < 0;
  }
}
