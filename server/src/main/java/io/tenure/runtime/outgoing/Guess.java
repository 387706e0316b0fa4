package io.tenure.runtime.outgoing;

/** The kinds of result that a rehearsal invents. A record is made of values of the same kind. */
public enum Guess {
  /** Zero, false or null. */
  NULLS,
  /** Zero, false, an empty container, or the last constant or variant. Only a text is null. */
  ZEROS,
  /** One, true, "1", an empty container, or the first constant or variant. */
  ONES,
  /** The same, but numbers are large, and a container has one element. */
  PLENTY
}
