package io.tenure.api.spi;

import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;

/**
 * A list or map of stored rows, which are decoded only when code looks at them. It stands for an
 * ArrayList or a LinkedHashMap, so whatever goes by a value's class has to ask for that.
 */
public interface Unread {
  /** Returns the value itself, or the collection for which it stands. */
  static Object decoded(Object value) {
    return value instanceof Unread unread ? unread.decoded() : value;
  }

  /** Decodes all rows. From then on every use of this is passed to the result. */
  Object decoded();

  /** Whether {@link #decoded} has been called. If not, it has just the rows that were read. */
  boolean isDecoded();

  /**
   * Writes the JSON that the decoded collection would have, in a place without annotations. It
   * returns false instead if it {@link #isDecoded}.
   */
  boolean tryToWrite(JsonGenerator out, SerializationContext context);
}
