package io.tenure.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.ByteString;
import io.tenure.api.WhenAbsent;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.ValueCodec;
import java.beans.PropertyChangeSupport;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fields that are added to a Java class whose instances are stored, or wait in messages. */
class AddedFieldsTest {
  private static final String SENT = "{\"id\":\"a\",\"width\":4}";

  record Earlier(String id, long width) {}

  static class Base {
    final String id;
    final long width;

    Base(String id, long width) {
      this.id = requireNonNull(id);
      this.width = width;
    }
  }

  static final class Initialized extends Base {
    int size = 7;
    final List<String> tags = new ArrayList<>();
    final Object lock = new Object();

    Initialized(String raw, int half) {
      super("#" + raw.strip(), 2L * half);
    }

    Initialized(int half, String raw) {
      super("#" + raw.strip(), 2L * half);
    }
  }

  static final class Overloaded extends Base {
    final int size;

    Overloaded(String id, long width) {
      this(id, width, 7);
    }

    Overloaded(String id, long width, int size) {
      super(id, width);
      this.size = size;
    }
  }

  static final class BuiltWithDefaults extends Base {
    static final class Builder {
      String id;
      int size = 7;

      int size() {
        return size;
      }
    }

    final int size;
    final List<String> tags = new ArrayList<>();

    BuiltWithDefaults(Builder builder) {
      super(builder.id, 1);
      size = builder.size();
    }
  }

  static final class Bean {
    final transient PropertyChangeSupport listeners = new PropertyChangeSupport(this);
    String id = UUID.randomUUID().toString();
    long width = 7;
    int size = (int) width;
    List<String> tags = new ArrayList<>();

    Bean() {}

    Bean(String id, long width, int size, List<String> tags) {
      this.id = id;
      this.width = width;
      this.size = size;
      this.tags = new ArrayList<>(tags);
    }
  }

  static final class AlsoBare {
    String id;
    long width;
    int size;

    AlsoBare() {}

    AlsoBare(String id) {
      this.id = id;
      size = 7;
    }
  }

  static final class Point {
    int x = 7;

    Point() {}

    Point(Point other) {
      x = other.x;
    }

    Point next() {
      var next = new Point(this);
      next.x++;
      return next;
    }
  }

  static final class CopiedDeeply {
    Point at = new Point();
    Optional<String> note = Optional.empty();

    CopiedDeeply() {}

    CopiedDeeply(CopiedDeeply other) {
      at = other.at == null ? null : new Point(other.at);
      note = other.note;
    }
  }

  static final class Successor {
    String id;
    long width;
    Point size = new Point();

    Successor() {}

    Successor(Successor former) {
      size = former.size.next();
    }
  }

  static final class Checked {
    String id;
    long width;
    int size = 7;
    List<String> tags = new ArrayList<>();

    Checked() {}

    Checked(String first, String last) {
      id = first + last;
      check(this);
    }
  }

  static final class Reflective {
    String id;
    long width;
    int size;
    List<String> tags = new ArrayList<>();

    Reflective() throws ReflectiveOperationException {
      getClass().getDeclaredField("size").setInt(this, 7);
    }
  }

  static final class SetByBuilder {
    static final class Builder {
      int size = 7;

      SetByBuilder build() {
        var built = new SetByBuilder();
        built.size = size;
        return built;
      }
    }

    String id;
    long width;
    int size;
  }

  static final class PresetInBuilder extends Base {
    static final class Builder {
      int size;
    }

    final int size;

    PresetInBuilder(Builder builder) {
      super("", 1);
      size = builder.size;
    }

    static Builder builder() {
      var builder = new Builder();
      builder.size = 7;
      return builder;
    }
  }

  static final class Retentive extends Base {
    final int size;

    public Retentive(String id, long width, int size) {
      super(id, width);
      this.size = size;
    }
  }

  static final class Viewed {
    final List<String> lines = new ArrayList<>();
    final List<String> view = Collections.unmodifiableList(lines);
  }

  private static void check(Checked value) {
    if (value.id.isEmpty()) {
      throw new IllegalArgumentException();
    }
  }

  static final class Convenient {
    String id;
    long width;
    int size = 7;
    List<String> tags = new ArrayList<>();

    Convenient() {
      this("nobody");
    }

    Convenient(String id) {
      this.id = requireNonNull(id);
    }

    static Convenient of(String id) {
      return new Convenient(id);
    }
  }

