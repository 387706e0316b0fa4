package io.tenure.runtime.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.TypeOf;
import io.tenure.api.spi.JsonMapping;
import java.io.File;
import java.io.Serializable;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.MonthDay;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.Date;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Values that generated types do not reach: each comes back as written, or is refused by name. */
@SuppressWarnings({"UnusedVariable", "JavaUtilDate", "DoubleBraceInitialization", "HidingField"})
class ValueCodecTest {
  record Holder(Object content) {}

  static class Parent {
    int shared = 1;
  }

  static class Child extends Parent {
    int shared = 2;
  }

  static final class Annotated {
    @JsonIgnore private String hidden = "initial";

    @JsonValue
    String shown() {
      return "something else";
    }
  }

  static final class Stack<T> {
    @SuppressWarnings("unchecked")
    T[] items = (T[]) new Object[2];
  }

  static final class Tags extends ArrayList<Tags> {}

  static final class LabelledList extends ArrayList<String> {
    String label;
  }

  static final class Prefilled extends ArrayList<String> {
    Prefilled() {
      add("first");
    }
  }

  static final class Link {
    Link next;
    Link other;
  }

  static final class SelfSerializing implements Serializable {
    transient int state = 1;

    private Object writeReplace() {
      return state;
    }
  }

  record Tidy(String name, Set<String> tags, List<Integer> numbers) {
    Tidy {
      name = name.strip();
      tags = Set.copyOf(tags);
      numbers = numbers.stream().sorted().toList();
    }
  }

  record Cents(long amount) {
    Cents {
      amount *= 100;
    }
  }

  record Growing(List<String> items) {
    Growing {
      items.add("again");
    }
  }

  record Swapped(int a, int b) {
    Swapped(int a, int b) {
      this.a = b;
      this.b = a;
    }
  }

  record Masked(String secret) {
    @Override
    public String secret() {
      return "***";
    }
  }

  enum ByLength implements Comparator<String> {
    INSTANCE;

    @Override
    public int compare(String one, String other) {
      return one.length() - other.length();
    }
  }

  @SuppressWarnings("ClassCanBeStatic")
  final class Inner {
    Object outer() {
      return ValueCodecTest.this;
    }
  }

  private static final DeclaredTypes TYPES = new DeclaredTypes(Holder.class.getClassLoader());

