package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.runtime.values.ClassLayout.Contained;
import io.tenure.runtime.values.Tree.Items;
import io.tenure.runtime.values.Tree.Literal;
import io.tenure.runtime.values.Tree.Members;
import io.tenure.runtime.values.Tree.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Year;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * The reverse of {@link ValueJson}. It makes a tagged value of JSON and a declared type, so that
 * {@link ValueReader} reads it by the rules of storage, in which annotations play no part.
 */
public final class ShownJson {
  /** The member that names a class other than the declared one. */
  public static final String TYPE = "@type";

  private static final Set<String> NO_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");
  private static final Pattern WHOLE_NUMBER = Pattern.compile("-?[0-9]+");

  private static final Set<Class<?>> EMPTY_IF_NULL =
      Set.of(
          Optional.class,
          AtomicReference.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class);

  /**
   * Any other converted class is shown as the simpler value that stands for it. A {@code YearMonth}
   * writes a year of five digits without the sign that its parser demands.
   */
  private static final Map<Class<?>, Function<Tree, Object>> PARSERS =
      Map.ofEntries(
          entry(Json.class, it -> JsonTexts.trusted(it.toString())),
          entry(JsonNode.class, it -> JsonTrees.restore(it.toString())),
          entry(BigInteger.class, it -> new BigInteger(it.toString())),
          entry(BigDecimal.class, it -> new BigDecimal(it.toString())),
          entry(UUID.class, it -> UUID.fromString(textOf(it))),
          entry(Instant.class, it -> Instant.parse(textOf(it))),
          entry(Duration.class, it -> Duration.parse(textOf(it))),
          entry(LocalDate.class, it -> LocalDate.parse(textOf(it))),
          entry(LocalTime.class, it -> LocalTime.parse(textOf(it))),
          entry(Year.class, it -> Year.of(Integer.parseInt(textOf(it)))),
          entry(
              YearMonth.class,
              it -> YearMonth.parse(textOf(it).replaceFirst("^(?=[0-9]{5})", "+"))),
          entry(GregorianCalendar.class, ShownJson::calendarOf));

  /** The types of those simpler values that their JSON does not show. */
  private static final Map<Class<?>, Class<?>> SIMPLE_TYPES =
      Map.of(
          Date.class, Long.class,
          java.sql.Date.class, Long.class,
          java.sql.Time.class, Long.class,
          AtomicLong.class, Long.class,
          OptionalLong.class, Long.class,
          OptionalDouble.class, Double.class,
          Timestamp.class, Instant.class,
          BitSet.class, byte[].class);

  private final ByteSink out = new ByteSink(ValueCodec.MAX_CONTENTS_BYTES);
  private final Notes notes = new Notes();

  private final Set<Unshown> unshown;

  private ShownJson(Set<Unshown> unshown) {
    this.unshown = unshown;
  }

  /** Throws {@link UnfitValue} if the type has no such value. */
  static ByteString toTagged(String json, Set<Unshown> unshown, DeclaredType type) {
    var shown = new ShownJson(unshown);
    try {
      shown.out.writeByte(ValueCodec.MARKER);
      shown.out.writeByte(ValueCodec.FIRST_VERSION);
      shown.write(Tree.parse(json), type);
      shown.notes.write(shown.out);
    } catch (ByteSink.Full _) {
      throw new UnfitValue("it is too large");
    }
    return shown.out.toByteString();
  }

  /** Whether a scalar comes back as it was even if no type says what it is. */
  static boolean looksLikeItself(Object scalar) {
    return switch (scalar) {
      case String _, Boolean _, Integer _ -> true;
      case Long number -> number != number.intValue();
      case Double number -> Double.isFinite(number);
      default -> false;
    };
  }

  private void write(Tree json, DeclaredType declared) {
    Class<?> type = declared.boxed;
    Conversion<?, ?> conversion = Conversions.forClass(type);
    try {
      if (json.equals(Tree.NULL) && !EMPTY_IF_NULL.contains(type)) {
        out.writeByte(Tag.NULL);
      } else if (conversion != null) {
        writeConverted(json, conversion, declared);
      } else if (type == Optional.class || type == AtomicReference.class) {
        begin(Container.forClass(type), 1);
        write(json, declared.element(0));
      } else if (json instanceof Members(Map<String, Tree> members)) {
        writeMembers(members, declared);
      } else if (json instanceof Items(List<Tree> items)) {
        writeItems(items, declared);
      } else if (type.isEnum()) {
        out.writeByte(Tag.ENUM);
        writeName(textOf(json));
      } else {
        new ValueWriter(out).write(scalarOf(json, type), declared.any());
      }
    } catch (UnfitValue e) {
      throw e;
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new UnfitValue("the stored JSON does not fit " + declared, e);
    }
  }

  private void writeConverted(Tree json, Conversion<?, ?> conversion, DeclaredType declared) {
    Function<Tree, Object> parser = PARSERS.get(conversion.type());
    if (parser != null) {
      new ValueWriter(out).write(parser.apply(json), declared.any());
      return;
    }
    out.writeByte(Tag.CONVERTED);
    out.writeByte(conversion.id());
    Class<?> simple = SIMPLE_TYPES.get(conversion.type());
    write(json, simple == null ? declared.any() : declared.any().narrowedTo(simple));
  }

