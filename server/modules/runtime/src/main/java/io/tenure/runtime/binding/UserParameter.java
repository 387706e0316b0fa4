package io.tenure.runtime.binding;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.Json;
import io.tenure.api.spi.AbsentMembers;
import io.tenure.api.spi.ExactNumberParser;
import io.tenure.api.spi.GetterMarks;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.KotlinParameters;
import io.tenure.api.spi.MergedKeys;
import io.tenure.api.spi.RefusedMember;
import io.tenure.api.spi.ReusedParser;
import io.tenure.api.spi.TooManyCopies;
import io.tenure.runtime.Arguments.Reading;
import io.tenure.runtime.Limits;
import io.tenure.runtime.ParameterForm;
import io.tenure.runtime.Violation;
import io.tenure.runtime.values.JsonTexts;
import io.tenure.runtime.values.SentDefaults;
import io.tenure.runtime.values.TypeShapes;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.exc.InvalidDefinitionException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.ClassUtil;

/** Reads one argument as its parameter's type, or says in a caller's terms why it cannot. */
final class UserParameter {
  private static final Map<Class<?>, String> SCALARS =
      Map.of(
          Long.class, "an integer of at most 64 bits",
          Integer.class, "an integer of at most 32 bits",
          Short.class, "an integer of at most 16 bits",
          Byte.class, "an integer of at most 8 bits",
          BigInteger.class, "an integer",
          Boolean.class, "true or false",
          Character.class, "a string of one character",
          String.class, "a string");

  /** Stands for an absent argument, whose default only the method itself can work out. */
  static final Object DEFAULT = new Object();

  /** A count since 1970 that cannot also be a year, or a day or a time without its separators. */
  private static final Pattern PLAIN_COUNT =
      Pattern.compile("(?!(19|20)\\d\\d(\\d\\d|\\d{4}|\\d{8}|\\d{10})?$)-?\\d+(\\.\\d+)?");

  private final String name;

  /** Only Kotlin can say these of a parameter. */
  private final boolean nullable;

  private final boolean hasDefault;
  private final Predicate<Object> hasForbiddenNull;
  private final boolean optional;

  /** The empty value if the type is some kind of Optional, and otherwise null. */
  private final Object empty;

  private final JavaType type;
  private final Class<?> boxedClass;
  private final boolean textual;
  private final boolean isTime;

  /** Made when first needed, because making them may run the user's code. */
  private final AtomicReferenceArray<ObjectReader> readers =
      new AtomicReferenceArray<>(Reading.values().length);

  UserParameter(String name, JavaType declared) {
    this(name, declared, /* nullable= */ false, /* hasDefault= */ false, _ -> false);
  }

  private UserParameter(
      String name,
      JavaType declared,
      boolean nullable,
      boolean hasDefault,
      Predicate<Object> hasForbiddenNull) {
    this.name = name;
    this.nullable = nullable;
    this.hasDefault = hasDefault;
    this.hasForbiddenNull = hasForbiddenNull;
    this.optional = declared.hasRawClass(Optional.class);
    this.empty =
        Stream.of(
                Optional.empty(), OptionalInt.empty(), OptionalLong.empty(), OptionalDouble.empty())
            .filter(each -> declared.hasRawClass(each.getClass()))
            .findAny()
            .orElse(null);
    this.type = optional ? declared.containedTypeOrUnknown(0) : declared;
    this.boxedClass = boxed(type.getRawClass());
    this.textual = isWrittenAsString(boxedClass);
    this.isTime = isTime(boxedClass);
  }

  /** The parameters of a method. Its {@code kotlin} is null if it is written in Java. */
  static List<UserParameter> allOf(
      List<String> names, List<JavaType> types, KotlinParameters kotlin) {
    return IntStream.range(0, names.size())
        .mapToObj(
            i ->
                kotlin == null
                    ? new UserParameter(names.get(i), types.get(i))
                    : new UserParameter(
                        names.get(i),
                        types.get(i),
                        kotlin.isNullable(i),
                        kotlin.hasDefault(i),
                        value -> kotlin.refusesAnElementOf(i, value)))
        .toList();
  }

