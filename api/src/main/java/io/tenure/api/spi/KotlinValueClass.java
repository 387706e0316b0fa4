package io.tenure.api.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.Json;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.Converter;

/**
 * A {@code value class} of Kotlin's, which JSON shows as the value inside it.
 *
 * <p>Most fields hold just that inner value, while lists and some nullable fields hold a box around
 * it. Both look the same in JSON, and reading either runs the class's checks. An unsigned number or
 * a {@code kotlin.time.Duration} is shown as what it means, and not as its bits.
 */
public final class KotlinValueClass {
  private static final Map<String, Integer> UNSIGNED_BITS =
      Map.of(
          "kotlin.UByte",
          Byte.SIZE,
          "kotlin.UShort",
          Short.SIZE,
          "kotlin.UInt",
          Integer.SIZE,
          "kotlin.ULong",
          Long.SIZE);

  /** A longer Duration is kept in milliseconds, which its lowest bit then says. */
  private static final Duration MAX_NANOS = Duration.ofMillis(Long.MAX_VALUE / 2 / 1_000_000);

  private static final int SUFFIX_BYTES = 5;

  private final Class<?> type;

  /** The same as {@link #type}, unless that holds another value class without a box. */
  private final Class<?> innermost;

  private final boolean isBoxed;
  private final boolean isPrivateProperty;
  private final boolean holdsTypeParameter;
  private final Method check;
  private final Method box;
  private final Method unbox;

  private KotlinValueClass(Class<?> type, boolean isBoxed, boolean isPrivateProperty) {
    this.type = type;
    this.innermost = innermostOf(type);
    this.isBoxed = isBoxed;
    this.isPrivateProperty = isPrivateProperty;
    this.holdsTypeParameter =
        innermost.getTypeParameters().length > 0
            && !(LossGuard.userFields(innermost).getFirst().getGenericType() instanceof Class);
    this.unbox = method(type, "unbox-impl");
    this.box = method(type, "box-impl", unbox.getReturnType());
    this.check = method(type, "constructor-impl", unbox.getReturnType());
  }

  /** The value class that this class is, or that this member holds without a box. */
  static Optional<KotlinValueClass> of(Annotated place) {
    if (place instanceof AnnotatedMember member) {
      Class<?> owner = member.getDeclaringClass();
      if (!KotlinClasses.includes(owner)) {
        return Optional.empty();
      }
      String property = propertyOf(member);
      Optional<Class<?>> held =
          member instanceof AnnotatedParameter parameter
                  && parameter.getMember() instanceof Constructor<?> constructor
                  && KotlinClasses.isPrimary(constructor)
              ? KotlinClasses.classOfParameter(owner, parameter.getIndex())
                  .filter(each -> isHeldAs(each, member.getRawType()))
              : unboxedIn(owner, property, member.getRawType()).or(() -> returnedBy(member));
      return held.map(
          each ->
              new KotlinValueClass(each, /* isBoxed= */ false, !hasGetter(owner, property, each)));
    }
    return Optional.<Class<?>>of(place.getRawType())
        .filter(KotlinValueClass::isValueClass)
        .map(
            each ->
                new KotlinValueClass(each, /* isBoxed= */ true, /* isPrivateProperty= */ false));
  }

  /**
   * What the number in this field stands for, such as "Duration" or "UInt". It is empty for a
   * number that means itself.
   */
  public static String meaningOf(Field field) {
    Class<?> owner = field.getDeclaringClass();
    return isMoreThanItsBits(owner)
        ? owner.getSimpleName()
        : unboxedIn(owner, field.getName(), field.getType())
            .map(KotlinValueClass::innermostOf)
            .filter(KotlinValueClass::isMoreThanItsBits)
            .map(Class::getSimpleName)
            .orElse("");
  }

  /** The value class that the field holds without a box. */
  static Optional<KotlinValueClass> unboxedIn(Field field) {
    return unboxedIn(field.getDeclaringClass(), field.getName(), field.getType())
        .map(it -> new KotlinValueClass(it, /* isBoxed= */ true, /* isPrivateProperty= */ false));
  }

  /** The value inside the instance that has this JSON. */
  Object readInside(String json) {
    return call(unbox, WholeReading.read(json, type, /* mayRoundFractions= */ true));
  }

  /** The name of a class that this method takes or returns as bits which mean something else. */
  public static Optional<String> passedAsBitsBy(Method method) {
    return KotlinClasses.classesInSignatureOf(method)
        .filter(each -> isValueClass(each) && isMoreThanItsBits(innermostOf(each)))
        .filter(
            each ->
                method.getReturnType() != each
                    && !Arrays.asList(method.getParameterTypes()).contains(each))
        .map(Class::getSimpleName)
        .findFirst();
  }

  /** For a getter whose {@code @JvmName} is not that of a property. */
  private static Optional<Class<?>> returnedBy(AnnotatedMember member) {
    return member.getMember() instanceof Method getter && getter.getParameterCount() == 0
        ? KotlinClasses.classReturnedBy(getter).filter(each -> isHeldAs(each, member.getRawType()))
        : Optional.empty();
  }

