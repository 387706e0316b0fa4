package io.tenure.api.spi;

import io.tenure.api.Json;
import java.lang.reflect.Type;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads JSON as a type that must have a place for every member of it. Members may be absent. Any
 * {@link Json} may have been stored or sent, so all of it counts as {@link SavedJson}.
 */
public final class WholeReading {
  private static final JsonMapper MAPPER =
      JsonMapping.VALUES
          .rebuild()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .defaultAttributes(SavedJson.MARK)
          .addHandler(new AddedNulls())
          .build();

  private static final JsonMapper WITH_IGNORED_MEMBERS =
      MAPPER.rebuild().annotationIntrospector(new JsonMapping.WithIgnoredMembers()).build();

  private WholeReading() {}

  /**
   * Returns the value. The type's own serializer may write members that only follow from others, so
   * unknown ones are let through if writing the value gives the same JSON again.
   *
   * @throws JacksonException if the type would change or lose a part of it
   */
  public static Object read(String json, Type type, boolean mayRoundFractions) {
    return read(MAPPER.reader(), json, type, mayRoundFractions);
  }

  /** The same, for what an object has stored or sent. It rounds nothing. */
  public static Object read(String json, Type type, AbsentMembers rule) {
    ObjectReader reader = MAPPER.reader().withAttribute(AbsentMembers.class, rule);
    return read(reader, json, type, /* mayRoundFractions= */ false);
  }

  /**
   * The same, but a member that an annotation keeps out of JSON gets its value if the JSON has one,
   * as that of an import does. A class may have no mapping at all without that annotation, and is
   * then read with it.
   */
  public static Object readStored(String json, Type type, AbsentMembers rule) {
    try {
      ObjectReader reader = WITH_IGNORED_MEMBERS.reader().withAttribute(AbsentMembers.class, rule);
      return readWith(reader, json, type, /* mayRoundFractions= */ false);
    } catch (JacksonException _) {
      return read(json, type, rule);
    }
  }

  private static Object read(
      ObjectReader reader, String json, Type type, boolean mayRoundFractions) {
    try {
      return readWith(reader, json, type, mayRoundFractions);
    } catch (JacksonException refusal) {
      try {
        Object value =
            readWith(
                JsonMapping.VALUES.reader(SavedJson.MARK),
                json,
                type,
                /* mayRoundFractions= */ true);
        if (isWrittenAs(value, json)) {
          return value;
        }
      } catch (JacksonException | IllegalArgumentException _) {
        // The first refusal says more.
      }
      throw refusal;
    }
  }

  /** Whether the value gives this JSON, now or as version d105f5d5 wrote it. */
  public static boolean isWrittenAs(Object value, String json) {
    Json written = Json.parse(json);
    return Objects.equals(written, AnnotatedVariants.withDeclaredNamesOnly(value))
        || Objects.equals(written, Json.of(value));
  }

  /** Drops the classes that Jackson remembers. */
  public static void clearCaches() {
    MAPPER.clearCaches();
    WITH_IGNORED_MEMBERS.clearCaches();
  }

  private static Object readWith(
      ObjectReader reader, String json, Type type, boolean mayRoundFractions) {
    try (JsonParser in =
        new ExactNumberParser(
            reader.createParser(json), mayRoundFractions, new GetterMarks(() -> json))) {
      return reader.forType(reader.constructType(type)).readValue(in);
    }
  }
}