  private void writeMembers(Map<String, Tree> members, DeclaredType declared) {
    boolean holdsPairs =
        Map.class.isAssignableFrom(declared.boxed)
            || Map.Entry.class.isAssignableFrom(declared.boxed);
    if (!holdsPairs && members.get(TYPE) instanceof Text(String name)) {
      Map<String, Tree> own = new LinkedHashMap<>(members);
      own.remove(TYPE);
      out.writeByte(Tag.SUBTYPE);
      writeName(name);
      writeMembers(own, declared.subtypeNamed(name));
    } else if (declared.layout() instanceof Struct struct && struct.type != Object.class) {
      writeStruct(members, struct, declared);
    } else {
      begin(containerOf(declared, /* holdsPairs= */ true), members.size());
      members.forEach(
          (key, value) -> {
            writeKey(key, declared.element(0));
            write(value, declared.element(1));
          });
    }
  }

  private void writeStruct(Map<String, Tree> members, Struct struct, DeclaredType declared) {
    out.writeByte(Tag.STRUCT);
    out.writeUnsigned(members.size());
    members.forEach(
        (name, value) -> {
          writeName(name);
          int index = struct.indexOf(name);
          if (index >= 0 && struct.members[index].meaning != null) {
            notes.addMeaning(out.size(), struct.members[index].meaning);
          }
          try {
            if (index < 0) {
              // The reader skips it, and asks only whether it is null or unset.
              if (unshown.contains(Unshown.unset(name, value.toString()))) {
                notes.addUnset(out.size());
              }
              out.writeByte(value.equals(Tree.NULL) ? Tag.NULL : Tag.TRUE);
            } else if (struct.members[index].isLock && value.equals(new Members(Map.of()))) {
              out.writeByte(Tag.STRUCT);
              out.writeUnsigned(0);
            } else {
              write(value, declared.members(struct)[index]);
            }
          } catch (UnfitValue e) {
            throw e.within(struct.type, name);
          }
        });
  }

  /** A key that is not shown as text holds its JSON. */
  private void writeKey(String key, DeclaredType declared) {
    int start = out.size();
    try {
      write(new Text(key), declared);
    } catch (UnfitValue e) {
      out.truncate(start);
      write(Tree.parse(JsonText.compact(key).orElseThrow(() -> e)), declared);
    }
  }

  private void writeItems(List<Tree> items, DeclaredType declared) {
    if (declared.boxed.isArray()) {
      out.writeByte(Tag.ARRAY);
      out.writeUnsigned(items.size());
    } else {
      begin(containerOf(declared, /* holdsPairs= */ false), items.size());
    }
    items.forEach(it -> write(it, declared.element(0)));
  }

  private static Container containerOf(DeclaredType declared, boolean holdsPairs) {
    if (declared.layout() instanceof Contained own && own.container().holdsPairs == holdsPairs) {
      return own.container();
    }
    return Arrays.stream(Container.values())
        .filter(it -> it.holdsPairs == holdsPairs && declared.boxed.isAssignableFrom(it.restored))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("it is no such container"));
  }

  private void begin(Container container, int count) {
    out.writeByte(Tag.CONTAINER);
    out.writeByte(container.id());
    if (container.hasComparator) {
      out.writeByte(Tag.NULL);
    }
    out.writeUnsigned(count);
  }

  private void writeName(String name) {
    out.writeBytes(name.getBytes(UTF_8));
  }

  /** {@link ValueReader} makes a whole number the declared kind of integer, if that holds it. */
  private static Object scalarOf(Tree json, Class<?> type) {
    boolean isFraction = type == Double.class || type == Float.class;
    if (json instanceof Text(String text) && !(isFraction && NO_NUMBERS.contains(text))) {
      if (type == byte[].class) {
        return Base64.getDecoder().decode(text);
      } else if (type == Character.class && text.length() == 1) {
        return text.charAt(0);
      } else if (!type.isInstance(text)) {
        throw new IllegalArgumentException("it is text");
      }
      return text;
    } else if (json instanceof Literal it && it.isBoolean()) {
      return Boolean.valueOf(it.json());
    }
    String digits = json instanceof Text(String text) ? text : json.toString();
    if (!isFraction && WHOLE_NUMBER.matcher(digits).matches()) {
      var number = new BigInteger(digits);
      Object small =
          Scalars.convertWhole(
              number,
              number.bitLength() < Integer.SIZE && type != Long.class ? Integer.class : Long.class);
      return small == null ? number : small;
    }
    Number fraction =
        type == Float.class ? (Number) Float.valueOf(digits) : (Number) Double.valueOf(digits);
    if (json instanceof Literal && !Double.isFinite(fraction.doubleValue())) {
      throw new IllegalArgumentException("it is too large");
    }
    return fraction;
  }

  private static String textOf(Tree json) {
    if (json instanceof Text(String text)) {
      return text;
    }
    throw new IllegalArgumentException("it is no text");
  }

  private static Object calendarOf(Tree json) {
    if (!(json instanceof Items(List<Tree> parts)) || parts.size() != 4) {
      throw new IllegalArgumentException("it is no calendar");
    }
    return Conversions.forClass(GregorianCalendar.class)
        .fromSimple(
            List.of(
                Long.valueOf(parts.get(0).toString()),
                TimeZone.getTimeZone(textOf(parts.get(1))),
                Integer.valueOf(parts.get(2).toString()),
                Integer.valueOf(parts.get(3).toString())));
  }
}
