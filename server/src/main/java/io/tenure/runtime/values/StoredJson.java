package io.tenure.runtime.values;

import io.tenure.api.spi.ExactNumberParser;
import io.tenure.api.spi.JsonMapping;
import java.lang.reflect.Type;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads values that are stored as JSON text, as early releases stored them all. Like {@link
 * ValueReader} it refuses what the type has no place for, as far as JSON shows that.
 */
final class StoredJson {
  private static final JsonMapper MAPPER =
      JsonMapping.VALUES
          .rebuild()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addModule(
              new SimpleModule("stored").setDeserializerModifier(new SkipComputedProperties()))
          .build();

  private StoredJson() {}

  static Object read(String json, Type type) {
    try (JsonParser in =
        new ExactNumberParser(MAPPER.createParser(json), /* mayRoundFractions= */ false)) {
      return MAPPER.readValue(in, MAPPER.constructType(type));
    } catch (JacksonException e) {
      throw UnfitValue.of(
          e instanceof UnrecognizedPropertyException
              ? "it is stored, and the class has no such member"
              : "the stored JSON does not fit its type",
          e);
    }
  }

  /** Drops the classes that Jackson remembers. */
  static void clearCaches() {
    MAPPER.clearCaches();
  }

  /** The result of every getter was stored, even where it only follows from the fields. */
  private static final class SkipComputedProperties extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config,
        BeanDescription.Supplier description,
        BeanDeserializerBuilder builder) {
      SerializationConfig writing = MAPPER.serializationConfig();
      for (BeanPropertyDefinition property :
          writing
              .classIntrospectorInstance()
              .forOperation(writing)
              .introspectForSerialization(description.getType(), description.getClassInfo())
              .findProperties()) {
        if (property.hasGetter() && builder.findProperty(property.getFullName()) == null) {
          builder.addIgnorable(property.getName());
        }
      }
      return builder;
    }
  }
}
