package io.tenure.api;

import io.tenure.api.spi.ExactNumberParser;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.PartialValues;
import io.tenure.api.spi.SavedJson;
import io.tenure.api.spi.SurrogateEscapes;
import io.tenure.api.spi.WholeReading;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * Any JSON value, immutable: for what an object keeps and passes on without minding its shape.
 * JSON's {@code null} is Java's.
 *
 * <p>Numbers are kept digit for digit, however large. Equality is by meaning: the order of members
 * does not matter, and {@code 1} equals {@code 1.0}.
 */
@JsonSerialize(using = JsonText.Writer.class)
@JsonDeserialize(using = JsonText.Reader.class)
public final class Json {
  private final String text;

  Json(String compactText) {
    this.text = compactText;
  }

  /**
   * Reads JSON text.
   *
   * @throws IllegalArgumentException if it is not one JSON value
   */
  public static Json parse(String text) {
    return read(text, Json.class);
  }

  /**
   * The JSON that a caller would get for this record, list, map, string or number. It throws if the
   * value was read without a member that a newer jar has stored.
   */
  public static Json of(Object value) {
    return parse(PartialValues.textOfWhole(value));
  }

  /**
   * Reads the whole of this as a Java value. To read only some members, annotate the type with
   * {@code @JsonIgnoreProperties(ignoreUnknown = true)}.
   *
   * @throws IllegalArgumentException if it does not fit the type, or has a member that the type
   *     lacks
   */
  @SuppressWarnings("unchecked") // Class.cast would refuse the wrapper of a primitive type.
  public <T> T as(Class<T> type) {
    try {
      return (T)
          WholeReading.read(SurrogateEscapes.resolve(text), type, /* mayRoundFractions= */ true);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
  }

  /** As {@link #as}, but leaves out the members that the type lacks. */
  <T> T partAs(Class<T> type) {
    return read(text, type);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Json that
        && (text.equals(that.text) || JsonMeaning.of(text).equals(JsonMeaning.of(that.text)));
  }

  @Override
  public int hashCode() {
    return JsonMeaning.of(text).hashCode();
  }

  /** The value as compact JSON text. */
  @Override
  public String toString() {
    return text;
  }

  private static <T> T read(String text, Class<T> type) {
    try (JsonParser in =
        new ExactNumberParser(
            JsonMapping.VALUES.createParser(SurrogateEscapes.resolve(text)),
            /* mayRoundFractions= */ true)) {
      return JsonMapping.VALUES.reader(SavedJson.MARK).forType(type).readValue(in);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
  }
}
