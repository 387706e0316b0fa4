package io.tenure.runtime.sql;

import io.tenure.api.Json;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** Converts between Java's values and SQLite's five kinds. Nothing is rounded or cut on the way. */
final class SqlValues {
  /** Every instant has the same width, so that the texts sort as the times do. */
  private static final DateTimeFormatter WRITTEN_TIME =
      new DateTimeFormatterBuilder().appendInstant(9).toFormatter(Locale.ROOT);

  /** It also takes what SQLite's own functions give, which is in UTC. */
  private static final DateTimeFormatter READ_TIME =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .optionalStart()
          .appendOffsetId()
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT)
          .withZone(ZoneOffset.UTC);

  /** Each throws a RuntimeException for a value that its type cannot hold. */
  private static final Map<Class<?>, Function<Object, ?>> READERS =
      Map.ofEntries(
          reader(Object.class, it -> it),
          reader(String.class, String.class::cast),
          reader(byte[].class, byte[].class::cast),
          reader(Long.class, SqlValues::longOf),
          reader(Integer.class, it -> Math.toIntExact(longOf(it))),
          reader(Short.class, it -> exactly(it).shortValueExact()),
          reader(Byte.class, it -> exactly(it).byteValueExact()),
          reader(BigInteger.class, it -> exactly(it).toBigIntegerExact()),
          reader(Double.class, SqlValues::doubleOf),
          reader(Float.class, SqlValues::floatOf),
          reader(Boolean.class, SqlValues::booleanOf),
          reader(UUID.class, it -> UUID.fromString((String) it)),
          reader(LocalDate.class, it -> LocalDate.parse((String) it)),
          reader(
              Instant.class, it -> READ_TIME.parse(((String) it).replace(' ', 'T'), Instant::from)),
          reader(Json.class, it -> Json.parse(it instanceof Number ? it.toString() : (String) it)));

  private SqlValues() {}

  /** A value that has no exact form in SQL is returned as it is, for the statement to refuse. */
  static Object toSql(Object value) {
    return switch (value) {
      case null -> null;
      case Integer _, Short _, Byte _ -> ((Number) value).longValue();
      case BigInteger number when number.bitLength() < Long.SIZE -> number.longValue();
      case Float number -> number.doubleValue();
      case Boolean flag -> flag ? 1L : 0L;
      case Enum<?> constant -> constant.name();
      case Instant time -> textIfSortable(WRITTEN_TIME.format(time), time);
      case LocalDate day -> textIfSortable(day.toString(), day);
      case UUID _, Json _ -> value.toString();
      default -> value;
    };
  }

  /** A year outside 0 to 9999 is written with a sign, and would sort before all others. */
  private static Object textIfSortable(String text, Object time) {
    return Character.isDigit(text.charAt(0)) ? text : time;
  }

  /** Null if a column cannot be read as this type. The function is not given nulls. */
  static Function<Object, ?> readerOf(Class<?> type) {
    if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return name ->
          Arrays.stream(constants)
              .filter(it -> ((Enum<?>) it).name().equals(name))
              .findAny()
              .orElseThrow();
    }
    return READERS.get(MethodType.methodType(type).wrap().returnType());
  }

  private static <T> Map.Entry<Class<?>, Function<Object, ?>> reader(
      Class<T> type, Function<Object, T> reader) {
    return Map.entry(type, reader);
  }

  private static BigDecimal exactly(Object number) {
    return number instanceof Long whole
        ? BigDecimal.valueOf(whole)
        : new BigDecimal((Double) number);
  }

  private static long longOf(Object value) {
    return value instanceof Long whole ? whole : exactly(value).longValueExact();
  }

  private static double doubleOf(Object value) {
    double number = ((Number) value).doubleValue();
    require(value instanceof Double || exactly(value).compareTo(new BigDecimal(number)) == 0);
    return number;
  }

  private static float floatOf(Object value) {
    double number = doubleOf(value);
    require((float) number == number);
    return (float) number;
  }

  private static boolean booleanOf(Object value) {
    long number = longOf(value);
    require(number == 0 || number == 1);
    return number == 1;
  }

  private static void require(boolean isExact) {
    if (!isExact) {
      throw new ArithmeticException("the value would change");
    }
  }
}
