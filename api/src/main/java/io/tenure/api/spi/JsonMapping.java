package io.tenure.api.spi;

import java.util.Optional;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.type.LogicalType;

/** How Java values become JSON and come back. Any thread may use these. */
public final class JsonMapping {
  /**
   * For what an object itself wrote, perhaps in an older version of its class: members may have
   * come or gone. Its limits lie well beyond the arguments', so that what was let in can be read
   * back from inside a larger value.
   */
  public static final JsonMapper VALUES =
      mapper(
              StreamReadConstraints.builder()
                  .maxNestingDepth(1_000)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE))
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          // Otherwise a class with only private fields would be saved, silently, as {}.
          .enable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .build();

  /** For what a caller sent, one argument at a time: nothing is guessed or converted. */
  public static final JsonMapper ARGUMENTS =
      mapper(StreamReadConstraints.builder().maxNestingDepth(500).maxNumberLength(10_000))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .annotationIntrospector(new RequiredUnlessOptional())
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  private JsonMapping() {}

  /** Holds a record's members to the same rule as a method's parameters. */
  private static final class RequiredUnlessOptional extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      return member.getRawType() != Optional.class;
    }
  }

  private static JsonMapper.Builder mapper(StreamReadConstraints.Builder limits) {
    return JsonMapper.builder(
            JsonFactory.builder()
                .streamReadConstraints(limits.build())
                .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
                // Turns run on a few long-lived threads.
                .recyclerPool(JsonRecyclerPools.threadLocalPool())
                .build())
        .disable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY);
  }
}
