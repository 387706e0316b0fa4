package io.tenure.api.spi;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/**
 * Reads an enum, or one of the JDK's types that are text in JSON, such as a UUID or a URI. Jackson
 * would drop spaces around the text, take an empty one for null, and take a number or a boolean for
 * its spelling.
 */
final class WholeTextReader extends DelegatingDeserializer {
  WholeTextReader(ValueDeserializer<?> standard) {
    super(standard);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new WholeTextReader(standard);
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) {
    if (!mayBeConverted(in) || SavedJson.isReadBy(context)) {
      return super.deserialize(in, context);
    }
    String text = in.hasToken(JsonToken.VALUE_STRING) ? in.getString() : null;
    Object value = text == null ? null : super.deserialize(in, context);
    return value != null && JsonMapping.VALUES.valueToTree(value).asString("").equals(text)
        ? value
        : context.reportInputMismatch(this, "it would change");
  }

  private boolean mayBeConverted(JsonParser in) {
    if (in.hasToken(JsonToken.VALUE_STRING)) {
      String text = in.getString();
      return text.isEmpty() || !text.equals(text.trim());
    }
    // Jackson refuses these for an enum, unless its author has given the constants such values.
    return !handledType().isEnum()
        && (in.currentToken().isNumeric() || in.currentToken().isBoolean());
  }
}
