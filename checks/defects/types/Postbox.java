import io.tenure.api.*;
import java.math.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.atomic.*;

/** Sends values of many kinds to another object of this type, which notes what has arrived. */
public final class Postbox extends DurableObject {
  public static final class Escaping extends HashMap<String, String> {
    @Override public String put(String key, String text) { return super.put(key, text.replace("&", "&amp;")); }
  }

  public static final class Roles extends ArrayList<String> {
    public Roles() { add("guest"); }
  }

  public static final class Login {
    private byte[] hash;
    public byte[] getHash() { return hash; }
    public void setHash(byte[] password) { hash = new byte[] {(byte) Arrays.hashCode(password)}; }
    @Override public String toString() { return Arrays.toString(hash); }
  }

  public record Percents(double[] values) {
    public Percents { values = Arrays.stream(values).map(it -> it / 100).toArray(); }
    @Override public String toString() { return Arrays.toString(values); }
  }

  /** Its equals casts without asking, as many do. */
  public static final class Money {
    long cents = 5;
    @Override public boolean equals(Object other) { return other != null && cents == ((Money) other).cents; }
    @Override public int hashCode() { return Long.hashCode(cents); }
    @Override public String toString() { return cents + " cents"; }
  }

  public record Plain(String text) {}
  public record Page<T>(List<? extends T> items, Map<String, T> byName, Optional<T> first) {}
  public sealed interface Shape { record Dot() implements Shape {} record Box(int w, List<Shape> in) implements Shape {} enum Unit implements Shape { ONE } }
  public enum Level { LOW { @Override public String toString() { return "low"; } }, HIGH }
  public record Times(Instant a, ZonedDateTime b, OffsetDateTime c, LocalDate d, Duration e, Period f, ZoneId g, YearMonth h, LocalTime i, OffsetTime j) {}
  public record Numbers(BigDecimal a, BigInteger b, Number c, Number d, double e, float f, char g, OptionalInt h, AtomicLong i, Number j) {}
  public record Places(Object a, Json b, Map<String, Object> c, CharSequence d, Iterable<Plain> e, Collection<Plain> f, List<?> g, java.io.Serializable h) {}
  public record Bags(Set<Plain> a, EnumSet<Level> b, EnumMap<Level, Plain> c, TreeMap<Integer, Plain> d, Deque<Plain> e, Map.Entry<String, Plain> f, Plain none, Map<UUID, List<Plain>> g) {}
  public record Old(Date a, Locale b, Currency c, java.net.URI d, UUID e) {}
  public record Zone(TimeZone a) { @Override public String toString() { return a.getID(); } }
  public record Sql(java.sql.Timestamp a, java.sql.Date b) {}
  public record Misc(java.util.regex.Pattern a, java.nio.charset.Charset b, StringBuilder c, java.io.File d) {}
  public record Where(java.nio.file.Path a) {}
  public record Props(Properties a) {}
  public record Sorted(Collection<String> a) { public Sorted { a = Set.copyOf(a); } @Override public String toString() { return new TreeSet<>(a).toString(); } }
  public static final class Plains extends ArrayList<Plain> {}
  public static final class ByName<V> extends LinkedHashMap<String, V> {}
  public record Aliases(Plains a, ByName<Plain> b) {}
  public static class Base { protected String id = "x"; }
  public static final class Bean extends Base {
    private boolean isActive = true; private List<String> tags; private String nick; private transient int cache = 3;
    public boolean isActive() { return isActive; } public void setActive(boolean to) { isActive = to; }
    public List<String> getTags() { return tags == null ? List.of() : Collections.unmodifiableList(tags); }
    public Optional<String> getNick() { return Optional.ofNullable(nick); }
    @Override public String toString() { return id + isActive + getTags() + nick; }
  }
  public static final class Blob {
    private byte[] data;
    public byte[] getData() { return data == null ? new byte[0] : data.clone(); }
    @Override public String toString() { return Arrays.toString(getData()); }
  }

  private final Cell<String> arrived = cell("arrived", "");

