package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.UTF8JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/**
 * Lets an {@link Unread} collection write itself, unless an annotation or the generator has a say
 * in its JSON. Then it is decoded, and written like any other.
 */
final class UnreadWriters extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueSerializer<?> modifyCollectionSerializer(
      SerializationConfig config,
      CollectionType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> standard) {
    return writerOf(type, standard);
  }

  @Override
  public ValueSerializer<?> modifyMapSerializer(
      SerializationConfig config,
      MapType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> standard) {
    return writerOf(type, standard);
  }

  private static ValueSerializer<?> writerOf(JavaType type, ValueSerializer<?> standard) {
    return type.isTypeOrSubTypeOf(Unread.class)
        ? new Writer(standard, /* isPlain= */ true)
        : standard;
  }

  private static final class Writer extends DelegatingSerializer {
    /** Whether no annotation has changed the standard writer. */
    private final boolean isPlain;

    Writer(ValueSerializer<?> standard, boolean isPlain) {
      super(standard);
      this.isPlain = isPlain;
    }

    /** A writer answers with null if a change does not concern it. */
    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> changed) {
      return changed == null ? null : new Writer(changed, /* isPlain= */ false);
    }

    @Override
    public ValueSerializer<?> createContextual(SerializationContext context, BeanProperty place) {
      return new Writer(
          context.handleSecondaryContextualization(_delegatee, place),
          isPlain && (place == null || !isAnnotated(place)));
    }

    private static boolean isAnnotated(BeanProperty place) {
      return place.getMember() == null
          || LossGuard.isAnnotated(place.getMember())
          || place.getContextAnnotation(JsonInclude.class) != null
          || place.getContextAnnotation(JsonFormat.class) != null;
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
      var unread = (Unread) value;
      if (!isPlain || !writesPlainBytes(out) || !unread.tryToWrite(out, context)) {
        _delegatee.serialize(unread.decoded(), out, context);
      }
    }

    private static boolean writesPlainBytes(JsonGenerator out) {
      return out instanceof UTF8JsonGenerator
          && out.getPrettyPrinter() == null
          && out.getCharacterEscapes() == null
          && out.getHighestNonEscapedChar() == 0;
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator out, SerializationContext context, TypeSerializer names) {
      _delegatee.serializeWithType(Unread.decoded(value), out, context, names);
    }
  }
}
