package io.tenure.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fields that are added to a stored Java class whose constructors all have parameters. */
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
    int size = 7;

    Demanding(Earlier source) {
      super(source.id(), source.width());
    }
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
        Demanding.class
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

  private static Object readAs(Class<?> type) {
    return codecOf(type).decode(codecOf(Earlier.class).encode(new Earlier("a", 4), 1));
  }

  private static ValueCodec codecOf(Class<?> type) {
    return new ValueCodec(new DeclaredTypes(type.getClassLoader()), type);
  }
}