  static final class MadeWithArguments {
    String id;
    long width;
    int size = 7;
    List<String> tags = new ArrayList<>();

    MadeWithArguments() {}

    @JsonCreator
    MadeWithArguments(String id, long width, int size, List<String> tags) {
      this.id = id;
      this.width = width;
      this.size = size;
      this.tags = tags;
    }
  }

  static final class Commented {
    String id;
    long width;
    String note;

    Commented() {}

    Commented(String id) {
      this.id = id;
    }
  }

  static final class Totalled {
    String id;
    long width;
    long size;

    Totalled() {}

    Totalled(long width) {
      this.width = width;
      size = 100 * width;
    }
  }

  static final class TotalledFromAnotherName {
    String id;
    long width;
    long size;

    TotalledFromAnotherName() {
      this(1);
    }

    TotalledFromAnotherName(long quantity) {
      width = quantity;
      size = 100 * quantity;
    }
  }

  static final class Promoted {
    String id;
    long width;
    long size = 1;

    Promoted() {}

    Promoted(long size) {
      this.width = 2 * size;
      this.size = size;
    }
  }

  static final class SetByFactory {
    String id;
    long width;
    int size;

    static SetByFactory standard() {
      var made = new SetByFactory();
      made.size = 7;
      return made;
    }
  }

  static final class Linked {
    final String id = UUID.randomUUID().toString();
    long width;
    final String size = "/" + id;
  }

  static final class Expiring {
    String id;
    final long width = System.currentTimeMillis();
    final long size = width + 1_000;
  }

  record Opened(LocalDate day) {}

  static final class Due {
    final LocalDate day = LocalDate.now(ZoneOffset.UTC);
    final LocalDate due = day.plusDays(30);
  }

  static final class Declared extends Base {
    @WhenAbsent("7")
    final int size;

    @WhenAbsent("['it', \"it's\"]")
    final List<String> tags;

    @WhenAbsent("'PT5S'")
    final Duration pause;

    @WhenAbsent("null")
    final Optional<String> note;

    @WhenAbsent("{'id': 'b', 'width': 1}")
    final Earlier parent;

    public Declared(
        String id,
        long width,
        int size,
        List<String> tags,
        Duration pause,
        Optional<String> note,
        Earlier parent) {
      super(id, width);
      this.size = size;
      this.tags = requireNonNull(tags);
      this.pause = pause;
      this.note = note;
      this.parent = parent;
    }
  }

  record Limited(String id, long width, @WhenAbsent("7") int size, int uses) {}

  record Signed(String id, long width, @WhenAbsent("-0.0") double slope) {}

  record Misdeclared(String id, long width, @WhenAbsent("guest") String role) {}

  record RenamedAndDeclared(String id, @WhenAbsent("7") long breadth) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Sparse(String id, long width, @WhenAbsent("'guest'") String role) {}

  static final class DeclaredZero extends Base {
    @WhenAbsent("0")
    int size;

    DeclaredZero() {
      super("a", 4);
    }

    DeclaredZero(int half) {
      super("a", 2L * half);
    }
  }

  static final class EarlierBean {
    String id;
    long width;
  }

  record Placed(Point at) {}

  record Noted(Optional<String> note) {}

  record Listed(List<String> lines) {}

  @ParameterizedTest
  @ValueSource(
      classes = {
        Bean.class,
        Convenient.class,
        Checked.class,
        Reflective.class,
        MadeWithArguments.class
      })
  void constructorWithoutParametersGivesTheDefault_aStoredValueAndAMessageGetIt(Class<?> type) {
    assertThat(List.of(readAs(type), receiveAs(type)))
        .allSatisfy(
            read ->
                assertThat(read)
                    .extracting("id", "width", "size", "tags")
                    .containsExactly("a", 4L, 7, List.of()));
  }

