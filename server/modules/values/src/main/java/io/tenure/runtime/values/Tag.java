package io.tenure.runtime.values;

/**
 * The byte that starts each value and says what follows. This is a stored format: numbers may be
 * added, but never changed or reused.
 *
 * <p>Counts and lengths are variable-length integers. Whole numbers are too, in zigzag form.
 */
final class Tag {
  static final int NULL = 0;
  static final int FALSE = 1;
  static final int TRUE = 2;
  static final int BYTE = 3;
  static final int SHORT = 4;
  static final int INT = 5;
  static final int LONG = 6;
  static final int CHAR = 7;

  /** The bits of the number, so that NaN and negative zero need no special case. */
  static final int FLOAT = 8;

  static final int DOUBLE = 9;

  /** A length, and UTF-8. */
  static final int STRING = 10;

  /** A count, and UTF-16 code units: for text with half a surrogate pair, which UTF-8 lacks. */
  static final int UTF16_STRING = 11;

  /** A length, and the bytes. */
  static final int BYTES = 12;

  /** The id of a {@link Conversion}, and the simpler value that stands for this one. */
  static final int CONVERTED = 13;

  /** The constant's name. */
  static final int ENUM = 14;

  /** A record or a plain class: a count, and for each member its name and its value. */
  static final int STRUCT = 15;

  /** A count, and the elements. */
  static final int ARRAY = 16;

  /** The id of a {@link Container}, its comparator if it sorts, a count, and the elements. */
  static final int CONTAINER = 17;

  /** The name of a class other than the declared one, and then a value of that class. */
  static final int SUBTYPE = 18;

  /** The offset of an earlier value, which is the very same mutable object as this one. */
  static final int REFERENCE = 19;

  /**
   * JSON text up to the end, as an import gives it for a version after the first. It is only ever
   * the whole value. From format 6 on.
   */
  static final int JSON = 20;

  /** The same for an edited value that {@link ValueJson} has shown. {@link ShownJson} reads it. */
  static final int SHOWN_JSON = 21;

  /** Added to the tag of a value to which a {@link #REFERENCE} points. */
  static final int REFERENCED = 0x40;

  private Tag() {}
}
