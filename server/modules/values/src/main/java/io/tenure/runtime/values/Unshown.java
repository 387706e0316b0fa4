package io.tenure.runtime.values;

import java.util.List;
import java.util.Optional;

/**
 * A part of a stored value whose JSON looks like something else, as a time looks like text.
 *
 * @param place the name of the nearest member that holds it. In Java an {@link #ELEMENT} follows
 *     for each container in between
 */
public record Unshown(String kind, String place) {
  /** The place of what lies in no member. */
  public static final String WHOLE = "value";

  public static final String ELEMENT = "[]";

  /** No declared type says what these kinds were. */
  static final String SHARED = "sharing";

  static final String ORDER = "ordering";
  static final String SUBTYPE = "subtype";
  static final String CONSTANT = "constant";
  static final String NULL_KEY = "null key";

  private static final String BETWEEN = " at ";

  /** The reverse of {@link #toString}. Empty for any other note. */
  public static Optional<Unshown> parse(String note) {
    int end = note.indexOf(BETWEEN);
    return end > 0 && Character.isLetter(note.charAt(0))
        ? Optional.of(new Unshown(note.substring(0, end), note.substring(end + BETWEEN.length())))
        : Optional.empty();
  }

  public boolean isBeyondAnyType() {
    return List.of(SHARED, ORDER, SUBTYPE, CONSTANT, NULL_KEY).contains(kind);
  }

  /** Continues a sentence about the value or a part of it. */
  public String objection() {
    return "had \"%s\", which neither JSON nor its type shows. Change it by a method, or remove that note"
        .formatted(this);
  }

  @Override
  public String toString() {
    return kind + BETWEEN + place;
  }
}
