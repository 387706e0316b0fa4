package io.tenure.runtime.values;

import static io.tenure.runtime.values.Conversion.Trait.COMPARED;
import static io.tenure.runtime.values.Conversion.Trait.EXACT;
import static io.tenure.runtime.values.Conversion.Trait.MUTABLE;
import static io.tenure.runtime.values.Conversion.Trait.MUTABLE_AND_COMPARED;

import io.tenure.api.Json;
import io.tenure.runtime.values.Conversion.Trait;
import java.io.File;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Comparator;
import java.util.Currency;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** The value classes that can be stored though their fields are out of reach. */
@SuppressWarnings({"JavaUtilDate", "JdkObsolete"}) // Users have them in their values.
final class Conversions {
  /** A conversion's place in this list is its stored id, so add new ones at the end. */
  private static final List<Conversion<?, ?>> ALL = new ArrayList<>();

  static {
    add(Json.class, Json::toString, JsonTexts::trusted, EXACT);
    add(BigInteger.class, BigInteger::toByteArray, BigInteger::new, EXACT);
    add(
        BigDecimal.class,
        number -> List.<Object>of(number.unscaledValue().toByteArray(), number.scale()),
        parts -> new BigDecimal(new BigInteger((byte[]) parts.get(0)), (Integer) parts.get(1)),
        EXACT);
    add(
        UUID.class,
        id -> List.of(id.getMostSignificantBits(), id.getLeastSignificantBits()),
        parts -> new UUID(parts.get(0), parts.get(1)),
        EXACT);
    add(
        Instant.class,
        time -> List.of(time.getEpochSecond(), (long) time.getNano()),
        parts -> Instant.ofEpochSecond(parts.get(0), parts.get(1)),
        EXACT);
    add(
        Duration.class,
        length -> List.of(length.toSeconds(), (long) length.toNanosPart()),
        parts -> Duration.ofSeconds(parts.get(0), parts.get(1)),
        EXACT);
    add(LocalDate.class, LocalDate::toEpochDay, LocalDate::ofEpochDay, EXACT);
    add(LocalTime.class, LocalTime::toNanoOfDay, LocalTime::ofNanoOfDay, EXACT);
    add(Year.class, Year::getValue, Year::of, EXACT);
    add(YearMonth.class, month -> month.atDay(1), YearMonth::from, EXACT);
    addText(LocalDateTime.class, LocalDateTime::parse);
    addText(OffsetTime.class, OffsetTime::parse);
    addText(OffsetDateTime.class, OffsetDateTime::parse);
    addText(ZonedDateTime.class, ZonedDateTime::parse);
    addText(MonthDay.class, MonthDay::parse);
    addText(Period.class, Period::parse);
    addText(ZoneOffset.class, ZoneOffset::of);
    addText(ZoneId.class, ZoneId::of);
    addText(URI.class, URI::create);
    addText(Currency.class, Currency::getInstance);
    addText(Charset.class, Charset::forName);
    addText(File.class, File::new);
    addText(Path.class, Path::of);
    add(Locale.class, Locale::toLanguageTag, Locale::forLanguageTag, COMPARED);
    add(
        Pattern.class,
        // The method flags() would add those that the expression itself turns on further in.
        pattern -> List.of(pattern.pattern(), SerialFields.get(pattern, "flags")),
        parts -> Pattern.compile((String) parts.get(0), (Integer) parts.get(1)),
        EXACT);
    add(Date.class, Date::getTime, Date::new, MUTABLE);
    add(java.sql.Date.class, Date::getTime, java.sql.Date::new, MUTABLE);
    add(java.sql.Time.class, Date::getTime, java.sql.Time::new, MUTABLE);
    add(Timestamp.class, Timestamp::toInstant, Timestamp::from, MUTABLE_AND_COMPARED);
    add(TimeZone.class, TimeZone::getID, TimeZone::getTimeZone, MUTABLE_AND_COMPARED);
    add(GregorianCalendar.class, Conversions::partsOf, Conversions::calendar, MUTABLE_AND_COMPARED);
    add(BitSet.class, BitSet::toByteArray, BitSet::valueOf, MUTABLE);
    add(StringBuilder.class, Object::toString, StringBuilder::new, MUTABLE);
    add(StringBuffer.class, Object::toString, StringBuffer::new, MUTABLE);
    add(AtomicBoolean.class, AtomicBoolean::get, AtomicBoolean::new, MUTABLE);
    add(AtomicInteger.class, AtomicInteger::get, AtomicInteger::new, MUTABLE);
    add(AtomicLong.class, AtomicLong::get, AtomicLong::new, MUTABLE);
    add(
        OptionalInt.class,
        maybe -> maybe.isPresent() ? Integer.valueOf(maybe.getAsInt()) : null,
        number -> number == null ? OptionalInt.empty() : OptionalInt.of(number),
        EXACT);
    add(
        OptionalLong.class,
        maybe -> maybe.isPresent() ? Long.valueOf(maybe.getAsLong()) : null,
        number -> number == null ? OptionalLong.empty() : OptionalLong.of(number),
        EXACT);
    add(
        OptionalDouble.class,
        maybe -> maybe.isPresent() ? Double.valueOf(maybe.getAsDouble()) : null,
        number -> number == null ? OptionalDouble.empty() : OptionalDouble.of(number),
        EXACT);
    add(JsonNode.class, JsonTrees::simplify, JsonTrees::restore, MUTABLE);
    addConstant(Comparator.<String>naturalOrder());
    addConstant(Comparator.<String>reverseOrder());
    addConstant(String.CASE_INSENSITIVE_ORDER);
  }

  private Conversions() {}

  static Conversion<?, ?> withId(int id) {
    if (id >= ALL.size()) {
      throw new UnfitValue("it was written by a newer version of Tenure");
    }
    return ALL.get(id);
  }

  /** Null if there is none. A user's subclass has none, since it would lose what it adds. */
  static Conversion<?, ?> forClass(Class<?> type) {
    for (Conversion<?, ?> conversion : ALL) {
      Class<?> listed = conversion.type();
      boolean isImplementation =
          Modifier.isAbstract(listed.getModifiers())
              && listed.isAssignableFrom(type)
              && type.getProtectionDomain().equals(listed.getProtectionDomain());
      if (listed == type || isImplementation) {
        return conversion;
      }
    }
    return null;
  }

  private static <T, S> void add(
      Class<T> type, Function<T, S> simplify, Function<S, T> restore, Trait trait) {
    ALL.add(new Conversion<>(ALL.size(), type, simplify, restore, trait));
  }

  private static <T> void addText(Class<T> type, Function<String, T> parse) {
    add(type, Object::toString, parse, COMPARED);
  }

  @SuppressWarnings("unchecked") // The class has no other instance.
  private static <T> void addConstant(T constant) {
    add((Class<T>) constant.getClass(), _ -> null, _ -> constant, COMPARED);
  }

  private static List<Object> partsOf(Calendar calendar) {
    return List.of(
        calendar.getTimeInMillis(),
        calendar.getTimeZone(),
        calendar.getFirstDayOfWeek(),
        calendar.getMinimalDaysInFirstWeek());
  }

  private static GregorianCalendar calendar(List<Object> parts) {
    var calendar = new GregorianCalendar((TimeZone) parts.get(1));
    calendar.setTimeInMillis((Long) parts.get(0));
    calendar.setFirstDayOfWeek((Integer) parts.get(2));
    calendar.setMinimalDaysInFirstWeek((Integer) parts.get(3));
    return calendar;
  }
}
