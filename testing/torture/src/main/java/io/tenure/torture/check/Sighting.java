package io.tenure.torture.check;

import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Frame;

/**
 * Proof that an object was at some version at some moment between two times. A counter's version is
 * its value, and a room's is the number of its last event.
 *
 * @param operation what made or read that version; null for an event on a socket
 */
record Sighting(
    long version, long fromMicros, long untilMicros, Operation operation, Entry evidence) {
  static Sighting of(Operation operation, long version) {
    return new Sighting(
        version, operation.fromMicros(), operation.untilMicros(), operation, operation.witness());
  }

  /** An event may have been made at any time before it arrived. */
  static Sighting of(Frame event) {
    return new Sighting(event.seq(), Long.MIN_VALUE, event.atMicros(), null, event);
  }

  boolean writes() {
    return operation != null && operation.writes();
  }

  /** Its place in the total order: the write of a version comes just before its reads. */
  long position() {
    return 2 * version + (writes() ? 0 : 1);
  }
}
