package io.tenure.api.spi;

import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.util.Converter;

/**
 * Reads a value class that is a variant of a sealed type. It is an object with the variant's name
 * and its one property. Where the variant itself is declared, the value inside will do as well.
 */
final class KotlinVariantReader extends ValueDeserializer<Object> {
  private final KotlinValueClass valueClass;
  private final JavaType variant;
  private final String property;
  private final Converter<Object, Object> boxing;

  KotlinVariantReader(KotlinValueClass valueClass, JavaType variant) {
    this.valueClass = valueClass;
    this.variant = variant;
    this.property = valueClass.property();
    this.boxing = valueClass.reading(variant);
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) {
    if (!in.hasToken(JsonToken.START_OBJECT)) {
      return readInside(in, context);
    }
    JsonParser object = Lookahead.parserFor(in, context);
    Lookahead ahead = Lookahead.at(object);
    if (!variant.getRawClass().getSimpleName().equals(ahead.variantName())) {
      return readInside(object, context);
    }
    if (!Set.copyOf(ahead.names()).equals(Set.of(SealedTypes.MEMBER, property))) {
      throw new RefusedMember(context, variant.getRawClass(), property, "must be the only member");
    }
    Object value = null;
    for (String name = object.nextName(); name != null; name = object.nextName()) {
      boolean isNull = object.nextToken() == JsonToken.VALUE_NULL;
      if (name.equals(property)) {
        value = isNull ? valueClass.holdingNull() : readInside(object, context);
      }
    }
    if (value == null) {
      throw new RefusedMember(context, variant.getRawClass(), property, "may not be null");
    }
    return value;
  }

  private Object readInside(JsonParser in, DeserializationContext context) {
    return boxing.convert(
        context, context.readValue(in, boxing.getInputType(context.getTypeFactory())));
  }
}