  String name() {
    return name;
  }

  /** Whether its values have no members, of which some might be getters. */
  boolean isSimple() {
    return boxedClass == String.class || boxedClass == Long.class || boxedClass == Integer.class;
  }

  /** An Optional is sent as what it holds. */
  TypeShapes.Parameter describe() {
    return new TypeShapes.Parameter(name, type, hasDefault || nullable || empty != null);
  }

  ParameterForm form() {
    if (CharSequence.class.isAssignableFrom(boxedClass)) {
      return ParameterForm.TEXT;
    } else if (textual && !isTime) {
      return ParameterForm.QUOTED;
    }
    return isTime || mayBeString() ? ParameterForm.EITHER : ParameterForm.UNQUOTED;
  }

  Object absent() {
    if (hasDefault || nullable) {
      return hasDefault ? DEFAULT : null;
    } else if (empty == null) {
      throw new ArgumentMismatch("argument '" + name + "' is missing");
    }
    return empty;
  }

  /** Reads the value that the parser stands at. */
  Object read(ReusedParser in, Reading reading, GetterMarks marks) {
    Object value = in.hasToken(JsonToken.VALUE_NULL) ? null : readPresent(in, reading, marks);
    if (optional) {
      return Optional.ofNullable(value);
    } else if (value == null && empty != null && !nullable) {
      return empty;
    }
    if (value == null && !nullable && !type.hasRawClass(Json.class)) {
      throw new ArgumentMismatch("argument '" + name + "' may not be null");
    } else if (hasForbiddenNull.test(value)) {
      throw new ArgumentMismatch("argument '" + name + "' may not contain null");
    }
    return value;
  }

  /**
   * In a query a string goes without quotes, and anything else is JSON inside a string. Where the
   * type may be either, the client has to say that it means a string.
   */
  Object readFromQuery(ReusedParser string, boolean isMeantAsString) {
    boolean isCount =
        !isMeantAsString && isTime && PLAIN_COUNT.matcher(string.getString()).matches();
    if ((textual && !isCount) || (isMeantAsString && mayBeString())) {
      return read(string, Reading.STRICT, null);
    }
    byte[] json = string.getString().getBytes(UTF_8);
    ReusedParser in = ReusedParser.of(json, 0, json.length);
    try {
      if (in.nextToken() == null) {
        throw wrongType();
      }
      Object value = read(in, Reading.STRICT, new GetterMarks(string::getString));
      if (in.nextToken() != null) {
        throw wrongType();
      }
      return value;
    } catch (StreamReadException _) {
      throw wrongType();
    } finally {
      in.release();
    }
  }

  private static boolean isTime(Class<?> type) {
    return Stream.of(
            Instant.class, OffsetDateTime.class, ZonedDateTime.class, Date.class, Calendar.class)
        .anyMatch(time -> time.isAssignableFrom(type));
  }

  private boolean mayBeString() {
    return boxedClass == Object.class || !ClassUtil.isJDKClass(boxedClass);
  }

  @SuppressWarnings("EnumOrdinal")
  private ObjectReader readerFor(Reading reading) {
    ObjectReader reader = readers.get(reading.ordinal());
    if (reader == null) {
      reader =
          mapperFor(reading).readerFor(type).withAttribute(AbsentMembers.class, SentDefaults.RULE);
      readers.set(reading.ordinal(), reader);
    }
    return reader;
  }

  private static JsonMapper mapperFor(Reading reading) {
    return switch (reading) {
      case STRICT, RAW, RAW_FROM_READER -> JsonMapping.ARGUMENTS;
      case AS_WRITTEN -> JsonMapping.WRITTEN_ARGUMENTS;
      case AS_STORED, AS_STORED_OR_LATER -> JsonMapping.SENT_ARGUMENTS;
    };
  }

