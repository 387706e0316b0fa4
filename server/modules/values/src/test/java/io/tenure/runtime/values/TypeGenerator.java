package io.tenure.runtime.values;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the Java source of a random type, and of random values of it. With the same seed and a
 * {@link Change}, it writes the same type with that one change in it, as a later version would
 * have.
 */
public final class TypeGenerator {
  public enum Change {
    NONE,
    ADD_MEMBER,
    REMOVE_MEMBER,
    RENAME_MEMBER,
    RETYPE,
    RENAME_CONSTANT,
    RENAME_VARIANT
  }

  /** A type's name, and a maker of expressions of that type. */
  public record Generated(String name, Supplier<String> values) {}

  /** Helpers that the generated expressions call. */
  public static final String PRELUDE =
      """
      static <T> List<T> list(T... all) { return new ArrayList<>(Arrays.asList(all)); }
      static <K, V> Map<K, V> map(List<K> keys, List<V> values) {
        var map = new LinkedHashMap<K, V>();
        for (int i = 0; i < Math.min(keys.size(), values.size()); i++) map.put(keys.get(i), values.get(i));
        return map;
      }
      static <V> Map<String, V> sorted(List<V> values) {
        var map = new TreeMap<String, V>(String.CASE_INSENSITIVE_ORDER);
        map.putAll(map(List.of("b", "C", "a"), values));
        return map;
      }
      """;

  /** Each line has a type, and then expressions for its awkward values. */
  private static final List<String[]> LEAVES =
      """
      Boolean | true | false
      Byte | (byte) -128 | (byte) 127 | (byte) 0
      Short | Short.MIN_VALUE | (short) 7
      Integer | Integer.MIN_VALUE | Integer.MAX_VALUE | 7
      Long | Long.MIN_VALUE | 9007199254740993L | 7L
      Float | Float.NaN | -0.0f | 0.1f | Float.MIN_VALUE | Float.MAX_VALUE | Float.POSITIVE_INFINITY
      Double | Double.NaN | -0.0 | 9.99 | 5.0 | Double.MIN_VALUE | 2e23 | Double.NEGATIVE_INFINITY
      Character | 'a' | '\\0' | (char) 0xd83d | '"'
      String | "" | "7" | "abcd" | "é😀\\n" | "\\ud83dx" | "\\ude00\\ud83d" | "PT1S"
      java.math.BigInteger | java.math.BigInteger.TEN.pow(400).negate() | java.math.BigInteger.ONE
      java.math.BigDecimal | new java.math.BigDecimal("12345678901234567.10") | new java.math.BigDecimal("1E+400") | new java.math.BigDecimal("0.000")
      UUID | new UUID(-1, 2)
      Date | new Date(1800000000123L) | new Date(-1)
      java.time.Instant | java.time.Instant.ofEpochSecond(-5, 123456789) | java.time.Instant.MAX
      java.time.Duration | java.time.Duration.ofNanos(-1) | java.time.Duration.ofDays(400)
      java.time.Period | java.time.Period.of(1, -14, 40)
      java.time.LocalDate | java.time.LocalDate.MIN | java.time.LocalDate.of(2028, 2, 29)
      java.time.LocalTime | java.time.LocalTime.MAX | java.time.LocalTime.NOON
      java.time.LocalDateTime | java.time.LocalDateTime.of(2027, 1, 2, 3, 4, 5, 6)
      java.time.YearMonth | java.time.YearMonth.of(2027, 1)
      java.time.OffsetTime | java.time.OffsetTime.parse("20:00-05:00")
      java.time.OffsetDateTime | java.time.OffsetDateTime.parse("2027-03-01T20:00:00.000000001-05:00")
      java.time.ZonedDateTime | java.time.ZonedDateTime.parse("2027-10-31T02:30+01:00[Europe/Paris]") | java.time.ZonedDateTime.parse("2027-01-01T00:00Z[UTC]")
      java.time.ZoneId | java.time.ZoneId.of("Asia/Tokyo") | java.time.ZoneId.of("+01:00")
      java.time.DayOfWeek | java.time.DayOfWeek.MONDAY
      Json | Json.parse("[1.50, 1e999, {}]") | Json.parse("7")
      byte[] | new byte[] {} | new byte[] {-1, 0, 1}
      int[] | new int[] {1, -1}
      double[] | new double[] {Double.NaN, -0.0, 0.1}
      char[] | new char[] {'a', (char) 0xdc00}
      """
          .lines()
          .map(line -> line.split(" \\| ", -1))
          .toList();

