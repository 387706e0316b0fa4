package io.tenure.api.spi;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.AbstractDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.introspect.VirtualAnnotatedMember;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.VirtualBeanPropertyWriter;
import tools.jackson.databind.util.SimpleBeanPropertyDefinition;

/**
 * Lets sealed types travel as JSON without annotations. Each variant has a member {@code "@type"}
 * with its simple name, wherever it appears. Jackson's own polymorphism goes by the declared type,
 * and so would leave the name out of an event, or of a list whose element type was erased. A type
 * that has {@code @JsonTypeInfo} is left to Jackson and {@link AnnotatedVariants}.
 */
final class SealedTypes {
  static final String MEMBER = "@type";

  /** The direct subtypes of each sealed type. Any other type has none. */
  private static final ClassValue<List<Class<?>>> PERMITTED =
      new ClassValue<>() {
        @Override
        protected List<Class<?>> computeValue(Class<?> type) {
          return type.isSealed()
              ? List.of(type.getPermittedSubclasses())
              : KotlinClasses.sealedSubtypesOf(type);
        }
      };

  private SealedTypes() {}

  static JacksonModule module() {
    return new SimpleModule("sealed types")
        .setSerializerModifier(new Writing())
        .setDeserializerModifier(new Reading());
  }

  static boolean needsName(MapperConfig<?> config, AnnotatedClass type) {
    return isVariant(type.getRawType())
        && config.getAnnotationIntrospector().findPolymorphicTypeInfo(config, type) == null;
  }

  private static boolean isVariant(Class<?> type) {
    return sealedParentsOf(type).findAny().isPresent();
  }

  private static Stream<Class<?>> sealedParentsOf(Class<?> type) {
    return Stream.<Class<?>>concat(
            Stream.of(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
        .filter(Objects::nonNull)
        .filter(parent -> !PERMITTED.get(parent).isEmpty());
  }

  /** Whether another variant of any sealed type above this one has that name. */
  static boolean hasSibling(Class<?> variant, String name) {
    return sealedParentsOf(variant)
        .anyMatch(
            parent ->
                variantsOf(parent).anyMatch(each -> each.getSimpleName().equals(name))
                    || hasSibling(parent, name));
  }

  private static Stream<Class<?>> variantsOf(Class<?> type) {
    if (type.isEnum() || !Modifier.isAbstract(type.getModifiers())) {
      return Stream.of(type);
    }
    return PERMITTED.get(type).stream().flatMap(SealedTypes::variantsOf);
  }

  private static final class Writing extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public List<BeanPropertyWriter> orderProperties(
        SerializationConfig config,
        BeanDescription.Supplier bean,
        List<BeanPropertyWriter> members) {
      if (!needsName(config, bean.getClassInfo())) {
        return members;
      }
      JavaType text = config.constructType(String.class);
      var member =
          new VirtualAnnotatedMember(bean.getClassInfo(), bean.getBeanClass(), MEMBER, text);
      var all = new ArrayList<>(members);
      all.addFirst(
          new NameWriter(
              SimpleBeanPropertyDefinition.construct(config, member), bean.getClassInfo(), text));
      return all;
    }
  }

  private static final class NameWriter extends VirtualBeanPropertyWriter {
    NameWriter(BeanPropertyDefinition definition, AnnotatedClass owner, JavaType type) {
      super(definition, owner.getAnnotations(), type);
    }

    @Override
    protected Object value(Object bean, JsonGenerator out, SerializationContext context) {
      return bean.getClass().getSimpleName();
    }

    @Override
    public VirtualBeanPropertyWriter withConfig(
        MapperConfig<?> config,
        AnnotatedClass owner,
        BeanPropertyDefinition property,
        JavaType type) {
      return this;
    }
  }

  private static final class Reading extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        BeanDeserializerBuilder builder) {
      if (needsName(config, bean.getClassInfo())) {
        builder.addIgnorable(MEMBER);
      }
      return builder;
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        ValueDeserializer<?> standard) {
      // A creator that takes the whole value may have a use of its own for the member.
      if (standard instanceof BeanDeserializerBase members
          && !members.getValueInstantiator().canCreateUsingDelegate()
          && needsName(config, bean.getClassInfo())) {
        return new VariantNameCheck(standard);
      }
      boolean isOurs =
          standard instanceof AbstractDeserializer
              && !PERMITTED.get(bean.getBeanClass()).isEmpty()
              && config
                      .getAnnotationIntrospector()
                      .findPolymorphicTypeInfo(config, bean.getClassInfo())
                  == null;
      return isOurs ? new VariantReader(bean.getType()) : standard;
    }
  }

  private static final class VariantReader extends ValueDeserializer<Object> {
    private final JavaType sealed;
    private final List<Class<?>> variants;

    VariantReader(JavaType sealed) {
      this.sealed = sealed;
      this.variants = variantsOf(sealed.getRawClass()).distinct().toList();
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      if (in.hasToken(JsonToken.VALUE_STRING)) {
        return context.readValue(in, theOnly(enumsWith(in.getString()), context));
      }
      boolean isObject = in.hasToken(JsonToken.START_OBJECT);
      JsonParser value = isObject ? Lookahead.parserFor(in, context) : in;
      String name = isObject ? Lookahead.at(value).variantName() : null;
      return context.readValue(
          value,
          theOnly(variants.stream().filter(each -> each.getSimpleName().equals(name)), context));
    }

    private Stream<Class<?>> enumsWith(String constant) {
      return variants.stream()
          .filter(Class::isEnum)
          .filter(
              type ->
                  Arrays.stream(type.getEnumConstants())
                      .anyMatch(each -> each.toString().equals(constant)));
    }

    private JavaType theOnly(Stream<Class<?>> candidates, DeserializationContext context) {
      List<Class<?>> matches = candidates.toList();
      if (matches.size() != 1) {
        return context.reportInputMismatch(sealed, "'%s' must name one variant", MEMBER);
      }
      return context.constructSpecializedType(sealed, matches.getFirst());
    }
  }
}
