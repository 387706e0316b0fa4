package io.tenure.runtime.outgoing;

/** The kinds of result that a rehearsal invents. */
public enum Guess {
  /** Zero, false or null. */
  ZEROS,
  /** One, true, "1", an empty container, the first constant or variant, or a record of these. */
  ONES,
  /** The same, but a container has one element. */
  FILLED
}
