package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.lang.reflect.Field;
import java.util.List;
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
    return value != null && standsFor(text, value)
        ? value
        : context.reportInputMismatch(this, "it would change");
  }

  /** Merging replaces such a value, and would otherwise go round the check. */
  @Override
  public Object deserialize(JsonParser in, DeserializationContext context, Object earlier) {
    return deserialize(in, context);
  }

  private static boolean standsFor(String text, Object value) {
    return JsonMapping.VALUES.valueToTree(value).asString("").equals(text)
        || (value instanceof Enum<?> constant && isDeclaredFor(text, constant));
  }

  /** The author may give a constant further names, or let it stand for every unknown one. */
  private static boolean isDeclaredFor(String text, Enum<?> constant) {
    try {
      Field field = constant.getDeclaringClass().getField(constant.name());
      JsonAlias aliases = field.getAnnotation(JsonAlias.class);
      return field.isAnnotationPresent(JsonEnumDefaultValue.class)
          || (aliases != null && List.of(aliases.value()).contains(text));
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException("every constant is a field of its enum", e);
    }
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