  private static boolean isMoreThanItsBits(Class<?> type) {
    return UNSIGNED_BITS.containsKey(type.getName())
        || type.getName().equals("kotlin.time.Duration");
  }

  /** The name of the property that holds the value inside. */
  String property() {
    return LossGuard.userFields(type).getFirst().getName();
  }

  /** The boxed instance that holds null. It is null itself unless the property is nullable. */
  Object holdingNull() {
    boolean isNullable = KotlinParameters.of(check).filter(it -> it.isNullable(0)).isPresent();
    return isNullable ? call(box, null, call(check, null, (Object) null)) : null;
  }

  /** For a variant of a sealed type, which needs a place for its name. */
  Converter<Object, Object> writingWithName(JavaType declared) {
    Converter<Object, Object> inside = writing(declared);
    return new Conversion(
        declared,
        JsonMapping.VALUES.constructType(Map.class),
        (context, held) -> {
          Map<String, Object> members = new LinkedHashMap<>();
          members.put(SealedTypes.MEMBER, type.getSimpleName());
          members.put(property(), inside.convert((SerializationContext) context, held));
          return members;
        });
  }

  Converter<Object, Object> writing(JavaType declared) {
    return new Conversion(
        declared,
        shownType(declared),
        (context, held) -> {
          requireKnownInnerType(context, declared);
          return show(isBoxed ? call(unbox, held) : held);
        });
  }

  Converter<Object, Object> reading(JavaType declared) {
    JavaType shownType = shownType(declared);
    boolean mayBeBits = isPrivateProperty && showsMeaning();
    return new Conversion(
        mayBeBits ? JsonMapping.VALUES.constructType(Json.class) : shownType,
        declared,
        (context, shown) -> {
          requireKnownInnerType(context, declared);
          Object unchecked =
              mayBeBits
                  ? innerOfBitsOrMeaning((Json) shown, shownType, (DeserializationContext) context)
                  : innerOf(shown);
          Object inner = call(check, null, unchecked);
          return isBoxed ? call(box, null, inner) : inner;
        });
  }

  /** The type argument is erased, so a Long would be read as an Integer, and a record as a map. */
  private void requireKnownInnerType(DatabindContext context, JavaType declared) {
    if (holdsTypeParameter) {
      context.reportBadDefinition(
          declared,
          innermost.getSimpleName()
              + " is a generic value class, so the type inside is unknown; use a data class");
    } else if (innermost.getPackageName().equals("kotlin") && unbox.getReturnType().isArray()) {
      context.reportBadDefinition(
          declared, innermost.getSimpleName() + " would show its numbers as signed; use a list");
    }
  }

  /** JSON that version 0af4bc01 saved has the raw bits of a private property. */
  private Object innerOfBitsOrMeaning(
      Json shown, JavaType meaning, DeserializationContext context) {
    if (isDuration() && GetterMarks.areCompleteIn(context) && !shown.toString().startsWith("\"")) {
      throw new Misfit();
    }
    Optional<Object> bits =
        SavedJson.isReadBy(context) && !GetterMarks.areCompleteIn(context)
            ? read(shown, unbox.getReturnType())
            : Optional.empty();
    return bits.or(() -> read(shown, meaning.getRawClass()).map(this::innerOf))
        .orElseThrow(Misfit::new);
  }