  @Test
  void everyConstructorLeavesTheFieldNull_itIsNull() {
    assertThat(readAs(Commented.class)).extracting("id", "note").containsExactly("a", null);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Initialized.class,
        Overloaded.class,
        Retentive.class,
        BuiltWithDefaults.class,
        PresetInBuilder.class,
        SetByBuilder.class,
        SetByFactory.class,
        AlsoBare.class,
        Successor.class,
        Totalled.class,
        TotalledFromAnotherName.class,
        Promoted.class,
        Linked.class,
        Expiring.class
      })
  void itsValueCannotBeKnown_aStoredValueIsRefused_withWhatToDeclare(Class<?> type) {
    assertThatThrownBy(() -> readAs(type))
        .hasMessageContainingAll(type.getSimpleName() + ".size", "@WhenAbsent", "migration");
  }

  @ParameterizedTest
  @ValueSource(classes = {Retentive.class, SetByBuilder.class, Totalled.class, Linked.class})
  void itsValueCannotBeKnown_aMessageIsRefusedToo(Class<?> type) {
    assertThatThrownBy(() -> receiveAs(type))
        .hasMessageContainingAll(type.getSimpleName() + ".size", "@WhenAbsent");
  }

  @Test
  void addedFieldWouldRestOnAnotherDayOrListThanTheStoredOne_itIsRefused() {
    var opened = store(new Opened(LocalDate.EPOCH));
    var listed = store(new Listed(new ArrayList<>()));

    assertThatThrownBy(() -> codecOf(Due.class).decode(opened)).hasMessageContaining("Due.due");
    assertThatThrownBy(() -> codecOf(Viewed.class).decode(listed))
        .hasMessageContaining("Viewed.view");
  }

  @Test
  void defaultsAreDeclared_aStoredValueAndAMessageGetThem() {
    assertThat(List.of(readAs(Declared.class), receiveAs(Declared.class)))
        .allSatisfy(
            read ->
                assertThat(read)
                    .extracting("id", "size", "tags", "pause", "note", "parent")
                    .containsExactly(
                        "a",
                        7,
                        List.of("it", "it's"),
                        Duration.ofSeconds(5),
                        Optional.empty(),
                        new Earlier("b", 1)));
    assertThat(List.of(readAs(Limited.class), receiveAs(Limited.class)))
        .containsOnly(new Limited("a", 4, 7, 0));
    assertThat(List.of(readAs(Signed.class), receiveAs(Signed.class)))
        .containsOnly(new Signed("a", 4, -0.0));
  }

  @Test
  void declaredListIsChangedInOneValue_theNextHasItsOwn() {
    ((Declared) readAs(Declared.class)).tags.clear();

    assertThat(((Declared) readAs(Declared.class)).tags).hasSize(2);
  }

  @Test
  void declaredDefaultDoesNotFit_theErrorShowsHowToWriteIt() {
    assertThatThrownBy(() -> readAs(Misdeclared.class))
        .hasMessageContainingAll("Misdeclared.role", "text needs quotes");
  }

  @Test
  void memberWithADeclaredDefaultIsRenamed_theValueIsRefused() {
    assertThatThrownBy(() -> readAs(RenamedAndDeclared.class)).hasMessageContaining("renamed");
  }

  record Ranked<T extends Comparable<T>>(
      String id, long width, @WhenAbsent("0") T best, @WhenAbsent("[1]") List<T> all) {}

  record Rankings(Ranked<Long> whole, Ranked<Double> fractional) {}

  record EarlierRankings(Earlier whole, Earlier fractional) {}

  static class Termed<T> {
    @WhenAbsent("'PT1H'")
    T term;
  }

  static final class Lease extends Termed<Duration> {
    String id;
    long width;
  }

  @Test
  void declaredMemberIsGeneric_itsDefaultHasTheTypeThatItsClassIsGiven() {
    var stored = store(new EarlierRankings(new Earlier("a", 4), new Earlier("b", 5)));

    Object read = codecOf(Rankings.class).decode(stored);

    assertThat(List.of(read, codecOf(Rankings.class).decode(store(read))))
        .containsOnly(
            new Rankings(
                new Ranked<>("a", 4, 0L, List.of(1L)), new Ranked<>("b", 5, 0.0, List.of(1.0))));
    assertThat(readAs(Lease.class)).extracting("term").isEqualTo(Duration.ofHours(1));
  }

  static final class Sorting {
    List<String> lines;
    int size = 7;

    Sorting() {}

    @JsonCreator(mode = JsonCreator.Mode.DISABLED)
    Sorting(List<String> lines) {
      Collections.sort(lines);
      this.lines = lines;
    }
  }

  @Test
  void anotherConstructorChangesItsArgument_theStoredOrSentMemberStaysAsItIs() {
    var listed = new Listed(List.of("b", "a"));

    assertThat(
            List.of(
                codecOf(Sorting.class).decode(store(listed)),
                SentValues.read(JsonEncoder.ARGUMENTS.encode(listed), Sorting.class)))
        .extracting("lines")
        .containsOnly(listed.lines());
  }

  record Timed(String id, Instant width) {}

  record TimedAsANumber(String id, @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant width) {}

  @Test
  void numberWasSentAndItsMemberIsNowATime_itIsRefused_unlessThatIsWrittenAsANumber() {
    ByteString sent = JsonEncoder.ARGUMENTS.encode(new Earlier("a", 4));
    var timed = new TimedAsANumber("a", Instant.ofEpochSecond(4));

    assertThatThrownBy(() -> SentValues.read(sent, Timed.class))
        .hasMessageContaining("Timed.width");
    assertThat(Route.TO_AN_OBJECT.carry(timed, TimedAsANumber.class)).isEqualTo(timed);
  }

  @Test
  void writerLeavesNullsOutOfItsJson_theyDoNotBecomeTheDeclaredDefault() {
    assertThat(receiveAs(Sparse.class)).isEqualTo(new Sparse("a", 4, null));
  }

  @Test
  void zeroWouldNotComeBackIfItWereAbsent_anOlderJarDoesNotDropIt() {
    for (Object value :
        List.of(
            new Limited("a", 4, 0, 0),
            new Retentive("a", 4, 0),
            new AlsoBare(),
            new Totalled(),
            new SetByFactory(),
            new SetByBuilder())) {
      assertThat(droppedBy(Earlier.class, store(value))).containsExactly("Earlier.size");
    }
  }

  @Test
  void zeroIsTheDeclaredDefault_anOlderJarDropsIt() {
    assertThat(droppedBy(Base.class, store(new DeclaredZero()))).isEmpty();
  }

  @Test
  void copyConstructorCopiesTheFieldDeeply_itGetsItsDefault() {
    assertThat(codecOf(CopiedDeeply.class).decode(store(new Noted(Optional.of("a")))))
        .extracting("at.x")
        .isEqualTo(7);
  }

  @Test
  void optionalIsEmptyBesideADeepCopyConstructor_anOlderJarStoresTheValueAgain() {
    Object read = codecOf(Placed.class).decode(store(new CopiedDeeply()));

    assertThat(codecOf(CopiedDeeply.class).decode(store(read)))
        .extracting("note")
        .isEqualTo(Optional.empty());
  }

  @Test
  void releaseAssumedThatZerosAreUnset_onlyARecordOrAMigrationDropsThem() {
    var former = withFormerNotes(store(new DeclaredZero()), 0);

    assertThat(droppedBy(Base.class, former)).containsExactly("Base.size");
    assertThat(droppedBy(EarlierBean.class, former)).containsExactly("EarlierBean.size");
    assertThat(droppedBy(Earlier.class, former)).isEmpty();
    assertThat(codecOf(Base.class).decodeForMigration(former, _ -> {}))
        .extracting("id")
        .isEqualTo("a");
  }

  @Test
  void releaseInferredThatAZeroIsUnset_onlyAClassThatGivesDefaultsDropsIt() {
    var former = withFormerNotes(store(new DeclaredZero()), 1, 0, 0);

    assertThat(droppedBy(Base.class, former)).containsExactly("Base.size");
    assertThat(droppedBy(EarlierBean.class, former)).isEmpty();
  }

  /** For a value whose only unset member is its last, a zero. The entries come before that note. */
  static ByteString withFormerNotes(ByteString stored, int... entries) {
    byte offset = stored.byteAt(stored.size() - 1);
    ByteString.Output notes = ByteString.newOutput();
    for (int each : entries) {
      notes.write(each);
    }
    notes.write(offset);
    return stored.substring(0, offset + 2).concat(notes.toByteString());
  }

  private static List<String> droppedBy(Class<?> type, ByteString stored) {
    List<String> dropped = new ArrayList<>();
    codecOf(type).decodeKnownMembers(stored, dropped::add);
    return dropped;
  }

  private static Object readAs(Class<?> type) {
    return codecOf(type).decode(store(new Earlier("a", 4)));
  }

  private static Object receiveAs(Class<?> type) {
    return SentValues.read(ByteString.copyFromUtf8(SENT), type);
  }

  private static ByteString store(Object value) {
    return codecOf(value.getClass()).encode(value, 1);
  }

  private static ValueCodec codecOf(Class<?> type) {
    return new ValueCodec(new DeclaredTypes(type.getClassLoader()), type);
  }
}