  private Object readPresent(ReusedParser in, Reading reading, GetterMarks marks) {
    try {
      // The parser has these ready, and setting a reader up would cost more than the whole parse.
      if (boxedClass == String.class && in.hasToken(JsonToken.VALUE_STRING)) {
        return in.getString();
      } else if (boxedClass == Long.class && in.hasToken(JsonToken.VALUE_NUMBER_INT)) {
        return in.getLongValue();
      } else if (boxedClass == Integer.class && in.hasToken(JsonToken.VALUE_NUMBER_INT)) {
        return in.getIntValue();
      }
      String compact =
          boxedClass == Json.class && in.currentToken().isStructStart()
              ? in.takeCompactContainer()
              : null;
      if (compact != null) {
        return JsonTexts.trusted(compact);
      }
      ObjectReader typed = readerFor(reading);
      if (reading == Reading.STRICT && isFloatingPoint() && !in.currentToken().isNumeric()) {
        throw wrongType();
      }
      return typed.readValue(new ExactNumberParser(in, /* mayRoundFractions= */ true, marks));
    } catch (UnrecognizedPropertyException e) {
      throw new ArgumentMismatch("argument '" + pathOf(e) + "' is unknown");
    } catch (RefusedMember e) {
      throw new ArgumentMismatch("argument '" + pathOf(e) + "' " + e.predicate());
    } catch (MergedKeys e) {
      throw new ArgumentMismatch("argument '" + pathOf(e) + "' has two keys that are the same");
    } catch (TooManyCopies _) {
      throw new ArgumentMismatch("argument '" + name + "' " + TooManyCopies.ADVICE);
    } catch (MismatchedInputException e) {
      throw wrongType(e, e.getTargetType());
    } catch (InputCoercionException e) {
      throw wrongType(e, e.getTargetType());
    } catch (NumberFormatException e) {
      // Jackson throws this for an exponent beyond any BigDecimal. A user's class may throw it too.
      throw SCALARS.containsKey(boxedClass) ? wrongType() : e;
    } catch (InvalidDefinitionException e) {
      String reason = "JSON cannot be read as " + e.getType().getRawClass().getSimpleName();
      throw new Violation("argument '" + Limits.shorten(pathOf(e)) + "': " + reason, e);
    }
  }

  /** Jackson would take the string "NaN" for one. */
  private boolean isFloatingPoint() {
    return boxedClass == Double.class || boxedClass == Float.class;
  }

  private ArgumentMismatch wrongType() {
    return new ArgumentMismatch("argument '" + name + "' must be " + describe(type.getRawClass()));
  }

  private ArgumentMismatch wrongType(JacksonException e, Class<?> wanted) {
    return e.getPath().isEmpty() || wanted == null
        ? wrongType()
        : new ArgumentMismatch("argument '" + pathOf(e) + "' must be " + describe(wanted));
  }

  private String pathOf(JacksonException e) {
    var path = new StringBuilder(name);
    for (JacksonException.Reference step : e.getPath()) {
      String member = step.getPropertyName();
      path.append(member == null ? "[" + step.getIndex() + "]" : "." + member);
    }
    return path.toString();
  }

  private static String describe(Class<?> wanted) {
    Class<?> type = boxed(wanted);
    if (SCALARS.containsKey(type)) {
      return SCALARS.get(type);
    } else if (Number.class.isAssignableFrom(type)) {
      return "a number";
    } else if (type == byte[].class) {
      return "bytes, as a string in base64";
    } else if (type.isArray() || Iterable.class.isAssignableFrom(type)) {
      return "an array";
    } else if (Map.class.isAssignableFrom(type)) {
      return "an object";
    }
    boolean hasVariants = type.isSealed() && !type.isEnum() && !ClassUtil.isJDKClass(type);
    return "a valid " + type.getSimpleName() + (hasVariants ? ", with its variant in '@type'" : "");
  }

  private static boolean isWrittenAsString(Class<?> type) {
    return type.isEnum()
        || type == byte[].class
        || (ClassUtil.isJDKClass(type)
            && type != Boolean.class
            && type != Object.class
            && type != OptionalInt.class
            && type != OptionalLong.class
            && type != OptionalDouble.class
            && !Number.class.isAssignableFrom(type)
            && !ClassUtil.isCollectionMapOrArray(type));
  }

  private static Class<?> boxed(Class<?> type) {
    return type.isPrimitive() ? ClassUtil.wrapperType(type) : type;
  }
}
