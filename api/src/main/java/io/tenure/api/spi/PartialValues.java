package io.tenure.api.spi;

import java.util.function.Function;
import tools.jackson.databind.ObjectWriter;

/**
 * Keeps a value that was read without one of its stored members from becoming a {@code Json}, which
 * could then be stored in its place. Only the host knows such values. Any thread may use this.
 */
public final class PartialValues {
  /** Null until the host has read such a value, so that nobody pays for the check before then. */
  private static volatile Function<Object, RuntimeException> refusals;

  private PartialValues() {}

  /** The function returns the exception for a partial record or class, and null for a whole one. */
  public static void refuseBy(Function<Object, RuntimeException> function) {
    refusals = function;
  }

  /** Returns the value's JSON, or throws the host's exception if a part of it is partial. */
  public static String textOfWhole(Object value) {
    Function<Object, RuntimeException> check = refusals;
    if (check == null) {
      return JsonMapping.VALUES.writeValueAsString(value);
    }
    // Jackson would wrap an exception that is thrown while it writes.
    var first = new RuntimeException[1];
    ObjectWriter writer =
        GetterMarks.addedBy(
            JsonMapping.VALUES.writer(),
            part -> first[0] = first[0] != null ? first[0] : check.apply(part));
    String text = writer.writeValueAsString(value);
    if (first[0] != null) {
      throw first[0];
    }
    return text;
  }
}
