package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.introspect.PotentialCreator;
import tools.jackson.databind.introspect.VisibilityChecker;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.StdDateFormat;

/**
 * How arguments, results and events map to JSON. Nothing is guessed, converted or left out: what
 * does not fit is an error. For numbers that takes an {@link ExactNumberParser} too. Any thread may
 * use these.
 */
public final class JsonMapping {
  private static final int MAX_DEPTH = 1_000;

  /**
   * For results, events and {@link io.tenure.api.Json}. Its limits lie well beyond the arguments',
   * so that what was let in can be sent out again inside a larger value. When it reads, members may
   * be absent or unknown; {@link WholeReading} refuses unknown ones.
   */
  public static final JsonMapper VALUES =
      mapper(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE))
          .annotationIntrospector(new Introspector())
          .build();

  /** For what a caller sent, one argument at a time. */
  public static final JsonMapper ARGUMENTS =
      mapper(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH / 2).maxNumberLength(10_000))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .annotationIntrospector(new RequiredUnlessOptional())
          .defaultAttributes(CopyBudget.MARK)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** For what another object wrote, which includes the results of its values' getters. */
  public static final JsonMapper WRITTEN_ARGUMENTS =
      ARGUMENTS.rebuild().defaultAttributes(ComputedMembersReader.WRITTEN_BY_AN_OBJECT).build();

  /** The same, but that object's jar may be older, so a member may be absent, as when stored. */
  public static final JsonMapper SENT_ARGUMENTS =
      WRITTEN_ARGUMENTS
          .rebuild()
          .annotationIntrospector(new Introspector())
          .defaultAttributes(SavedJson.MARK)
          .addHandler(new AddedNulls())
          .build();

  private JsonMapping() {}

  static class Introspector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    /** A pattern that the author chose stays lenient, because a strict reader refuses "yyyy". */
    @Override
    public JsonFormat.Value findFormat(MapperConfig<?> config, Annotated member) {
      JsonFormat.Value format = super.findFormat(config, member);
      return format != null && format.hasPattern() && !format.hasLenient()
          ? format.withLenient(true)
          : format;
    }

    /**
     * A variant that has {@code @JsonSubTypes} of its own does not see the name that its parent
     * gives it. Where the parent is not declared it is written under its default name, which the
     * parent's reader would take for the {@code defaultImpl}. So readers learn that name too.
     */
    @Override
    public List<NamedType> findSubtypes(MapperConfig<?> config, Annotated parent) {
      List<NamedType> listed = super.findSubtypes(config, parent);
      if (listed == null || !(config instanceof DeserializationConfig)) {
        return listed;
      }
      // The listed names come last, so that they win over a default name that is the same.
      return Stream.concat(
              listed.stream()
                  .filter(NamedType::hasName)
                  .flatMap(variant -> defaultNameIfUsed(config, variant.getType()).stream()),
              listed.stream())
          .toList();
    }

    private Optional<NamedType> defaultNameIfUsed(MapperConfig<?> config, Class<?> variant) {
      AnnotatedClass own =
          config
              .classIntrospectorInstance()
              .introspectClassAnnotations(config.constructType(variant));
      JsonTypeInfo.Value style = findPolymorphicTypeInfo(config, own);
      List<NamedType> seen = super.findSubtypes(config, own);
      if (style == null
          || (style.getIdType() != JsonTypeInfo.Id.NAME
              && style.getIdType() != JsonTypeInfo.Id.SIMPLE_NAME)
          || seen == null
          || seen.stream().anyMatch(each -> each.getType() == variant)
          || findTypeName(config, own) != null) {
        return Optional.empty();
      }
      String name =
          style.getIdType() == JsonTypeInfo.Id.SIMPLE_NAME
              ? variant.getSimpleName()
              : variant.getName().substring(variant.getName().lastIndexOf('.') + 1);
      return Optional.of(new NamedType(variant, name));
    }

    @Override
    public String findImplicitPropertyName(MapperConfig<?> config, AnnotatedMember member) {
      String name = super.findImplicitPropertyName(config, member);
      return name == null && member instanceof AnnotatedParameter parameter
          ? Creators.nameOf(parameter)
          : name;
    }

    @Override
    public PotentialCreator findPreferredCreator(
        MapperConfig<?> config,
        AnnotatedClass type,
        List<PotentialCreator> constructors,
        List<PotentialCreator> factories,
        Optional<PotentialCreator> withoutParameters) {
      return Creators.choose(type, constructors, factories);
    }

    @Override
    public Object findSerializationConverter(MapperConfig<?> config, Annotated place) {
      Object chosen = super.findSerializationConverter(config, place);
      return chosen != null
          ? chosen
          : KotlinValueClass.of(place)
              .map(
                  it ->
                      isNamedVariant(config, place)
                          ? it.writingWithName(place.getType())
                          : it.writing(place.getType()))
              .orElse(null);
    }

    @Override
    public Object findDeserializationConverter(MapperConfig<?> config, Annotated place) {
      Object chosen = super.findDeserializationConverter(config, place);
      return chosen != null
          ? chosen
          : KotlinValueClass.of(place)
              .filter(_ -> !isNamedVariant(config, place))
              .map(it -> it.reading(place.getType()))
              .orElse(null);
    }

    @Override
    public Object findDeserializer(MapperConfig<?> config, Annotated place) {
      Object chosen = super.findDeserializer(config, place);
      return chosen != null
              || !isNamedVariant(config, place)
              || super.findDeserializationConverter(config, place) != null
          ? chosen
          : KotlinValueClass.of(place)
              .map(it -> new KotlinVariantReader(it, place.getType()))
              .orElse(null);
    }

    private static boolean isNamedVariant(MapperConfig<?> config, Annotated place) {
      return place instanceof AnnotatedClass type && SealedTypes.needsName(config, type);
    }

    /** Makes private fields members too, unless some of the class's fields are the JDK's. */
    @Override
    public VisibilityChecker findAutoDetectVisibility(
        MapperConfig<?> config, AnnotatedClass type, VisibilityChecker standard) {
      Class<?> base = type.getRawType();
      while (base != null && !ClassUtil.isJDKClass(base)) {
        base = base.getSuperclass();
      }
      return super.findAutoDetectVisibility(
          config,
          type,
          base == Object.class
              ? standard.withFieldVisibility(JsonAutoDetect.Visibility.ANY)
              : standard);
    }
  }

  /** Members that are kept out of JSON are stored all the same, and so are in an export. */
  static final class WithIgnoredMembers extends Introspector {
    private static final long serialVersionUID = 1;

    @Override
    public boolean hasIgnoreMarker(MapperConfig<?> config, AnnotatedMember member) {
      return false;
    }

    @Override
    public JsonProperty.Access findPropertyAccess(MapperConfig<?> config, Annotated member) {
      return null;
    }

    @Override
    public JsonIgnoreProperties.Value findPropertyIgnoralByName(
        MapperConfig<?> config, Annotated place) {
      return super.findPropertyIgnoralByName(config, place).withoutIgnored();
    }
  }

  /** Holds a record's members to the same rule as a method's parameters. */
  private static final class RequiredUnlessOptional extends Introspector {
    private static final long serialVersionUID = 1;

    @Override
    public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      boolean isOptionalInKotlin =
          member instanceof AnnotatedParameter parameter
              && KotlinClasses.primaryConstructorOf(member.getDeclaringClass())
                  .filter(primary -> primary.function().equals(parameter.getOwner().getMember()))
                  .filter(
                      primary ->
                          primary.hasDefault(parameter.getIndex())
                              || primary.isNullable(parameter.getIndex()))
                  .isPresent();
      return member.getRawType() != Optional.class && !isOptionalInKotlin;
    }
  }

  /** Jackson would write it as a Date, without its nanoseconds. */
  private static final class TimestampWriter extends ValueSerializer<Timestamp> {
    @Override
    public void serialize(Timestamp time, JsonGenerator out, SerializationContext context) {
      out.writeString(ExactWriters.textOf(time));
    }
  }

  private static JsonMapper.Builder mapper(StreamReadConstraints.Builder limits) {
    JsonFactory settings =
        JsonFactory.builder()
            .streamReadConstraints(limits.build())
            .streamWriteConstraints(
                StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            // Turns run on a few long-lived threads.
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();
    JsonMapper.Builder builder =
        JsonMapper.builder(new ForgetfulJsonFactory(settings))
            .disable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
            .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
            .accessorNaming(new ComponentsFirst())
            .deserializationContexts(new ExactBuffers())
            .serializationContexts(new AnnotatedVariants())
            // Jackson asks the modifier that was added first after all the others.
            .addModule(
                new SimpleModule("user classes").setDeserializerModifier(new UserClassReaders()))
            .addModule(SealedTypes.module())
            .addModule(new SimpleModule("unread rows").setSerializerModifier(new UnreadWriters()))
            .addModule(
                new SimpleModule("exact texts")
                    .setSerializerModifier(new ExactWriters())
                    .setDeserializerModifier(new ExactReaders()))
            .addModule(
                new SimpleModule("exact values")
                    .setSerializerModifier(new LossGuard())
                    .addSerializer(Timestamp.class, new TimestampWriter())
                    .addAbstractTypeMapping(Set.class, LinkedHashSet.class));
    keepTimeZones(builder);
    convertNothing(builder);
    return builder;
  }

  private static void keepTimeZones(JsonMapper.Builder builder) {
    builder
        .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .disable(DateTimeFeature.NORMALIZE_DESERIALIZED_ZONE_ID)
        .disable(DateTimeFeature.WRITE_DATES_WITH_CONTEXT_TIME_ZONE);
    // A lenient reader drops the time from a date, and the offset from a time.
    for (Class<?> local : List.of(LocalDate.class, LocalTime.class, LocalDateTime.class)) {
      builder.withConfigOverride(
          local, type -> type.setFormat(JsonFormat.Value.forLeniency(false)));
    }
    // A lenient reader of a Date takes 31 February for 3 March.
    builder.defaultDateFormat(new StdDateFormat().withLenient(false));
  }

  private static void convertNothing(JsonMapper.Builder builder) {
    builder
        .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
        // Spaces would be taken for null where a number or a boolean is expected.
        .withCoercionConfigDefaults(any -> any.setAcceptBlankAsEmpty(false))
        .withCoercionConfig(
            LogicalType.Textual,
            text ->
                text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                    .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                    .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail));
  }
}
