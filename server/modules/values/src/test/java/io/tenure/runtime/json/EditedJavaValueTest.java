package io.tenure.runtime.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.WhenAbsent;
import io.tenure.runtime.shapes.Place.Kind;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.EnumSet;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each value is shown as an export does, and imported with "bob" in place of "ann". */
@SuppressWarnings({"JavaUtilDate", "ArrayRecordComponent"})
class EditedJavaValueTest {
  enum Colour {
    RED;

    @JsonValue
    int code() {
      return 7;
    }
  }

  sealed interface Figure {}

  record Circle(long radius) implements Figure {}

  record Point(int x, int y) {}

  static final class Annotated {
    final Object lock = new Object();
    String owner = "ann";
    @JsonIgnore BitSet rights = BitSet.valueOf(new long[] {5});
    @JsonIgnore String hash = "h4sh";

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    long balance;

    @JsonProperty("other_name")
    Colour colour;

    int doubled;

    void setDoubled(int half) {
      doubled = 2 * half;
    }
  }

  record Numbers(
      String owner,
      byte a,
      short b,
      long c,
      char d,
      float e,
      double f,
      double g,
      BigInteger h,
      BigDecimal i,
      AtomicLong j,
      OptionalLong k,
      OptionalDouble l) {}

  record Times(
      String owner,
      Instant a,
      Duration b,
      LocalDate c,
      LocalTime d,
      Year e,
      YearMonth f,
      ZonedDateTime g,
      ZoneId h,
      Date i,
      Timestamp j,
      GregorianCalendar k) {}

  record Others(String owner, UUID a, URI b, Locale c, Pattern d, Json e, byte[] f, Figure g) {}

  record Containers(
      String owner,
      long[] a,
      List<Set<Long>> b,
      Map<Point, Instant> c,
      Map<Long, String> d,
      Optional<Long> e,
      Optional<String> f,
      SortedSet<String> g,
      EnumSet<Colour> h,
      ArrayDeque<Character> i,
      Map.Entry<Colour, Short> j) {}

  record Loose(String owner, long count, Object meta) {}

  record Tags(String owner, Collection<String> one, Collection<String> other) {}

  record Sorted(String owner, SortedSet<String> tags) {}

  static final class Quota {
    static final Quota UNLIMITED = new Quota(0);
    final int most;

    Quota(int most) {
      this.most = most;
    }
  }

  record Limited(String owner, List<Quota> quotas) {}

  record Document(String owner, Map<String, Object> members) {}

  record Named(String owner) {}

  record Painted(String owner, Set<Colour> colours, Optional<String> title) {}

  record Visitor(String owner, int visits) {}

  record Borrower(String owner, @WhenAbsent("5") int visits) {}

  record Titles(String owner, List<Optional<String>> all) {}

  record Expiry(String owner, List<YearMonth> months) {}

  static Stream<Object> certain() {
    var annotated = new Annotated();
    annotated.balance = 70;
    annotated.colour = Colour.RED;
    annotated.doubled = 4;
    annotated.hash = "changed";
    annotated.rights.set(9);
    Instant time = Instant.parse("2027-01-10T08:30:00.000000003Z");
    ZonedDateTime zoned = time.atZone(ZoneId.of("Europe/Paris"));
    return Stream.of(
        annotated,
        new Expiry("ann", List.of(YearMonth.of(10_000, 1), YearMonth.of(-10_000, 1))),
        new Loose("ann", 0, null),
        new Limited("ann", List.of(new Quota(0))),
        new Document("ann", Map.of("@type", "Person")),
        new Numbers(
            "ann",
            (byte) 1,
            (short) 2,
            3,
            'x',
            0.1f,
            -0.0,
            Double.NaN,
            BigInteger.TEN.pow(30),
            new BigDecimal("1.50"),
            new AtomicLong(4),
            OptionalLong.empty(),
            OptionalDouble.of(2)),
        new Times(
            "ann",
            time,
            Duration.ofMillis(1500),
            zoned.toLocalDate(),
            zoned.toLocalTime(),
            Year.of(999),
            YearMonth.from(zoned),
            zoned,
            zoned.getZone(),
            new Date(5),
            Timestamp.from(time),
            new GregorianCalendar(2027, 1, 10)),
        new Others(
            "ann",
            new UUID(1, 2),
            URI.create("a:b"),
            Locale.UK,
            Pattern.compile("a+", Pattern.DOTALL),
            Json.parse("{\"n\":1.0}"),
            new byte[] {1},
            new Circle(2)),
        new Containers(
            "ann",
            new long[] {1},
            List.of(Set.of(1L)),
            Map.of(new Point(1, 2), time),
            Map.of(1L, "a"),
            Optional.of(1L),
            Optional.empty(),
            new TreeSet<>(Set.of("a")),
            EnumSet.of(Colour.RED),
            new ArrayDeque<>(List.of('a')),
            new SimpleEntry<>(Colour.RED, (short) 1)),
        new Loose("ann", 1, Map.of("a", List.of("text", 1, 1.0, 1L << 40, true, new Point(1, 2)))));
  }

  static Stream<Object> uncertain() {
    List<String> shared = new ArrayList<>();
    return Stream.concat(
        Stream.of(
                1L,
                Instant.EPOCH,
                Colour.RED,
                Set.of("a"),
                Map.of(1, "a"),
                List.of(List.of('a')),
                new Circle(1),
                Optional.empty())
            .map(it -> new Loose("ann", 1, it)),
        Stream.of(
            new Limited("ann", List.of(Quota.UNLIMITED)),
            new Document("ann", Map.of("author", Map.of("@type", "Person"))),
            new Document("ann", Collections.singletonMap(null, "text")),
            new Painted("ann", EnumSet.of(Colour.RED), Optional.empty()),
            new Tags("ann", shared, shared),
            new Tags("ann", Set.of("a"), List.of()),
            new Sorted("ann", new TreeSet<>(Comparator.<String>reverseOrder()))));
  }

