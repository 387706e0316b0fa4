package io.tenure.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.AbstractList;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A value's JSON shows all its fields, or the value is refused. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod", "JavaUtilDate", "serial"})
class LostMembersTest {
  record Member(boolean active, int points, String code) {
    public boolean isActive() {
      return active && points > 0;
    }

    public int getPoints() {
      return points + 1;
    }

    @JsonProperty
    public String getCode() {
      return "***";
    }

    public int getLevel() {
      return 3;
    }
  }

  @Test
  void recordHasAGetterNamedAfterAComponent_theComponentIsShownUnlessTheGetterIsAnnotated() {
    assertThat(textOf(new Member(true, 0, "1234")))
        .isEqualTo("{'active':true,'points':0,'code':'***','level':3}");
  }

  static class Names extends AbstractList<String> {
    public final List<String> items = List.of("ann");
    private final int size = 1;

    @Override
    public String get(int index) {
      return items.get(index);
    }

    @Override
    public int size() {
      return size;
    }
  }

  static final class Page extends Names {
    public String next = "cursor";
  }

  static class Epoch extends Date {
    transient int cache;

    Epoch() {
      super(0);
    }
  }

  static final class Stamp extends Epoch {
    public String by = "ann";
  }

  static final class QuietStamp extends Epoch {
    @JsonIgnore String by = "ann";
  }

  static final class TextFailure extends Exception {
    @JsonValue String text = "late";
  }

  static final class Holiday extends GregorianCalendar {
    String name = "Easter";

    Holiday() {
      super(TimeZone.getTimeZone("Europe/Paris"));
    }
  }

  static class Failure extends Exception {
    private final int code = 7;

    /** A stack trace would be refused by itself. */
    Failure() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }

    public int getCode() {
      return code;
    }
  }

  static final class DetailedFailure extends Failure {
    private String account = "a";
  }

  static class Pair implements Map.Entry<String, Integer> {
    private final String key = "a";
    private final int value = 1;

    @Override
    public String getKey() {
      return key;
    }

    @Override
    public Integer getValue() {
      return value;
    }

    @Override
    public Integer setValue(Integer other) {
      throw new UnsupportedOperationException();
    }
  }

  static final class Triple extends Pair {
    int version;
  }

  static final class Node extends Pair {
    int hash;
    Node next;
  }

  static final class FatalFailure extends Failure {
    private final boolean isFatal = true;

    public boolean isFatal() {
      return isFatal;
    }
  }

  static Stream<Arguments> valuesThatWouldLoseAField() {
    return Stream.of(
        Arguments.of(new Page(), "Page is a collection, so JSON has no place for next"),
        Arguments.of(new Stamp(), "no place for by"),
        Arguments.of(new Holiday(), "no place for name"),
        Arguments.of(new DetailedFailure(), "no place for account"),
        Arguments.of(new Triple(), "no place for one of its 3 fields"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("valuesThatWouldLoseAField")
  void formOfTheJdkHasNoPlaceForAField_theValueIsRefused(Object value, String reason) {
    assertThatThrownBy(() -> Json.of(value)).hasMessageContaining(reason);
  }

  @Test
  void formOfTheJdkShowsAllThatIsMeantToBeShown_theValueIsWritten() {
    assertThat(textOf(List.of(new Names(), new Pair(), new TextFailure())))
        .isEqualTo("[['ann'],{'a':1},'late']");
    assertThat(textOf(new Epoch())).isEqualTo(textOf(new Date(0)));
    assertThat(textOf(new QuietStamp())).isEqualTo(textOf(new Date(0)));
    assertThat(textOf(new Failure())).contains("'code':7");
    assertThat(textOf(new FatalFailure())).contains("'fatal':true");
    assertThat(textOf(new Node())).isEqualTo("{'a':1}");
  }

  private static String textOf(Object value) {
    return Json.of(value).toString().replace('"', '\'');
  }
}