  private static Optional<Object> read(Json json, Class<?> type) {
    try {
      return Optional.ofNullable(json.as(type));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private boolean showsMeaning() {
    return isMoreThanItsBits(innermost);
  }

  private JavaType shownType(JavaType declared) {
    TypeFactory types = JsonMapping.VALUES.getTypeFactory();
    if (showsMeaning()) {
      return types.constructType(isDuration() ? Duration.class : BigInteger.class);
    }
    Field inner = LossGuard.userFields(type).getFirst();
    // A primitive type would turn an absent box into one that holds zero.
    Type nullable =
        inner.getType().isPrimitive()
            ? ClassUtil.wrapperType(inner.getType())
            : inner.getGenericType();
    return isBoxed ? types.constructType(nullable) : declared;
  }

  private boolean isDuration() {
    return innermost.getName().equals("kotlin.time.Duration");
  }

  private Object show(Object inner) {
    if (isDuration()) {
      long bits = (Long) inner;
      return (bits & 1) == 0 ? Duration.ofNanos(bits >> 1) : Duration.ofMillis(bits >> 1);
    }
    Integer bits = UNSIGNED_BITS.get(innermost.getName());
    return bits == null
        ? inner
        : BigInteger.valueOf(((Number) inner).longValue()).mod(BigInteger.TWO.pow(bits));
  }

  /** Throws {@link Misfit} if the class has no such value. */
  private Object innerOf(Object shown) {
    Object inner =
        switch (innermost.getName()) {
          case "kotlin.UByte" -> (Object) ((BigInteger) shown).byteValue();
          case "kotlin.UShort" -> (Object) ((BigInteger) shown).shortValue();
          case "kotlin.UInt" -> (Object) ((BigInteger) shown).intValue();
          case "kotlin.ULong" -> (Object) ((BigInteger) shown).longValue();
          case "kotlin.time.Duration" -> bitsOf((Duration) shown);
          default -> shown;
        };
    if (!show(inner).equals(shown)) {
      throw new Misfit();
    }
    return inner;
  }

  /** An overflow gives other bits, which the caller notices. */
  private static long bitsOf(Duration length) {
    return length.compareTo(MAX_NANOS) < 0 && length.compareTo(MAX_NANOS.negated()) > 0
        ? length.toNanos() << 1
        : ((length.toSeconds() * 1_000 + length.toMillisPart()) << 1) | 1;
  }

  private static Class<?> innermostOf(Class<?> type) {
    Field inner = LossGuard.userFields(type).getFirst();
    return unboxedIn(type, inner.getName(), inner.getType())
        .<Class<?>>map(KotlinValueClass::innermostOf)
        .orElse(type);
  }

  private static Optional<Class<?>> unboxedIn(Class<?> owner, String property, Class<?> held) {
    return KotlinClasses.classesNamedBy(owner)
        .filter(each -> isValueClass(each) && each != held && hasGetter(owner, property, each))
        .findFirst()
        .or(
            () ->
                namesOf(property)
                    .flatMap(name -> KotlinClasses.classOfProperty(owner, name).stream())
                    .findFirst()
                    .filter(each -> isHeldAs(each, held)));
  }

  /** An accessor's name has its property's with a capital, and a setter's lacks a leading "is". */
  private static Stream<String> namesOf(String property) {
    return property.isEmpty() || !Character.isUpperCase(property.charAt(0))
        ? Stream.of(property)
        : Stream.of(
            property,
            Character.toLowerCase(property.charAt(0)) + property.substring(1),
            "is" + property);
  }

  private static boolean isHeldAs(Class<?> type, Class<?> held) {
    return isValueClass(type) && method(type, "unbox-impl").getReturnType() == held;
  }

  private static boolean isValueClass(Class<?> type) {
    return Arrays.stream(type.getDeclaredAnnotations())
        .anyMatch(each -> each.annotationType().getName().equals("kotlin.jvm.JvmInline"));
  }

  private static String propertyOf(AnnotatedMember member) {
    return switch (member) {
      case AnnotatedParameter parameter -> Creators.nameOf(parameter);
      case AnnotatedMethod accessor -> accessor.getName().replaceAll("^[gs]et|[-$].*", "");
      default -> member.getName();
    };
  }

  /** A getter's name ends in a hash of its value class. A private property has no getter. */
  private static boolean hasGetter(Class<?> owner, String property, Class<?> valueClass) {
    return Stream.of(";", "?;")
        .map(
            end ->
                UUID.nameUUIDFromBytes(
                    (":L" + valueClass.getCanonicalName() + end).getBytes(UTF_8)))
        .map(md5 -> ByteBuffer.allocate(Long.BYTES).putLong(md5.getMostSignificantBits()).array())
        .map(
            hash ->
                Base64.getUrlEncoder()
                    .withoutPadding()
                    .encodeToString(Arrays.copyOf(hash, SUFFIX_BYTES)))
        .map(suffix -> "get" + property + "-" + suffix)
        .anyMatch(
            name ->
                Arrays.stream(owner.getDeclaredMethods())
                    .anyMatch(
                        each -> each.getName().regionMatches(true, 0, name, 0, name.length())));
  }

  private static Method method(Class<?> type, String name, Class<?>... parameters) {
    try {
      Method method = type.getDeclaredMethod(name, parameters);
      method.trySetAccessible();
      return method;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("every value class has " + name, e);
    }
  }

  private static Object call(Method method, Object receiver, Object... arguments) {
    try {
      return method.invoke(receiver, arguments);
    } catch (ReflectiveOperationException e) {
      ClassUtil.throwIfError(e.getCause());
      ClassUtil.throwIfRTE(e.getCause());
      throw new IllegalStateException("cannot call " + method, e);
    }
  }

  private static final class Misfit extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Conversion(
      JavaType from, JavaType to, BiFunction<DatabindContext, Object, Object> function)
      implements Converter<Object, Object> {
    @Override
    public Object convert(DeserializationContext context, Object value) {
      try {
        return value == null ? null : function.apply(context, value);
      } catch (Misfit _) {
        return context.reportInputMismatch(to, "it would change");
      }
    }

    @Override
    public Object convert(SerializationContext context, Object value) {
      return function.apply(context, value);
    }

    @Override
    public JavaType getInputType(TypeFactory types) {
      return from;
    }

    @Override
    public JavaType getOutputType(TypeFactory types) {
      return to;
    }
  }
}
