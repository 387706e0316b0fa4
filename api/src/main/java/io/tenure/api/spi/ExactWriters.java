package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.io.File;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.TimeZone;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.jsonFormatVisitors.JsonFormatVisitorWrapper;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.util.StdDateFormat;

/** Completes, or refuses, the text of the JDK's values from which Jackson would drop a part. */
@SuppressWarnings({"JavaUtilDate", "JdkObsolete"}) // Users have them in their values.
final class ExactWriters extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  /** Before this the legacy classes, and so Jackson's readers, go by the Julian calendar. */
  private static final Instant GREGORIAN_START =
      new GregorianCalendar().getGregorianChange().toInstant();

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> standard) {
    Class<?> type = bean.getBeanClass();
    boolean mayLoseAPart =
        Calendar.class.isAssignableFrom(type)
            || TimeZone.class.isAssignableFrom(type)
            || Path.class.isAssignableFrom(type)
            || type == File.class
            || type == Pattern.class;
    return mayLoseAPart && !(standard instanceof LossGuard.Refusal)
        ? new Writer(standard, JsonGenerator::writeString)
        : standard;
  }

  @Override
  public ValueSerializer<?> modifyKeySerializer(
      SerializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> standard) {
    return type.hasRawClass(Timestamp.class) || type.isTypeOrSubTypeOf(Calendar.class)
        ? new Writer(standard, JsonGenerator::writeName)
        : standard;
  }

  /** With its nanoseconds. */
  static String textOf(Timestamp time) {
    if (time.toInstant().isBefore(GREGORIAN_START)) {
      String nanos = String.valueOf(1_000_000_000 + time.getNanos()).substring(1);
      return new StdDateFormat().format(time).replaceFirst("(?<=\\.)\\d+", nanos);
    }
    return time.toInstant().toString();
  }

  /** Returns null if Jackson's own text is whole. */
  private static String wholeTextOf(Object value, JsonGenerator out) {
    return switch (value) {
      case Timestamp time when time.getNanos() % 1_000_000 != 0 -> textOf(time);
      case Calendar time when !time.getTimeZone().getID().equals("UTC") ->
          ZonedDateTime.ofInstant(
                  time.toInstant(), known(time.getTimeZone(), out).toZoneId().normalized())
              .format(DateTimeFormatter.ISO_ZONED_DATE_TIME);
      case TimeZone zone -> known(zone, out).getID();
      // Jackson would put the host's working directory in front.
      case Path path when !path.isAbsolute() -> path.toString();
      case File file -> file.getPath();
      case Pattern pattern when !hasItsFlagsInItsText(pattern) ->
          throw DatabindException.from(
              out, "JSON has no place for a Pattern's flags; write them into its text, as (?i)");
      default -> null;
    };
  }

  private static TimeZone known(TimeZone zone, JsonGenerator out) {
    if (!TimeZone.getTimeZone(zone.getID()).hasSameRules(zone)) {
      throw DatabindException.from(out, "this TimeZone has other rules than its id says");
    }
    return zone;
  }

  private static boolean hasItsFlagsInItsText(Pattern pattern) {
    try {
      return pattern.flags() == 0 || Pattern.compile(pattern.pattern()).flags() == pattern.flags();
    } catch (PatternSyntaxException _) {
      return false;
    }
  }

  private static final class Writer extends ValueSerializer<Object> {
    private final ValueSerializer<Object> standard;
    private final BiConsumer<JsonGenerator, String> writeText;

    @SuppressWarnings("unchecked") // It is given only the values that it was made for.
    Writer(ValueSerializer<?> standard, BiConsumer<JsonGenerator, String> writeText) {
      this.standard = (ValueSerializer<Object>) standard;
      this.writeText = writeText;
    }

    /** A format that the author chose is left as it is. */
    @Override
    public ValueSerializer<?> createContextual(SerializationContext context, BeanProperty member) {
      ValueSerializer<?> own = context.handleSecondaryContextualization(standard, member);
      return member != null && member.getAnnotation(JsonFormat.class) != null
          ? own
          : new Writer(own, writeText);
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
      String text = wholeTextOf(value, out);
      if (text == null) {
        standard.serialize(value, out, context);
      } else {
        writeText.accept(out, text);
      }
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator out, SerializationContext context, TypeSerializer types) {
      standard.serializeWithType(value, out, context, types);
    }

    @Override
    public void acceptJsonFormatVisitor(JsonFormatVisitorWrapper visitor, JavaType type) {
      standard.acceptJsonFormatVisitor(visitor, type);
    }
  }
}