  /** The first leaves are Java's boxed primitives. */
  private static final List<String> PRIMITIVES =
      List.of("boolean", "byte", "short", "int", "long", "float", "double", "char");

  private static final List<Generated> JSON_KEYS =
      List.of(
          new Generated("String", () -> "\"é😀\""),
          new Generated("Long", () -> "Long.MIN_VALUE"),
          new Generated("UUID", () -> "new UUID(1, 2)"));

  /** Matches the leaves that cannot be a key in JSON, which half a surrogate pair cannot. */
  private static final String NO_KEYS = "String|Character|Json|.*\\[]|.*ZoneId";

  private static final String NOT_PLAIN =
      "Date|.*(Period|YearMonth|OffsetTime|ZonedDateTime|ZoneId)|(int|double|char)\\[]";

  private final Random types;
  private final Random values;
  private final boolean forJson;
  private final StringBuilder declarations = new StringBuilder();
  private Change pendingChange;
  private int chancesToSkip;
  private int classes;
  private boolean hasRareKinds;
  private boolean hasMostlyPlainKinds;

  /**
   * @param forJson whether to leave out what JSON alone cannot describe: an open type that holds a
   *     subclass, a comparator, or a key that is not text
   */
  public TypeGenerator(long seed, boolean forJson, Change change) {
    this.types = new Random(seed * 0x9e3779b97f4a7c15L);
    this.values = new Random(types.nextLong());
    this.forJson = forJson;
    this.pendingChange = change;
    this.chancesToSkip = types.nextInt(3);
  }

  /** Adds wrappers, types that have a type member, and more kinds of key. */
  public TypeGenerator withRareKinds() {
    hasRareKinds = true;
    return this;
  }

  /** Makes few plain classes and few keys that are not strings, so that most types are plain. */
  public TypeGenerator withMostlyPlainKinds() {
    hasMostlyPlainKinds = true;
    return this;
  }

  /** A record, with members nested up to this deep. */
  public Generated root(int depth) {
    return record(depth, "");
  }

  /** The source of the classes that the generated types mention. */
  public String declarations() {
    return declarations.toString();
  }

  private Generated any(int depth) {
    if (hasMostlyPlainKinds && types.nextInt(20) > 0) {
      return plain(depth);
    }
    if (hasRareKinds && depth > 0 && types.nextBoolean()) {
      return switch (types.nextInt(forJson ? 3 : 4)) {
        case 0 -> wrappedList(any(depth - 1));
        case 1 -> polymorphic(any(depth - 1));
        case 2 -> map(key(), any(depth - 1));
        default -> wrappedSortedMap(any(depth - 1));
      };
    }
    return switch (depth == 0 ? 0 : types.nextInt(forJson ? 11 : 15)) {
      case 0, 1 -> leaf(types.nextInt(LEAVES.size()));
      case 2 -> record(depth - 1, "");
      case 3 -> plainClass(depth - 1, false);
      case 4 -> enumType();
      case 5 -> sealed(depth - 1);
      case 6 -> wrap(any(depth - 1), "List<%s>", this::several);
      case 7 ->
          wrap(any(depth - 1), "Set<%s>", type -> "new LinkedHashSet<>(" + atMostOne(type) + ")");
      case 8 -> map(forJson ? JSON_KEYS.get(types.nextInt(3)) : any(depth - 1), any(depth - 1));
      case 9 ->
          wrap(
              leaf(types.nextInt(LEAVES.size())),
              "Optional<%s>",
              type -> "Optional.ofNullable(" + orNull(type) + ")");
      case 10 -> generic(any(depth - 1));
      case 11 -> open(any(depth - 1));
      case 12 -> plainClass(depth - 1, true);
      case 13 ->
          wrap(
              enumType(),
              "Map<%s, Long>",
              type -> "new EnumMap<>(Map.of(" + type.values.get() + ", 1L))");
      default ->
          new Generated(
              "Set<String>", () -> "new TreeSet<>(List.of(\"b\", \"a\", \"C\")).descendingSet()");
    };
  }

