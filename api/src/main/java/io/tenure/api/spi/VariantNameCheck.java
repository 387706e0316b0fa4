package io.tenure.api.spi;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.util.NameTransformer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reads a value whose declared type is one variant of a sealed type. Its {@code "@type"} may be
 * absent, but must not name anything else. {@link SavedJson} may have a name that no variant has
 * now, since the class may have been renamed.
 */
final class VariantNameCheck extends DelegatingDeserializer {
  VariantNameCheck(ValueDeserializer<?> standard) {
    super(standard);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new VariantNameCheck(standard);
  }

  /** An unwrapped value shares its members with its parent, so the name may be the parent's. */
  @Override
  @SuppressWarnings("unchecked") // Jackson's own readers of beans are readers of Object.
  public ValueDeserializer<Object> unwrappingDeserializer(
      DeserializationContext context, NameTransformer names) {
    return (ValueDeserializer<Object>) getDelegatee().unwrappingDeserializer(context, names);
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) {
    if (!in.hasToken(JsonToken.START_OBJECT)) {
      return super.deserialize(in, context);
    }
    TokenBuffer tokens = context.bufferAsCopyOfValue(in);
    JsonParser members = tokens.asParserOnFirstToken(context);
    for (String member = members.nextName(); member != null; member = members.nextName()) {
      boolean isText = members.nextToken() == JsonToken.VALUE_STRING;
      if (member.equals(SealedTypes.MEMBER) && !fits(isText ? members.getString() : "", context)) {
        return context.reportInputMismatch(
            this, "'%s' must be %s", SealedTypes.MEMBER, handledType().getSimpleName());
      }
      members.skipChildren();
    }
    return super.deserialize(tokens.asParserOnFirstToken(context, in), context);
  }

  private boolean fits(String name, DeserializationContext context) {
    return name.equals(handledType().getSimpleName())
        || (SavedJson.isReadBy(context) && !SealedTypes.hasSibling(handledType(), name));
  }
}
