package io.tenure.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import java.beans.PropertyChangeSupport;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fields that are added to a stored Java class. */
class AddedFieldsTest {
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

  static final class Derived extends Base {
    long size;

    Derived(long side, String key) {
      super(key, side);
      measure();
    }

    private void measure() {
      size = width * width;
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

  static final class Given extends Base {
    final String note;
    int size = 0;

    Given(String id, long width, String note) {
      super(id, width);
      this.note = requireNonNull(note);
    }
  }

  static final class Built extends Base {
    static final class Builder {
      String id;
      String note;
      int size;
    }

    final String note;
    final int size;

    Built(Builder builder) {
      super(builder.id, 1);
      note = builder.note;
      size = builder.size;
    }
  }

  static final class Branching extends Base {
    int size;

    Branching(String id, long half) {
      super(id, 2 * half);
      if (half > 2) {
        return;
      }
      size = 1;
    }
  }

  static final class Choosing extends Base {
    final int size;

    Choosing(String id, long half) {
      super(id, 2 * half);
      size = half > 2 ? 0 : 1;
    }
  }

  static final class Looping extends Base {
    final List<Integer> size = new ArrayList<>();

    Looping(String id, long half) {
      super(id, 2 * half);
      List<Integer> alias = size;
      int count = 0;
      do {
        alias.add(1);
      } while (++count < half);
    }
  }

  static final class Catching extends Base {
    int size;

    Catching(String id, long half) {
      super(id, 2 * half);
      try {
        var _ = Math.toIntExact(half);
      } catch (ArithmeticException _) {
        size = 1;
      }
    }
  }

  static final class Ambiguous extends Base {
    final int size;

    Ambiguous(String id, long width) {
      super(id, width);
      size = 1;
    }

    Ambiguous(long width, String id) {
      super(id, width);
      size = 2;
    }
  }

  static final class Demanding extends Base {
    final long size;

    Demanding(Earlier source) {
      super(source.id(), source.width());
      size = source.width() + 1;
    }
  }

  static final class Shortened extends Base {
    final long size;
    final String note;

    Shortened(String id) {
      this(id, 1, null);
    }

    Shortened(String id, long width, String note) {
      super(id, width);
      this.size = width * width;
      this.note = note;
    }
  }

  static final class Copyable extends Base {
    int size;
    List<String> tags = new ArrayList<>();

    Copyable(String raw, int half) {
      super(raw.strip(), 2L * half);
      size = 7;
    }

    Copyable(Copyable other) {
      super(other.id, other.width);
      size = other.size();
      tags = new ArrayList<>(other.tags);
    }

    int size() {
      return size;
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

  static final class Summing {
    final String id = getClass().getSimpleName();
    long width;
    int size = 7;
    List<String> tags = new ArrayList<>();

    Summing(List<Long> parts) {
      parts.forEach(part -> width += part);
    }
  }

  static final class OfEveryKind extends Base {
    boolean flag = true;
    char letter = 'x';
    Long boxed = 0L;
    Duration pause = Duration.ofSeconds(5, 0).plusMillis(1);
    RoundingMode mode = RoundingMode.UP;

    OfEveryKind(Earlier source) {
      super(source.id(), source.width());
    }
  }

  static final class Widened extends Base {
    final long size;
    final List<String> tags = Arrays.asList("a", "b");

    Widened(String id, long extra) {
      super(id, Math.max(4, extra));
      size = extra;
    }
  }

  static final class Promoted extends Base {
    final long size;

    Promoted(String id, long size) {
      super(id, 2 * size);
      this.size = size;
    }
  }

  static final class Drawn {
    final String id = UUID.randomUUID().toString();
    long width;
    final int size = id.length();
  }

  static final class Changing {
    String id;
    long width;
    final long size;

    Changing(long width) {
      this.width = width;
      size = width;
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

  static final class Child extends Base {
    final int size;

    Child(String id, long width) {
      super(id, width);
      size = 0;
    }

    Child(Child parent) {
      super(parent.id, parent.width);
      size = parent.size + 1;
    }
  }

  static final class Helped {
    final String id = UUID.randomUUID().toString();
    long width;
    int size;

    Helped() {
      measure(this);
    }

    static void measure(Helped helped) {
      helped.size = helped.id.length();
    }
  }

  static final class Linked extends Base {
    final String key = UUID.randomUUID().toString();
    final String link = "/" + key;

    Linked(String id, long width) {
      super(id, width);
    }
  }

  static final class Computed {
    String id;
    long width;
    List<String> roles = new ArrayList<>(Arrays.asList("user"));
    int[] hours = new int[24];
    long size = Duration.ofDays(1).isZero() ? 0 : Duration.ofDays(1).toHours() + 1;
    String key = "t-" + UUID.randomUUID();
    String link = "/" + key;

    Computed(Earlier source) {
      id = source.id();
    }

    Computed(String id, long width) {
      this.id = id;
      this.width = width;
    }

    Computed(long width, String id) {
      this.id = id;
      this.width = width;
    }
  }

  static final class ComputedDifferently {
    String id;
    long width;
    int[] size = new int[24];

    ComputedDifferently() {}

    ComputedDifferently(String id) {
      this.id = id;
      size = new int[25];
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

  record Placed(Point at) {}

  static final class CopiedDeeply {
    Point at = new Point();
    Optional<String> note = Optional.empty();

    CopiedDeeply() {}

    CopiedDeeply(CopiedDeeply other) {
      at = other.at == null ? null : new Point(other.at);
      note = other.note;
    }
  }

  record Noted(Optional<String> note) {}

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

  private static void check(Checked value) {
    if (value.id.isEmpty()) {
      throw new IllegalArgumentException();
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

  static final class Discounted extends Base {
    final long discount;
    final long size;

    Discounted() {
      this("", 1, 0);
    }

    Discounted(String id, long width, long discount) {
      super(id, width);
      this.discount = discount;
      size = 100 * width - discount;
    }
  }

  static final class PassedByBuilder extends Base {
    static final class Builder {
      int size = 7;
      List<String> tags = new ArrayList<>();

      PassedByBuilder build() {
        return new PassedByBuilder("", 1, size, tags);
      }
    }

    final int size;
    final List<String> tags;

    PassedByBuilder(String id, long width, int size, List<String> tags) {
      super(id, width);
      this.size = size;
      this.tags = List.copyOf(tags);
    }
  }

  static final class BesideAnotherBuilder extends Base {
    static final class LineBuilder {
      int size = 7;

      String build() {
        return "-".repeat(size);
      }
    }

    final int size;

    BesideAnotherBuilder(String id, long width, int size) {
      super(id, width);
      this.size = size;
    }
  }

  static final class ComputedByBuilder extends Base {
    static final class Builder {
      int[] size = new int[24];

      ComputedByBuilder build() {
        return new ComputedByBuilder("", 1, size);
      }
    }

    final int[] size;

    ComputedByBuilder(String id, long width, int[] size) {
      super(id, width);
      this.size = size;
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

  static final class InheritedByBuilder extends Base {
    static class Settings {
      int size = 7;
    }

    static final class Builder extends Settings {
      InheritedByBuilder build() {
        return new InheritedByBuilder(size * 1000);
      }
    }

    final int size;

    InheritedByBuilder(int size) {
      super("", 1);
      this.size = size;
    }
  }

  static final class TidiedAfterBuilder extends Base {
    static final class Builder {
      int size = 7;

      TidiedAfterBuilder build() {
        return new TidiedAfterBuilder(size);
      }
    }

    final int size;

    TidiedAfterBuilder(int size) {
      super("", 1);
      this.size = Math.max(1, size);
    }
  }

  static final class EarlierWithoutBuilder {
    String id;
    long width;
  }

  static final class EarlierWithBuilder {
    static final class Builder {
      EarlierWithBuilder build() {
        return new EarlierWithBuilder();
      }
    }

    String id;
    long width;
  }

  static final class ZeroInBuilder extends Base {
    static final class Builder {
      Integer size = 0;

      ZeroInBuilder build() {
        return new ZeroInBuilder(size);
      }
    }

    final int size;

    ZeroInBuilder(int size) {
      super("", 1);
      this.size = size;
    }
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

  static final class Forgetful extends Base {
    Forgetful(String id, long width, int size) {
      super(id, width);
      assertThat(size).isNotNegative();
    }
  }

  static final class Retentive extends Base {
    final int size;

    Retentive(String id, long width, int size) {
      super(id, width);
      this.size = size;
    }
  }

  record Listed(List<String> lines) {}

  static final class Viewed {
    final List<String> lines = new ArrayList<>();
    final List<String> view = Collections.unmodifiableList(lines);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Copyable.class,
        BuiltWithDefaults.class,
        Bean.class,
        Summing.class,
        Checked.class,
        Reflective.class
      })
  void everyNewInstanceStartsWithTheSameValue_aStoredOneGetsItToo(Class<?> type) {
    assertThat(readAs(type))
        .extracting("id", "width", "size", "tags")
        .containsExactly("a", 4L, 7, List.of());
  }

  @Test
  void constructorCannotRunWithoutItsArguments_initializersStillGiveTheirValues() {
    assertThat(readAs(OfEveryKind.class))
        .extracting("flag", "letter", "boxed", "pause", "mode")
        .containsExactly(true, 'x', 0L, Duration.ofMillis(5001), RoundingMode.UP);
  }

  @Test
  void shorterConstructorWouldContradictAStoredMember_theStoredOneCounts() {
    assertThat(readAs(Shortened.class)).extracting("size", "note").containsExactly(16L, null);
  }

  @Test
  void newParameterAlsoFeedsAStoredMember_itIsNotGivenThatMember() {
    assertThat(readAs(Widened.class)).extracting("size").isEqualTo(0L);
  }

  @Test
  void addedFieldRestsOnAnAddedRandomOne_theyAgree() {
    var linked = (Linked) readAs(Linked.class);

    assertThat(linked.link).isEqualTo("/" + linked.key);
  }

  @Test
  void addedViewWouldShowAnotherListThanTheStoredOne_itIsRefused() {
    var stored = codecOf(Listed.class).encode(new Listed(new ArrayList<>()), 1);

    assertThatThrownBy(() -> codecOf(Viewed.class).decode(stored))
        .hasMessageContainingAll("Viewed.view", "write a migration");
  }

  @Test
  void emptyFieldCouldNotBeAddedAgain_anOlderJarDoesNotDropIt() {
    var stored = codecOf(AlsoBare.class).encode(new AlsoBare(), 1);

    assertThatThrownBy(() -> codecOf(Earlier.class).decode(stored))
        .hasMessageContaining("Earlier.size");
  }

  @Test
  void fieldHasAnInitializer_itGetsThatValue_andTheStoredOnesStay() {
    assertThat(readAs(Initialized.class))
        .extracting("id", "width", "size", "tags")
        .containsExactly("a", 4L, 7, List.of());
  }

  @Test
  void constructorWorksItOutFromStoredMembers_itGetsThatValue() {
    assertThat(readAs(Derived.class)).extracting("size").isEqualTo(16L);
  }

  @Test
  void earlierConstructorPassesADefaultToANewOne_itGetsThatDefault() {
    assertThat(readAs(Overloaded.class)).extracting("size").isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(classes = {Given.class, Built.class})
  void onlyTheCallerGivesItAValue_itIsZeroAsInARecord(Class<?> type) {
    assertThat(readAs(type)).extracting("id", "note", "size").containsExactly("a", null, 0);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Branching.class,
        Choosing.class,
        Looping.class,
        Catching.class,
        Ambiguous.class,
        Demanding.class,
        Promoted.class,
        Drawn.class,
        Changing.class,
        AlsoBare.class,
        Child.class,
        Helped.class,
        ComputedDifferently.class,
        Successor.class,
        Discounted.class,
        ComputedByBuilder.class,
        PassedByBuilder.class,
        SetByBuilder.class,
        InheritedByBuilder.class,
        TidiedAfterBuilder.class
      })
  void itsValueCannotBeKnown_theStoredValueIsRefused(Class<?> type) {
    assertThatThrownBy(() -> readAs(type))
        .hasMessageContainingAll(type.getSimpleName() + ".size", "write a migration");
  }

  @Test
  void fieldWithADefaultIsZero_anOlderJarDoesNotDropIt() {
    var overloaded = new Overloaded("a", 4, 0);

    assertThatThrownBy(
            () -> codecOf(Earlier.class).decode(codecOf(Overloaded.class).encode(overloaded, 1)))
        .hasMessageContaining("Earlier.size");
  }

  @Test
  void constructorsShareAComputedInitializer_oneOfThemGivesItsValue() {
    var read = (Computed) readAs(Computed.class);

    assertThat(read)
        .extracting("id", "roles", "hours", "size", "link")
        .containsExactly("a", List.of("user"), new int[24], 25L, "/" + read.key);
  }

  @Test
  void copyConstructorCopiesTheFieldDeeply_itHasNoSay() {
    var stored = codecOf(Noted.class).encode(new Noted(Optional.of("a")), 1);

    assertThat(codecOf(CopiedDeeply.class).decode(stored)).extracting("at.x").isEqualTo(7);
  }

  @Test
  void optionalIsEmptyBesideADeepCopyConstructor_anOlderJarStoresTheValueAgain() {
    var older = codecOf(Placed.class);
    var read = older.decode(codecOf(CopiedDeeply.class).encode(new CopiedDeeply(), 1));

    assertThat(codecOf(CopiedDeeply.class).decode(older.encode(read, 1)))
        .extracting("note")
        .isEqualTo(Optional.empty());
  }

  @Test
  void aNestedBuilderBuildsSomethingElse_itsDefaultIsNotUsed() {
    assertThat(readAs(BesideAnotherBuilder.class)).extracting("size").isEqualTo(0);
  }

  @Test
  void buildersDefaultIsZero_aStoredValueGetsIt() {
    assertThat(readAs(ZeroInBuilder.class)).extracting("size").isEqualTo(0);
  }

  @Test
  void fieldIsZeroAndItsBuilderHasAnotherDefault_anOlderJarDoesNotDropIt() {
    var stored = codecOf(SetByBuilder.class).encode(new SetByBuilder(), 1);

    assertThat(droppedByBase(stored)).containsExactly("Base.size");
  }

  @Test
  void formerReleaseTookAZeroForUnset_anOlderJarReadsTheValueButDoesNotDropIt() {
    var stored = codecOf(Retentive.class).encode(new Retentive("a", 4, 0), 1);
    var former = asOfFormerRelease(stored);

    assertThat(droppedByBase(stored)).isEmpty();
    assertThat(droppedByBase(former)).containsExactly("Base.size");
    assertThat(codecOf(Base.class).decode(former))
        .as("for a migration")
        .extracting("id")
        .isEqualTo("a");
  }

  @Test
  void formerReleaseTookAZeroForUnset_anOlderClassWithABuilderDoesNotDropIt() {
    var stored = codecOf(Retentive.class).encode(new Retentive("a", 4, 0), 1);
    List<String> dropped = new ArrayList<>();

    codecOf(EarlierWithBuilder.class).decodeKnownMembers(asOfFormerRelease(stored), dropped::add);

    assertThat(dropped).containsExactly("EarlierWithBuilder.size");
  }

  /** See journal/bugs/rollback-still-erases-a-stored-zero.md. */
  @Test
  void builderCameWithTheMember_aRollbackKeepsAFormerZero_expectedToFail() {
    var former = asOfFormerRelease(codecOf(Retentive.class).encode(new Retentive("a", 4, 0), 1));
    ValueCodec older = codecOf(EarlierWithoutBuilder.class);
    List<String> dropped = new ArrayList<>();

    var replaced = older.encode(older.decodeKnownMembers(former, dropped::add), 1);

    assertThat(dropped).isEmpty();
    assertThatThrownBy(() -> codecOf(SetByBuilder.class).decode(replaced))
        .hasMessageContaining("write a migration");
  }

  /** Release 0.3.0 wrote no entry before the offset of the unset member, which is a last zero. */
  static ByteString asOfFormerRelease(ByteString stored) {
    byte offset = stored.byteAt(stored.size() - 1);
    return stored.substring(0, offset + 2).concat(ByteString.copyFrom(new byte[] {0, offset}));
  }

  private static List<String> droppedByBase(ByteString stored) {
    List<String> dropped = new ArrayList<>();
    codecOf(Base.class).decodeKnownMembers(stored, dropped::add);
    return dropped;
  }

  /** See journal/bugs/builders-default-is-read-as-zero.md. The right answer is 7. */
  @Test
  void defaultIsSetOutsideAnyConstructor_aStoredValueGetsIt_expectedToFail() {
    assertThat(readAs(PresetInBuilder.class)).extracting("size").isEqualTo(0);
  }

  /** See journal/bugs/added-members-are-made-from-the-wrong-inputs.md. */
  @Test
  void parameterLeftNoTraceAndBecomesAMember_theValueIsRefused_expectedToFail() {
    var stored = codecOf(Forgetful.class).encode(new Forgetful("a", 4, 7), 1);

    assertThat(codecOf(Retentive.class).decode(stored)).extracting("size").isEqualTo(0);
  }

  private static Object readAs(Class<?> type) {
    return codecOf(type).decode(codecOf(Earlier.class).encode(new Earlier("a", 4), 1));
  }

  private static ValueCodec codecOf(Class<?> type) {
    return new ValueCodec(new DeclaredTypes(type.getClassLoader()), type);
  }
}