  private Generated plain(int depth) {
    return switch (depth == 0 ? 0 : types.nextInt(10)) {
      case 0, 1, 2 -> plainLeaf();
      case 3 -> record(depth - 1, "");
      case 4 -> enumType();
      case 5 -> sealed(depth - 1);
      case 6 -> wrap(any(depth - 1), "List<%s>", this::several);
      case 7 -> map(JSON_KEYS.getFirst(), any(depth - 1));
      case 8 ->
          wrap(any(depth - 1), "Optional<%s>", type -> "Optional.ofNullable(" + orNull(type) + ")");
      default -> generic(any(depth - 1));
    };
  }

  private Generated plainLeaf() {
    List<String[]> plain = LEAVES.stream().filter(leaf -> !leaf[0].matches(NOT_PLAIN)).toList();
    return leaf(LEAVES.indexOf(plain.get(types.nextInt(plain.size()))));
  }

  private interface Wrapper {
    String valueAround(Generated inner);
  }

  private static Generated wrap(Generated inner, String pattern, Wrapper wrapper) {
    return new Generated(pattern.formatted(inner.name), () -> wrapper.valueAround(inner));
  }

  private Generated leaf(int index) {
    int other = types.nextInt(LEAVES.size());
    String[] leaf = LEAVES.get(isDue(Change.RETYPE) ? other : index);
    return new Generated(leaf[0], () -> leaf[1 + values.nextInt(leaf.length - 1)]);
  }

  private Generated key() {
    List<String[]> keys = LEAVES.stream().filter(leaf -> !leaf[0].matches(NO_KEYS)).toList();
    return leaf(LEAVES.indexOf(keys.get(types.nextInt(keys.size()))));
  }

  private String wrapper() {
    return "Collections." + (values.nextBoolean() ? "unmodifiable" : "synchronized");
  }

  private Generated wrappedList(Generated inner) {
    return wrap(inner, "List<%s>", type -> wrapper() + "List(" + several(type) + ")");
  }

  private Generated wrappedSortedMap(Generated inner) {
    return wrap(inner, "Map<String, %s>", type -> wrapper() + "Map(sorted(" + several(type) + "))");
  }

  /** Its type member comes last, so Jackson has to keep the others in a buffer. */
  private Generated polymorphic(Generated inner) {
    String name = newName();
    declarations.append(
        """
        @%3$sJsonTypeInfo(use = %3$sJsonTypeInfo.Id.SIMPLE_NAME, property = "kind",
            include = %3$sJsonTypeInfo.As.EXISTING_PROPERTY)
        public sealed interface %1$s {}
        public record %1$sOnly(%2$s content, Number exact) implements %1$s {
          public String getKind() { return "%1$sOnly"; }
        }
        """
            .formatted(name, inner.name, "com.fasterxml.jackson.annotation."));
    String exact = "new java.math.BigDecimal(\"12345678901234567.89\")";
    return new Generated(name, () -> "new %sOnly(%s, %s)".formatted(name, orNull(inner), exact));
  }

  private Generated open(Generated inner) {
    return new Generated("Object", () -> "(" + inner.name + ") (" + inner.values.get() + ")");
  }

  private Generated map(Generated keys, Generated entries) {
    return new Generated(
        "Map<%s, %s>".formatted(keys.name, entries.name),
        () ->
            "App.map(%s, %s)"
                .formatted(
                    forJson ? "list(" + keys.values.get() + ")" : several(keys), several(entries)));
  }

  private Generated generic(Generated inner) {
    String name = newName();
    declarations.append("public record %s<T>(T one, List<T> many) {}\n".formatted(name));
    return new Generated(
        name + "<" + inner.name + ">",
        () -> "new %s<%s>(%s, %s)".formatted(name, inner.name, orNull(inner), several(inner)));
  }

  private Generated enumType() {
    String name = newName();
    declarations.append(
        "public enum %s { %s, SECOND { } }\n"
            .formatted(name, isDue(Change.RENAME_CONSTANT) ? "RENAMED" : "FIRST"));
    return new Generated(name, () -> name + (values.nextBoolean() ? ".FIRST" : ".SECOND"));
  }

