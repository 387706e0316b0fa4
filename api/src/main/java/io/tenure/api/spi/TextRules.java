package io.tenure.api.spi;

import java.math.BigDecimal;
import java.sql.Time;
import java.sql.Timestamp;
import java.text.ParseException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.IllformedLocaleException;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.util.StdDateFormat;

/**
 * Rules for the JDK's types from whose text Jackson would drop a part, or for which it would guess.
 * They hold for values and for the keys of maps alike.
 */
@SuppressWarnings({"JavaUtilDate", "JdkObsolete"}) // Users have them in their values.
final class TextRules {
  interface Rule {
    /**
     * Returns the value that the text stands for, or null if the type has no such value.
     *
     * @param standard what Jackson makes of the text
     */
    Object read(String text, Supplier<Object> standard);
  }

  private static final int NANO_DIGITS = 9;
  private static final int NANOS_PER_MILLI = 1_000_000;
  private static final Pattern FRACTION = Pattern.compile("T\\d\\d:\\d\\d:\\d\\d\\.(\\d{1,9})");
  private static final Pattern LEAP_SECOND = Pattern.compile("[Tt]\\d\\d:\\d\\d:60");
  private static final Pattern DATE_AND_MORE = Pattern.compile("\\d+-\\d\\d-\\d\\dT.*");
  private static final Pattern BEFORE_YEAR_ONE =
      Pattern.compile("(-\\d{4,9}|\\+?0000)(-\\d\\d-.*)");
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][-+]?\\d{1,9})?");
  private static final Pattern DIGITS = Pattern.compile("[-+]?[\\d.]+");
  private static final BigDecimal MAX_SECONDS = BigDecimal.valueOf(Long.MAX_VALUE);

  private static final Map<Class<?>, Rule> RULES =
      Map.ofEntries(
          Map.entry(Date.class, ofAnyEra(Date::new, only((text, _) -> hasWholeMillis(text)))),
          Map.entry(
              java.sql.Date.class,
              ofAnyEra(java.sql.Date::new, only((text, _) -> hasWholeMillis(text)))),
          Map.entry(Time.class, only(TextRules::isTimeOfDay)),
          Map.entry(Timestamp.class, ofAnyEra(Timestamp::new, TextRules::timestamp)),
          Map.entry(Calendar.class, ofAnyEra(TextRules::inUtc, TextRules::calendar)),
          Map.entry(GregorianCalendar.class, ofAnyEra(TextRules::inUtc, TextRules::calendar)),
          Map.entry(TimeZone.class, only(TextRules::isKnownZone)),
          Map.entry(Locale.class, only(TextRules::isWholeLocale)),
          Map.entry(UUID.class, only(TextRules::isWholeUuid)),
          Map.entry(LocalTime.class, only((text, _) -> !DATE_AND_MORE.matcher(text).matches())),
          Map.entry(Instant.class, only(TextRules::fitsNanos)),
          Map.entry(OffsetDateTime.class, only(TextRules::fitsNanos)),
          Map.entry(ZonedDateTime.class, only(TextRules::fitsNanos)),
          Map.entry(Duration.class, only(TextRules::fitsNanos)));

  private TextRules() {}

  /** Null if the type needs none. */
  static Rule of(Class<?> type) {
    return RULES.get(type);
  }

  /**
   * Whether Jackson would take this text for a count of seconds or milliseconds since 1970. As
   * text, "20270108" more likely means a day, so only a JSON number is taken for such a count.
   */
  static boolean isMistakenForACount(String text, Class<?> type) {
    return isPointInTime(type) && DIGITS.matcher(text.strip()).matches();
  }

  private static boolean isPointInTime(Class<?> type) {
    return Temporal.class.isAssignableFrom(type)
        || Date.class.isAssignableFrom(type)
        || Calendar.class.isAssignableFrom(type);
  }

  private static Rule only(BiPredicate<String, Object> isWhole) {
    return (text, standard) -> {
      Object value = standard.get();
      return value != null && isWhole.test(text, value) ? value : null;
    };
  }

  /** Jackson's strict reader refuses every year before 1, although its writer makes them. */
  private static Rule ofAnyEra(LongFunction<Object> ofMillis, Rule rule) {
    return (text, standard) -> {
      Matcher early = BEFORE_YEAR_ONE.matcher(text);
      if (!early.matches()) {
        return rule.read(text, standard);
      }
      return rule.read(
          text,
          () -> {
            // The Julian calendar repeats every four years, so such a year shows a wrong day.
            int likeYear = 1000 + Math.floorMod(Integer.parseInt(early.group(1)), 4);
            try {
              var _ = new StdDateFormat().withLenient(false).parse(likeYear + early.group(2));
              return ofMillis.apply(new StdDateFormat().parse(text).getTime());
            } catch (ParseException | IllegalArgumentException _) {
              return null;
            }
          });
    };
  }

  private static Calendar inUtc(long millis) {
    var calendar = new GregorianCalendar(TimeZone.getTimeZone("UTC"));
    calendar.setTimeInMillis(millis);
    return calendar;
  }

  private static boolean hasWholeMillis(String text) {
    return nanosIn(text) % NANOS_PER_MILLI == 0;
  }

  private static int nanosIn(String text) {
    Matcher fraction = FRACTION.matcher(text);
    return fraction.find()
        ? new BigDecimal("0." + fraction.group(1)).movePointRight(NANO_DIGITS).intValue()
        : 0;
  }

  private static boolean isTimeOfDay(String text, Object time) {
    // 25:61:00 would become 02:01:00.
    return text.replaceAll("\\b(\\d)\\b", "0$1").equals(time.toString());
  }

  private static Object timestamp(String text, Supplier<Object> standard) {
    var time = (Timestamp) standard.get();
    if (time != null && !hasWholeMillis(text)) {
      time.setNanos(nanosIn(text));
    }
    return time;
  }

  private static Object calendar(String text, Supplier<Object> standard) {
    if (!hasWholeMillis(text)) {
      return null;
    }
    try {
      ZonedDateTime time = ZonedDateTime.parse(text);
      if (!time.getZone().equals(ZoneOffset.UTC)) {
        var calendar = new GregorianCalendar(TimeZone.getTimeZone(time.getZone()));
        calendar.setTimeInMillis(time.toInstant().toEpochMilli());
        return calendar;
      }
    } catch (DateTimeException | ArithmeticException _) {
      // It is one of the other forms that Jackson knows, or it is refused there.
    }
    return standard.get();
  }

  /** The JDK takes a zone that it does not know for GMT. */
  private static boolean isKnownZone(String text, Object zone) {
    return text.equals("GMT") || !((TimeZone) zone).getID().equals("GMT");
  }

  /** The JDK ignores a language tag from its first mistake on. */
  private static boolean isWholeLocale(String text, Object value) {
    var locale = (Locale) value;
    try {
      if (text.contains("-")) {
        var _ = new Locale.Builder().setLanguageTag(text);
      }
      return text.equals("und") || Locale.forLanguageTag(locale.toLanguageTag()).equals(locale);
    } catch (IllformedLocaleException _) {
      return false;
    }
  }

  private static boolean isWholeUuid(String text, Object id) {
    return !text.contains("-") || text.equalsIgnoreCase(id.toString());
  }

  /** A time may be given as a number of seconds too. */
  private static boolean fitsNanos(String text, Object time) {
    if (!NUMBER.matcher(text).matches()) {
      return !LEAP_SECOND.matcher(text).find();
    }
    BigDecimal seconds = new BigDecimal(text).stripTrailingZeros();
    return seconds.scale() <= NANO_DIGITS && seconds.abs().compareTo(MAX_SECONDS) <= 0;
  }
}