  private static ValueCodec codecOf(Object value) {
    return new ValueCodec(new DeclaredTypes(Point.class.getClassLoader()), value.getClass());
  }

  private static ByteString edit(Object value, String from, String to) {
    ValueCodec codec = codecOf(value);
    ShownValue shown = ShownValue.of(codec.encode(value, 1), Optional::empty).orElseThrow();
    return new ImportedField(Language.JAVA, Kind.MAP, List.of(Map.of(1, codec.shapes())))
        .of(shown.json().replace(from, to), 1, notesOf(value, shown));
  }

  /** A shape does not say that an {@code EnumSet} is declared as one, so its note has to go. */
  private static Notes notesOf(Object value, ShownValue shown) {
    String notes = shown.notes().toJson();
    return Notes.parse(
        value instanceof Containers ? notes.replace("\"EnumSet at h\",", "") : notes);
  }

  @ParameterizedTest
  @MethodSource("certain")
  void oneMemberIsEdited_allOthersAreStoredAsBefore(Object value) {
    ValueCodec codec = codecOf(value);
    String before = codec.encode(value, 1).toString(ISO_8859_1);

    ByteString again = codec.encode(codec.decode(edit(value, "\"ann\"", "\"bob\"")), 1);

    assertThat(again.toString(ISO_8859_1)).isEqualTo(before.replace("ann", "bob"));
  }

  @ParameterizedTest
  @MethodSource("uncertain")
  void neitherJsonNorTheTypeSaysWhatAPartWas_itIsRefused(Object value) {
    assertThatThrownBy(() -> edit(value, "ann", "bob")).hasMessageContaining("remove that note");
  }

  @Test
  void membersAreRemovedAfterTheImport_theRestIsRead_andTheirLossIsNoticed() {
    var figures = new Others("ann", null, null, null, null, null, null, new Circle(2));
    List<String> dropped = new ArrayList<>();

    assertThat(codecOf(new Named("")).decodeKnownMembers(edit(figures, "ann", "bob"), dropped::add))
        .isEqualTo(new Named("bob"));
    assertThat(dropped).singleElement().asString().endsWith(".g");
  }

  @Test
  void aMemberIsRemovedAfterTheImport_itCountsAsLostUnlessItWasAndStaysUnset() {
    ValueCodec older = codecOf(new Named(""));

    assertThat(older.decode(edit(new Visitor("ann", 0), "ann", "bob"))).isEqualTo(new Named("bob"));
    for (ByteString set :
        List.of(
            edit(new Visitor("ann", 0), ":0", ":1"),
            edit(new Visitor("ann", 1), "ann", "bob"),
            edit(new Borrower("ann", 0), "ann", "bob"))) {
      assertThatThrownBy(() -> older.decode(set)).isInstanceOf(UnfitValue.class);
    }
  }

  record Subscriber(String owner, Boolean mayBeMailed, Integer limit, double rate) {}

  @Test
  void anUnsetMemberIsEditedToAnotherEmptyValue_itCountsAsSet() {
    ValueCodec older = codecOf(new Named(""));
    var unset = new Subscriber("ann", null, null, 0);

    assertThat(older.decode(edit(unset, ":0.0", ":0"))).isEqualTo(new Named("ann"));
    for (ByteString set :
        List.of(
            edit(unset, "Mailed\":null", "Mailed\":false"),
            edit(unset, "limit\":null", "limit\":0"))) {
      assertThatThrownBy(() -> older.decode(set)).isInstanceOf(UnfitValue.class);
    }
  }

  @Test
  @SuppressWarnings("NullOptional")
  void anOptionalIsNull_itIsRefused() {
    assertThatThrownBy(() -> edit(new Painted("ann", Set.of(), null), "ann", "bob"))
        .hasMessageContaining("add the note \"Optional at title\"");
    var both = new Titles("ann", Arrays.asList(Optional.empty(), null));
    assertThatThrownBy(() -> edit(both, "ann", "bob")).hasMessageContaining("null at all[]");
  }

  @Test
  void anImportedValueIsExportedAgain_itKeepsItsNotes() {
    var value = new Painted("ann", Set.of(), Optional.empty());
    ShownValue first =
        ShownValue.of(codecOf(value).encode(value, 1), Optional::empty).orElseThrow();

    assertThat(ShownValue.of(edit(value, "ann", "ann"), Optional::empty)).contains(first);
  }

  @Test
  void anEditDoesNotFit_itIsRefused_orFailsWhenItIsRead() {
    var point = new Point(1, 2);
    assertThatThrownBy(() -> edit(point, "\"x\"", "\"z\"")).hasMessageContaining("does not fit");
    assertThatThrownBy(() -> edit(point, "1", "1.5")).hasMessageContaining("does not fit");
    ByteString tooLarge = edit(point, "1", "3000000000");
    assertThatThrownBy(() -> codecOf(point).decode(tooLarge)).isInstanceOf(UnfitValue.class);
  }

  @Test
  void anImportedValueIsExportedAgain_itStillHasItsFields() {
    ShownValue shown =
        ShownValue.of(edit(new Point(1, 2), "1", "3"), Optional::empty).orElseThrow();
    assertThat(shown.json()).isEqualTo("{\"x\":3,\"y\":2}");
    assertThat(shown.notes().hasFields()).isTrue();
  }
}
