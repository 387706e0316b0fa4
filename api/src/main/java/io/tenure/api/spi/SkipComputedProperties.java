package io.tenure.api.spi;

import java.util.HashSet;
import java.util.Set;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.module.SimpleModule;

/** The result of every getter is written, even where it only follows from the fields. */
final class SkipComputedProperties extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  private final boolean sparesWhatCanBeRead;

  private SkipComputedProperties(boolean sparesWhatCanBeRead) {
    this.sparesWhatCanBeRead = sparesWhatCanBeRead;
  }

  /** For JSON that the same class is likely to have written. */
  static SimpleModule always() {
    return new SimpleModule("whole").setDeserializerModifier(new SkipComputedProperties(false));
  }

  /** For arguments, which a map or another jar's class may have written. */
  static SimpleModule unlessAnAliasOrAnAnySetterTakesThem() {
    return new SimpleModule("whole").setDeserializerModifier(new SkipComputedProperties(true));
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      BeanDeserializerBuilder builder) {
    Set<PropertyName> aliases = new HashSet<>();
    if (sparesWhatCanBeRead) {
      if (builder.getAnySetter() != null) {
        return builder;
      }
      builder.getProperties().forEachRemaining(it -> aliases.addAll(it.findAliases(config)));
    }
    SerializationConfig writing = JsonMapping.VALUES.serializationConfig();
    for (BeanPropertyDefinition property :
        writing
            .classIntrospectorInstance()
            .forOperation(writing)
            .introspectForSerialization(description.getType(), description.getClassInfo())
            .findProperties()) {
      PropertyName name = property.getFullName();
      if (property.hasGetter() && builder.findProperty(name) == null && !aliases.contains(name)) {
        builder.addIgnorable(property.getName());
      }
    }
    return builder;
  }
}
