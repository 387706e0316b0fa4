package io.tenure.runtime.values;

import io.tenure.api.spi.RefusedMember;
import io.tenure.api.spi.WholeReading;
import java.lang.reflect.Type;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/**
 * Reads values that are stored as JSON text, as early releases stored them all. Like {@link
 * ValueReader} it refuses what the type has no place for, as far as JSON shows that.
 */
final class StoredJson {
  private StoredJson() {}

  static Object read(String json, Type type) {
    return explained(() -> WholeReading.readStored(json, type, SentDefaults.RULE));
  }

  /** For JSON from another object, which has no say in the members that a class keeps out of it. */
  static Object readSent(String json, Type type) {
    return explained(() -> WholeReading.read(json, type, SentDefaults.RULE));
  }

  private static Object explained(Supplier<Object> reading) {
    try {
      return reading.get();
    } catch (RefusedMember e) {
      throw UnfitValue.of("it " + e.predicate(), e);
    } catch (JacksonException e) {
      throw UnfitValue.of(
          e instanceof UnrecognizedPropertyException
              ? "it is stored, and the class has no such member"
              : "the stored JSON does not fit its type",
          e);
    }
  }

  /** Drops the classes that Jackson remembers. */
  static void clearCaches() {
    WholeReading.clearCaches();
  }
}
