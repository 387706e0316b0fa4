import io.tenure.api.*;
import java.math.*;
import java.time.*;
import java.util.*;

/** Has a cell for each of many kinds of value, and shows each as Java prints it. */
public final class Sampler extends DurableObject {
  public sealed interface Shape {}

  public record Circle(int size) implements Shape {}

  public record Square(int size) implements Shape {}

  public enum Colour { RED, GREEN }

  public record Item(String name, long cents, Optional<String> note, List<Shape> shapes) {}

  private final Map<String, Cell<Object>> cells = new TreeMap<>();
  private final Map<String, Object> samples = new TreeMap<>();

  public Sampler() {
    add("long", new TypeOf<Long>() {}, Long.MAX_VALUE);
    add("double", new TypeOf<Double>() {}, -0.0);
    add("nan", new TypeOf<Double>() {}, Double.NaN);
    add("float", new TypeOf<Float>() {}, 0.1f);
    add("char", new TypeOf<Character>() {}, '7');
    add("text", new TypeOf<String>() {}, "a\n\u2028\0\ud83d\"");
    add("bytes", new TypeOf<byte[]>() {}, new byte[] {0, -1});
    add("decimal", new TypeOf<BigDecimal>() {}, new BigDecimal("12345678901234567890.1000"));
    add("instant", new TypeOf<Instant>() {}, Instant.ofEpochSecond(1, 1));
    add("zoned", new TypeOf<ZonedDateTime>() {}, ZonedDateTime.parse("2027-01-10T08:30+01:00[Europe/Berlin]"));
    add("offset", new TypeOf<OffsetDateTime>() {}, OffsetDateTime.parse("2027-01-10T08:30+05:30"));
    add("day", new TypeOf<LocalDate>() {}, LocalDate.of(2027, 1, 2));
    add("duration", new TypeOf<Duration>() {}, Duration.ofMillis(1500));
    add("date", new TypeOf<Date>() {}, new Date(86_400_001));
    add("uuid", new TypeOf<UUID>() {}, new UUID(1, 2));
    add("locale", new TypeOf<Locale>() {}, Locale.CANADA_FRENCH);
    add("bits", new TypeOf<BitSet>() {}, BitSet.valueOf(new long[] {5}));
    add("colour", new TypeOf<Colour>() {}, Colour.GREEN);
    add("shape", new TypeOf<Shape>() {}, new Square(2));
    add("item", new TypeOf<Item>() {}, new Item("a", 5, Optional.empty(), List.of(new Circle(1), new Square(1))));
    add("byNumber", new TypeOf<Map<Integer, String>>() {}, Map.of(1, "a"));
    add("byRecord", new TypeOf<Map<Circle, String>>() {}, Map.of(new Circle(1), "a"));
    add("set", new TypeOf<Set<String>>() {}, new LinkedHashSet<>(List.of("b", "a", "c")));
    add("longs", new TypeOf<long[]>() {}, new long[] {1, -2});
  }

  @SuppressWarnings("unchecked")
  private <T> void add(String name, TypeOf<T> type, T sample) {
    cells.put(name, (Cell<Object>) cell(name, type, null));
    samples.put(name, sample);
  }

  public List<String> fill() {
    samples.forEach((name, sample) -> cells.get(name).set(sample));
    return List.copyOf(samples.keySet());
  }

  @ReadOnly
  public String show(String name) {
    return Arrays.deepToString(new Object[] {cells.get(name).get()});
  }
}
