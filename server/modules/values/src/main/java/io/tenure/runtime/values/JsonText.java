package io.tenure.runtime.values;

import io.tenure.runtime.Limits;
import java.util.HexFormat;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.json.JsonFactory;

/** Passes JSON on as text, so that no number is rounded and no string changed on the way. */
public final class JsonText {
  /** Its parsers take whatever an object may have stored. */
  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Limits.VALUE_BYTES)
                  .maxNumberLength(Limits.VALUE_BYTES)
                  .maxNameLength(Limits.VALUE_BYTES)
                  .maxStringLength(4 * Limits.VALUE_BYTES)
                  .build())
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .build();

  private JsonText() {}

  /** The same value without white space. Empty unless the text is one whole value. */
  public static Optional<String> compact(String text) {
    try (JsonParser in = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      if (in.nextToken() == null) {
        return Optional.empty();
      }
      String value = ofValueAt(in);
      return in.nextToken() == null ? Optional.of(value) : Optional.empty();
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  /** Reads the value at which the parser stands, and leaves it at that value's last token. */
  public static String ofValueAt(JsonParser in) {
    var text = new StringBuilder();
    boolean needsComma = false;
    int depth = 0;
    for (JsonToken token = in.currentToken(); ; token = in.nextToken()) {
      text.append(needsComma && !token.isStructEnd() ? "," : "");
      switch (token) {
        case PROPERTY_NAME -> quote(in.getString(), text).append(':');
        case VALUE_STRING -> quote(in.getString(), text);
        default -> text.append(in.getString());
      }
      needsComma = token.isScalarValue() || token.isStructEnd();
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (depth == 0) {
        return text.toString();
      }
    }
  }

  /**
   * Half of a surrogate pair is escaped, since UTF-8 has no form for it. So are the characters that
   * some readers take for the end of a line.
   */
  public static StringBuilder quote(String string, StringBuilder text) {
    text.append('"');
    int start = 0;
    for (int at = 0; at < string.length(); at++) {
      char unit = string.charAt(at);
      if (Character.isHighSurrogate(unit)
          && Character.isSupplementaryCodePoint(string.codePointAt(at))) {
        at++;
      } else if (Character.isSurrogate(unit) || unit == 0x85 || unit == 0x2028 || unit == 0x2029) {
        JsonStringEncoder.getInstance().quoteAsString(string.substring(start, at), text);
        text.append("\\u").append(HexFormat.of().toHexDigits(unit));
        start = at + 1;
      }
    }
    JsonStringEncoder.getInstance().quoteAsString(string.substring(start), text);
    return text.append('"');
  }
}
