package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonTypeName;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.util.NameTransformer;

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
    return super.deserialize(checked(in, context), context);
  }

  /** For a member that has {@code @JsonMerge}. */
  @Override
  public Object deserialize(JsonParser in, DeserializationContext context, Object earlier) {
    return super.deserialize(checked(in, context), context, earlier);
  }

  private JsonParser checked(JsonParser in, DeserializationContext context) {
    if (!in.hasToken(JsonToken.START_OBJECT)) {
      return in;
    }
    JsonParser object = Lookahead.parserFor(in, context);
    String name = Lookahead.at(object).variantName();
    if (name != null && !fits(name, context)) {
      return context.reportInputMismatch(
          this, "'%s' must be %s", SealedTypes.MEMBER, handledType().getSimpleName());
    }
    return object;
  }

  private boolean fits(String name, DeserializationContext context) {
    JsonTypeName chosen = handledType().getAnnotation(JsonTypeName.class);
    return name.equals(handledType().getSimpleName())
        || (chosen != null && name.equals(chosen.value()))
        || (SavedJson.isReadBy(context) && !SealedTypes.hasSibling(handledType(), name));
  }
}