  private static Object valueFor(String what) {
    Plain p = new Plain("p");
    return switch (what) {
      case "escaping" -> { var it = new Escaping(); it.put("k", "a & b"); yield it; }
      case "roles" -> new Roles();
      case "login" -> { var it = new Login(); it.setHash(new byte[] {1, 2, 3}); yield it; }
      case "percents" -> new Percents(new double[] {50});
      case "money" -> new Money();
      case "page" -> new Page<>(List.of(p), Map.of("p", p), Optional.of(p));
      case "shape" -> new Shape.Box(1, List.of(new Shape.Dot(), Shape.Unit.ONE));
      case "level" -> Level.LOW;
      case "times" -> new Times(Instant.now(), ZonedDateTime.now(ZoneId.of("Europe/Paris")), OffsetDateTime.now(), LocalDate.now(), Duration.ofMillis(1500), Period.ofWeeks(2), ZoneOffset.UTC, YearMonth.now(), LocalTime.now(), OffsetTime.now());
      case "numbers" -> new Numbers(new BigDecimal("1.50E+3"), BigInteger.TEN, 5L, new BigDecimal("1.5"), -0.0, Float.NaN, 'x', OptionalInt.empty(), new AtomicLong(3), 1.5f);
      case "places" -> new Places("a", Json.parse("{\"a\":1}"), Map.of("a", 1L), new StringBuilder("a"), List.of(p), Set.of(p), List.of(1, "a"), "s");
      case "bags" -> new Bags(Set.of(p), EnumSet.noneOf(Level.class), new EnumMap<>(Map.of(Level.LOW, p)), new TreeMap<>(Map.of(1, p)), new ArrayDeque<>(List.of(p)), Map.entry("k", p), null, Map.of(UUID.randomUUID(), List.of(p)));
      case "old" -> new Old(new Date(), Locale.US, Currency.getInstance("EUR"), java.net.URI.create("http://a/b"), UUID.randomUUID());
      case "zone" -> new Zone(TimeZone.getTimeZone("Europe/Paris"));
      case "sql" -> new Sql(new java.sql.Timestamp(1234567), java.sql.Date.valueOf("2020-01-02"));
      case "misc" -> new Misc(java.util.regex.Pattern.compile("a+"), java.nio.charset.StandardCharsets.UTF_8, new StringBuilder("a"), new java.io.File("/a"));
      case "where" -> new Where(java.nio.file.Path.of("/a/b"));
      case "props" -> { var it = new Properties(); it.put("a", "b"); yield new Props(it); }
      case "sorted" -> new Sorted(java.util.stream.IntStream.range(0, 40).mapToObj(i -> "tag" + i * 7919).toList());
      case "aliases" -> { var a = new Plains(); a.add(p); var b = new ByName<Plain>(); b.put("p", p); yield new Aliases(a, b); }
      case "bean" -> new Bean();
      case "blob" -> new Blob();
      default -> p;
    };
  }

  /** Returns the text of what it has sent. */
  public String send(String what) {
    Object value = valueFor(what);
    object("postbox", "to-" + what).send(what, Map.of("value", value));
    return value.toString();
  }

  private void note(Object value) { arrived.set(value.toString()); }

  @ReadOnly
  public String arrived() { return arrived.get(); }

  public void escaping(Escaping value) { note(value); }
  public void roles(Roles value) { note(value); }
  public void login(Login value) { note(value); }
  public void percents(Percents value) { note(value); }
  public void money(Money value) { note(value); }
  public void page(Page<Plain> value) { note(value); }
  public void shape(Shape value) { note(value); }
  public void level(Level value) { note(value); }
  public void times(Times value) { note(value); }
  public void numbers(Numbers value) { note(value); }
  public void places(Places value) { note(value); }
  public void bags(Bags value) { note(value); }
  public void old(Old value) { note(value); }
  public void zone(Zone value) { note(value); }
  public void sql(Sql value) { note(value); }
  public void misc(Misc value) { note(value); }
  public void where(Where value) { note(value); }
  public void props(Props value) { note(value); }
  public void sorted(Sorted value) { note(value); }
  public void aliases(Aliases value) { note(value); }
  public void bean(Bean value) { note(value); }
  public void blob(Blob value) { note(value); }
  public void plain(Plain value) { note(value); }
}
