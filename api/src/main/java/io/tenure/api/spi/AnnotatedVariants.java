package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tenure.api.Json;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.GeneratorSettings;
import tools.jackson.databind.cfg.SerializationContexts;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.SerializationContextExt;
import tools.jackson.databind.ser.SerializerCache;
import tools.jackson.databind.ser.SerializerFactory;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.NameTransformer;

/**
 * Gives a value whose class has {@code @JsonTypeInfo} its name wherever it appears. Jackson writes
 * the name only for the outermost value and where the declared type has the annotation. So it would
 * leave it out of a map of arguments, or of a list whose element type was erased.
 *
 * <p>This wraps the writers that Jackson looks up for members and elements. Where Jackson writes
 * the name itself it calls {@code serializeWithType}, which passes through, so nothing is named
 * twice.
 */
final class AnnotatedVariants extends SerializationContexts {
  private static final long serialVersionUID = 1;

  /** The key of an attribute that asks for the form in which version d105f5d5 wrote values. */
  private static final Object AS_DECLARED = new Object();

  AnnotatedVariants() {}

  private AnnotatedVariants(
      TokenStreamFactory streams, SerializerFactory serializers, SerializerCache cache) {
    super(streams, serializers, cache);
  }

  /** The value's JSON with only the names that Jackson itself writes. */
  static Json withDeclaredNamesOnly(Object value) {
    return Json.parse(
        JsonMapping.VALUES.writer().withAttribute(AS_DECLARED, true).writeValueAsString(value));
  }

  @Override
  protected SerializationContexts forMapper(
      Object mapper,
      TokenStreamFactory streams,
      SerializerFactory serializers,
      SerializerCache cache) {
    return new AnnotatedVariants(streams, serializers, cache);
  }

  @Override
  public SerializationContextExt createContext(
      SerializationConfig config, GeneratorSettings settings) {
    return new Context(_streamFactory, config, settings, _serializerFactory, _cache);
  }

  private static final class Context extends SerializationContextExt implements ReusableContext {
    Context(
        TokenStreamFactory streams,
        SerializationConfig config,
        GeneratorSettings settings,
        SerializerFactory serializers,
        SerializerCache cache) {
      super(streams, config, settings, serializers, cache);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean isAsNew() {
      return _attributes == _config.getAttributes()
          && _activeView == _config.getActiveView()
          && _seenObjectIds == null
          && _objectIdGenerators == null
          && _dateFormat == null
          && _classIntrospector == null
          && _knownSerializers == _serializerCache.getReadOnlyLookupMap();
    }

    @Override
    public ValueSerializer<Object> findPrimaryPropertySerializer(
        JavaType type, BeanProperty place) {
      ValueSerializer<Object> plain = super.findPrimaryPropertySerializer(type, place);
      // This is then the class that the converter declares, and its reader expects no name.
      return hasConverter(place) ? plain : naming(plain, type.getRawClass(), place);
    }

    @Override
    public ValueSerializer<Object> findPrimaryPropertySerializer(
        Class<?> type, BeanProperty place) {
      return naming(super.findPrimaryPropertySerializer(type, place), type, place);
    }

    @Override
    public ValueSerializer<Object> findContentValueSerializer(JavaType type, BeanProperty place) {
      return naming(super.findContentValueSerializer(type, place), type.getRawClass(), place);
    }

    @Override
    public ValueSerializer<Object> findContentValueSerializer(Class<?> type, BeanProperty place) {
      return naming(super.findContentValueSerializer(type, place), type, place);
    }

    private ValueSerializer<Object> naming(
        ValueSerializer<Object> plain, Class<?> type, BeanProperty place) {
      if (ClassUtil.isJDKClass(type) || turnsNamesOff(place)) {
        return plain;
      }
      AnnotatedClass annotations = introspectClassAnnotations(type);
      JsonTypeInfo.Value style = styleOf(annotations);
      boolean hasName =
          style != null
              && style.getIdType() != JsonTypeInfo.Id.NONE
              && style.getIdType() != JsonTypeInfo.Id.DEDUCTION;
      return hasName
          ? new NamingWriter(plain, annotations.getType(), style.getInclusionType())
          : plain;
    }

    private boolean turnsNamesOff(BeanProperty place) {
      JsonTypeInfo.Value style = hasMember(place) ? styleOf(place.getMember()) : null;
      return style != null && style.getIdType() == JsonTypeInfo.Id.NONE;
    }

    private boolean hasConverter(BeanProperty place) {
      return hasMember(place)
          && getAnnotationIntrospector().findSerializationConverter(getConfig(), place.getMember())
              != null;
    }

    private static boolean hasMember(BeanProperty place) {
      return place != null && place.getMember() != null;
    }

    private JsonTypeInfo.Value styleOf(Annotated annotated) {
      return getAnnotationIntrospector().findPolymorphicTypeInfo(getConfig(), annotated);
    }
  }

  private static final class NamingWriter extends DelegatingSerializer {
    private final JavaType type;
    private final JsonTypeInfo.As inclusion;

    /** Null until it is needed. Most of these writers only ever pass a call through. */
    private volatile TypeSerializer names;

    NamingWriter(ValueSerializer<?> plain, JavaType type, JsonTypeInfo.As inclusion) {
      super(plain);
      this.type = type;
      this.inclusion = inclusion;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> plain) {
      return new NamingWriter(plain, type, inclusion);
    }

    /** Jackson refuses to name a {@code @JsonUnwrapped} value, but one of its members may do so. */
    @Override
    public ValueSerializer<Object> unwrappingSerializer(NameTransformer renaming) {
      return inclusion == JsonTypeInfo.As.EXISTING_PROPERTY
          ? _delegatee.unwrappingSerializer(renaming)
          : super.unwrappingSerializer(renaming);
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
      if (context.getAttribute(AS_DECLARED) != null) {
        _delegatee.serialize(value, out, context);
        return;
      }
      if (names == null) {
        names = context.findTypeSerializer(type);
      }
      _delegatee.serializeWithType(value, out, context, names);
    }
  }
}