  @SuppressWarnings("UnnecessaryStringBuilder")
  static Stream<Holder> storable() {
    var annotated = new Annotated();
    annotated.hidden = "changed";
    var child = new Child();
    ((Parent) child).shared = 7;
    var tags = new Tags();
    tags.add(new Tags());
    var nulls = new HashMap<String, String>();
    nulls.put(null, null);
    return Stream.of(
            child,
            annotated,
            tags,
            nulls,
            new Masked("kept"),
            new Tidy(" ada ", Set.of("only"), List.of(2, 1)),
            Map.of(1, "int", 1L, "long", "1", "text", List.of(1), "list"),
            Arrays.asList(null, (byte) 1, (short) 1, 1f, 1d, '1', BigInteger.ONE, BigDecimal.ONE),
            Map.of("half an emoji: \ud83d", new BigDecimal("12345678901234567.890")),
            "x".repeat(2_000_000),
            BigInteger.TEN.pow(20_000),
            new String[][] {{"a", null}, {}},
            new Parent[] {child},
            Optional.of(Optional.empty()),
            OptionalInt.empty(),
            Map.entry("key", 1),
            new ArrayDeque<>(List.of(2, 1)),
            new PriorityQueue<>(List.of(3, 1, 2)),
            new ConcurrentHashMap<>(Map.of(1, 2)),
            EnumSet.of(DayOfWeek.FRIDAY),
            Collections.unmodifiableSortedMap(new TreeMap<>(Map.of(1, 2))),
            List.of(1, 2, 3).subList(1, 2),
            YearMonth.of(12_345, 6),
            Year.of(-1),
            MonthDay.of(2, 29),
            Timestamp.from(Instant.ofEpochSecond(1, 123_456_789)),
            TimeZone.getTimeZone("Asia/Tokyo"),
            Locale.CANADA_FRENCH,
            Currency.getInstance("EUR"),
            URI.create("urn:a%20b"),
            Path.of("a/b"),
            new File("a"),
            StandardCharsets.UTF_8,
            Pattern.compile("a+"),
            BitSet.valueOf(new long[] {5}),
            new Prefilled(),
            new AtomicLong(5),
            new AtomicReference<>("a"),
            new StringBuilder().repeat("a", 2),
            Json.parse("[\"\\ud800\", 1e999]"),
            JsonMapping.VALUES.createObjectNode().put("a", 1L).put("b", 0.1))
        .map(Holder::new);
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("storable")
  void storableValue_comesBackAsWritten(Holder value) {
    assertThat(Description.of(copy(value))).isEqualTo(Description.of(value));
  }

  @Test
  void loneSurrogateAmongQuestionMarks_comesBackFromAnyPlace() {
    for (String filler : List.of("a", "?", "¿>?", "😀?")) {
      for (int before = 0; before < 20; before++) {
        for (String middle : List.of("", "\ud800", "\udc00")) {
          var value = new Holder(filler.repeat(before) + middle + filler.repeat(3));
          assertThat(copy(value)).isEqualTo(value);
        }
      }
    }
  }

  static Stream<Arguments> unstorable() {
    var loop = new Link();
    loop.next = loop;
    var lookAlikes = Collections.newSetFromMap(new IdentityHashMap<>());
    lookAlikes.addAll(List.of(List.of(1), List.of(1)));
    Object deep = "core";
    for (int i = 0; i < 100_000; i++) {
      deep = List.of(deep);
    }
    return Stream.of(
        arguments(new Parent() {}, "anonymous class"),
        arguments(new HashMap<>() {}, "anonymous class"),
        arguments(new TreeSet<>(Comparator.comparing(Object::toString)), "lambda"),
        arguments(new ValueCodecTest().new Inner(), "Inner refers to what encloses it"),
        arguments(new Random(1), "Random is not among the JDK's classes"),
        arguments(new IdentityHashMap<>(), "IdentityHashMap is not among"),
        arguments(new ByteSink.Full(), "Full extends Throwable"),
        arguments(new LabelledList(), "LabelledList is a collection with state"),
        arguments(lookAlikes, "IdentityHashMap is not among"),
        arguments(new SelfSerializing(), "keeps state in transient fields"),
        arguments(new SimpleTimeZone(5, "Odd"), "TimeZone would not come back"),
        arguments(new EnumMap<>(DayOfWeek.class), "needs its enum in the declared type"),
        arguments(JsonMapping.VALUES.createArrayNode().add(Double.NaN), "not JSON"),
        arguments(loop, "Link.next: the Link contains itself"),
        arguments(new Holder(deep), "nested more than 500 deep"),
        arguments(new Cents(1), "Cents.amount: the record's constructor changes it"),
        arguments(new Growing(new ArrayList<>()), "Growing.items: the record's constructor"),
        arguments(new Swapped(1, 2), "Swapped.a: the record's constructor"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("unstorable")
  void unstorableValue_isRefusedWithItsMember(Object content, String reason) {
    assertThatThrownBy(() -> encode(new Holder(content), Holder.class))
        .isInstanceOf(UnfitValue.class)
        .hasMessageStartingWith("Holder.content")
        .hasMessageContaining(reason);
  }

  @Test
  void deepestValueThatIsAccepted_canBeRead() {
    Link chain = null;
    for (int i = 0; i < ValueWriter.MAX_DEPTH; i++) {
      var link = new Link();
      link.next = chain;
      chain = link;
    }
    assertThat(Stream.iterate(copy(chain), link -> link != null, link -> link.next).count())
        .isEqualTo(ValueWriter.MAX_DEPTH);
  }

  @Test
  void mutableObjectInTwoPlaces_staysOneObject() {
    var root = new Link();
    root.next = new Link();
    root.other = root.next;
    Link copy = copy(root);
    assertThat(copy.other).isSameAs(copy.next);
  }

  @Test
  void immutableListInTwoPlaces_becomesTwoLists() {
    List<?> copy = (List<?>) copy(new Holder(List.of(List.of(), List.of()))).content();
    assertThat(copy.get(0)).isNotSameAs(copy.get(1));
  }

  @Test
  void orderedCollections_goOnOrderingAsBefore() {
    for (var order :
        List.of(
            ByLength.INSTANCE, String.CASE_INSENSITIVE_ORDER, Comparator.<String>reverseOrder())) {
      assertThat(copy(new TreeMap<String, Long>(order)).comparator()).isSameAs(order);
    }
    var recent = new LinkedHashMap<String, Integer>(4, 1, /* accessOrder= */ true);
    recent.put("a", 1);
    recent.put("b", 2);
    Map<String, Integer> copy = copy(recent);
    assertThat(recent.keySet()).containsExactly("a", "b");
    assertThat(copy.get("a")).isEqualTo(1);
    assertThat(copy.keySet()).containsExactly("b", "a");
  }

  @Test
  void recordThatCopiesALargeSet_isAcceptedThoughTheOrderDiffers() {
    var tags = new HashSet<>(Stream.iterate("a", tag -> tag + "b").limit(50).toList());
    var tidy = new Tidy("ada", tags, List.of());
    assertThat(copy(tidy)).isEqualTo(tidy);
  }

  @Test
  void declaredGenerics_reachEmptyEnumMapsAndErasedArrays() {
    Type days = new TypeOf<EnumMap<DayOfWeek, Long>>() {}.type();
    assertThat(decode(encode(new EnumMap<>(DayOfWeek.class), days), days))
        .isInstanceOf(EnumMap.class);
    Type stack = new TypeOf<Stack<String>>() {}.type();
    assertThat(decode(encode(new Stack<String>(), stack), stack)).isInstanceOf(Stack.class);
  }

  @Test
  void calendar_keepsItsZone() {
    var calendar =
        GregorianCalendar.from(ZonedDateTime.parse("2027-01-01T00:00+09:00[Asia/Tokyo]"));
    calendar.setGregorianChange(new GregorianCalendar().getGregorianChange());
    assertThat(copy(calendar)).isEqualTo(calendar);
  }

  @Test
  void storedBytes_keepTheirFormat() {
    var value = new Holder(List.of("é", -2L, 0.5, DayOfWeek.MONDAY, new Date(1), new TreeMap<>()));
    assertThat(HexFormat.of().formatHex(encode(value, Holder.class).toByteArray()))
        .isEqualTo(
            "0101"
                + "0f0107636f6e74656e74"
                + "110006"
                + "0a02c3a9"
                + "0603"
                + "09000000000000e03f"
                + "12136a6176612e74696d652e4461794f665765656b0e064d4f4e444159"
                + "0d190602"
                + "11050000");
  }

  @SuppressWarnings("unchecked")
  private static <T> T copy(T value) {
    return (T) decode(encode(value, value.getClass()), value.getClass());
  }

  private static ByteString encode(Object value, Type type) {
    TYPES.checkStorable(type);
    return new ValueCodec(TYPES, type).encode(value, ValueCodec.FIRST_VERSION);
  }

  private static Object decode(ByteString stored, Type type) {
    return new ValueCodec(TYPES, type).decode(stored);
  }
}
