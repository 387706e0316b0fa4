package io.tenure.runtime.outgoing;

import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.SavedJson;
import io.tenure.api.spi.WholeReading;
import io.tenure.runtime.loading.JarLoader;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.ClassUtil;

/**
 * Reads the effects that version d105f5d5 saved with a subclass in place of a declared class. It
 * wrote the subclass's members, but not its name. So this looks for the one subclass that would be
 * written in just that way.
 */
final class UnnamedSubclasses {
  private final JsonMapper mapper =
      JsonMapping.VALUES
          .rebuild()
          .defaultAttributes(SavedJson.MARK)
          .addModule(new SimpleModule("unnamed subclasses").setDeserializerModifier(new Search()))
          .build();

  /** Returns null unless there is one such value, and it is whole. */
  <T> T read(String json, Class<T> type) {
    return type.cast(ifWrittenAs(json, () -> mapper.readValue(json, type)));
  }

  private static Object ifWrittenAs(String json, Supplier<Object> reading) {
    try {
      Object value = reading.get();
      return WholeReading.isWrittenAs(value, json) ? value : null;
    } catch (JacksonException | IllegalArgumentException _) {
      return null;
    }
  }

  private static Stream<Class<?>> subclassesOf(Class<?> type) {
    Stream<Class<?>> known =
        type.getClassLoader() instanceof JarLoader jars
            ? jars.subclassesOf(type).stream()
            : Arrays.stream(type.getNestHost().getNestMembers());
    return known.filter(it -> it != type && type.isAssignableFrom(it));
  }

  private static final class Search extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> plain) {
      Class<?> type = bean.getBeanClass();
      boolean mayBeExtended = !Modifier.isFinal(type.getModifiers()) && !ClassUtil.isJDKClass(type);
      return mayBeExtended ? new Reader(plain, type) : plain;
    }
  }

  private static final class Reader extends DelegatingDeserializer {
    private final Class<?> declared;

    Reader(ValueDeserializer<?> plain, Class<?> declared) {
      super(plain);
      this.declared = declared;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> plain) {
      return new Reader(plain, declared);
    }

    /** The result is null if no class fits, or several do that do not extend one of them. */
    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      JsonNode tree = context.readTree(in);
      String json = tree.toString();
      JsonParser again = context.treeAsTokens(tree);
      again.nextToken();
      Object plain = ifWrittenAs(json, () -> super.deserialize(again, context));
      if (plain != null) {
        return plain;
      }
      List<Object> fits =
          subclassesOf(declared)
              .map(type -> ifWrittenAs(json, () -> context.readTreeAsValue(tree, type)))
              .filter(Objects::nonNull)
              .toList();
      return fits.stream()
          .filter(general -> fits.stream().allMatch(general.getClass()::isInstance))
          .findFirst()
          .orElse(null);
    }
  }
}