  private Generated sealed(int depth) {
    String name = newName();
    declarations.append("public sealed interface %s {}\n".formatted(name));
    List<Generated> variants =
        List.of(record(depth, "implements " + name), record(0, "implements " + name));
    return new Generated(name, () -> variants.get(values.nextInt(2)).values.get());
  }

  private record Member(String type, String name, Supplier<String> values) {}

  private Generated record(int depth, String clause) {
    String name = newName() + (!clause.isEmpty() && isDue(Change.RENAME_VARIANT) ? "Renamed" : "");
    List<Member> members = members(depth);
    declarations.append(
        "public record %s(%s) %s {}\n".formatted(name, parameters(members), clause));
    return new Generated(name, () -> construction(name, members));
  }

  /** Its fields are private, and it has neither getters nor setters. */
  private Generated plainClass(int depth, boolean holdsSubclass) {
    String name = newName();
    List<Member> members = members(depth);
    String fields =
        members.stream()
            .map(
                m ->
                    "%s private %s %s;"
                        .formatted(
                            m.name.equals("added") ? "@io.tenure.api.WhenAbsent(\"0\")" : "",
                            m.type,
                            m.name))
            .collect(joining());
    String assignments =
        members.stream().map(m -> "this.%1$s = %1$s;".formatted(m.name)).collect(joining());
    declarations.append(
        """
        public static class %1$sBase { protected long inherited = 1; transient Thread cache; }
        public static class %1$s extends %1$sBase { %2$s %1$s(%3$s) { %4$s inherited = 2; } %5$s }
        """
            .formatted(
                name,
                fields,
                parameters(members),
                assignments,
                !members.isEmpty() && (forJson || !holdsSubclass) ? name + "() {}" : ""));
    return new Generated(holdsSubclass ? name + "Base" : name, () -> construction(name, members));
  }

  private List<Member> members(int depth) {
    var members = new ArrayList<Member>();
    for (int i = 1 + types.nextInt(4); i > 0; i--) {
      String name = "m" + i + (isDue(Change.RENAME_MEMBER) ? "Renamed" : "");
      Member member;
      if (types.nextInt(5) == 0) {
        int index = types.nextInt(PRIMITIVES.size());
        Generated leaf = leaf(index);
        boolean isRetyped = !leaf.name.equals(LEAVES.get(index)[0]);
        member = new Member(isRetyped ? leaf.name : PRIMITIVES.get(index), name, leaf.values);
      } else {
        Generated type = any(depth);
        member = new Member(type.name, name, () -> orNull(type));
      }
      if (!isDue(Change.REMOVE_MEMBER)) {
        members.add(member);
      }
    }
    if (isDue(Change.ADD_MEMBER)) {
      members.addFirst(new Member("int", "added", () -> "0"));
    }
    return members;
  }

  private static String parameters(List<Member> members) {
    return members.stream().map(member -> member.type + " " + member.name).collect(joining(", "));
  }

  private static String construction(String name, List<Member> members) {
    return "new %s(%s)"
        .formatted(
            name, members.stream().map(member -> member.values.get()).collect(joining(", ")));
  }

  private String several(Generated type) {
    return listOf(type, values.nextInt(4));
  }

  /** Two elements may be equal in one version of their type, and differ in another. */
  private String atMostOne(Generated type) {
    return listOf(type, values.nextInt(2));
  }

  private String listOf(Generated type, int size) {
    Stream<String> elements = IntStream.range(0, size).mapToObj(_ -> orNull(type));
    return "App.<%s>list(%s)".formatted(type.name, elements.collect(joining(", ")));
  }

  private String orNull(Generated type) {
    // JSON has one null, which stands for an empty Optional.
    boolean isNull = values.nextInt(8) == 0 && !(forJson && type.name.startsWith("Optional"));
    return "(%s) (%s)".formatted(type.name, isNull ? "null" : type.values.get());
  }

  private boolean isDue(Change change) {
    if (change != pendingChange || chancesToSkip-- > 0) {
      return false;
    }
    pendingChange = Change.NONE;
    return true;
  }

  private String newName() {
    return "T" + classes++;
  }
}
