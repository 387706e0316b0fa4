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

  public static final String INVALID_DATE = "invalid Date";
  public static final String NO_PROTOTYPE = "object without a prototype";

  /** A null beside an {@code Optional} or the like, which is shown as null if it is empty. */
  public static final String NULL = "null";

  private static final String UNSET = "unset ";
  private static final String BETWEEN = " at ";

  /**
   * Every member of that name had its empty default, so that older code may drop it. The note names
   * that default, since an edit may put another empty value in its place.
   */
  static Unshown unset(String member, String json) {
    // Many tools write 0.0 back as 0.
    return new Unshown(UNSET + (json.equals("0.0") ? "0" : json), member);
  }

  /** The reverse of {@link #toString}. Empty for any other note. */
  public static Optional<Unshown> parse(String note) {
    int end = note.indexOf(BETWEEN);
    return end > 0 && Character.isLetter(note.charAt(0))
        ? Optional.of(new Unshown(note.substring(0, end), note.substring(end + BETWEEN.length())))
        : Optional.empty();
  }

  public boolean isBeyondAnyType() {
    return List.of(SHARED, ORDER, SUBTYPE, CONSTANT, NULL_KEY, INVALID_DATE, NO_PROTOTYPE)
        .contains(kind);
  }

  /** Whether a part that has no declared type would come back as something else. */
  public boolean needsAType() {
    return !kind.startsWith(UNSET) && !kind.equals(NULL);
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
