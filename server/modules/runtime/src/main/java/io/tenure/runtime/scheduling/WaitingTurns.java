package io.tenure.runtime.scheduling;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Turns that can be taken in either of two orders. By their arrival, every object gets as many as
 * any other. By the age of their calls, no call waits much longer than any other.
 */
final class WaitingTurns {
  /** Numbers rise in the order in which turns are added. */
  record Place(TurnExecution turn, long sinceNanos, long number) {}

  private final SequencedSet<Place> byArrival = new LinkedHashSet<>();
  private final NavigableSet<Place> byAge =
      new TreeSet<>(Comparator.comparingLong(Place::sinceNanos).thenComparingLong(Place::number));
  private long nextNumber;

  boolean isEmpty() {
    return byArrival.isEmpty();
  }

  long nextNumber() {
    return nextNumber;
  }

  void addLast(TurnExecution turn) {
    byArrival.addLast(placeOf(turn));
  }

  void addFirst(TurnExecution turn) {
    byArrival.addFirst(placeOf(turn));
  }

  private Place placeOf(TurnExecution turn) {
    var place = new Place(turn, turn.ticket().sinceNanos(), nextNumber++);
    byAge.add(place);
    return place;
  }

  Place first() {
    return byArrival.getFirst();
  }

  Place oldest() {
    return byAge.getFirst();
  }

  TurnExecution take(Place place) {
    byArrival.remove(place);
    byAge.remove(place);
    return place.turn;
  }
}
