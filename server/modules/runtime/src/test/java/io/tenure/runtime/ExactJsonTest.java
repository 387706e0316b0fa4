package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tenure.api.DurableObject;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Arguments, results and events arrive whole, or are refused. */
@SuppressWarnings({"UnusedVariable", "HidingField"})
class ExactJsonTest {
  sealed interface Move {}

  record Step(byte squares) implements Move {}

  record Pass() implements Move {}

  enum Ending implements Move {
    RESIGN
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Numbers(Optional<Byte> tiny, Optional<float[]> floats, Optional<Number> any) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  sealed interface Annotated {}

  record Variant() implements Annotated {}

  record Holder(Object content) {}

  static class Piece {
    private String square = "g1";
    private transient int cache = 1;
    @JsonIgnore private String secret = "hidden";
  }

  static final class King extends Piece {
    private boolean castled = true;
  }

  static final class Shadow extends Piece {
    private String square = "h1";
  }

  static final class LabelledList extends ArrayList<String> {
    String label;
  }

  static final class Loop {
    Holder next = new Holder(this);
  }

  public static final class Echo extends DurableObject {
    static Object next;

    public Object give() {
      return next;
    }

    public void announce() {
      emit(next);
    }

    public Object any(Object v) {
      return v;
    }

    public Numbers numbers(Numbers v) {
      return v;
    }

    public double real(double v) {
      return v;
    }

    public List<Move> moves(List<Move> v) {
      return v;
    }

    public Map<String, Optional<Piece[]>> board() {
      return Map.of("white", Optional.of(new Piece[] {new King()}));
    }

    public List<Annotated> annotated(List<Annotated> v) {
      return v;
    }

    public Set<String> set(Set<String> v) {
      return v;
    }

    public LocalDate day(LocalDate v) {
      return v;
    }

    public LocalDateTime time(LocalDateTime v) {
      return v;
    }

    public void task(Map<String, Runnable> v) {}
  }

  private final TestObject echo = TestObject.of(Echo.class);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      any     | {'a':[12345678901234567.10,0.5,1E+999,123456789012345678901234567890]}
      numbers | {'tiny':-128,'floats':[0.1,-0.0,'NaN'],'any':0.10000000000000000001}
      moves   | [{'@type':'Step','squares':1},{'@type':'Pass'},'RESIGN',null]
      annotated | [{'kind':'Variant'}]
      set     | ['z','a','m']
      """)
  void argument_comesBackInTheResult(String method, String json) {
    assertThat(echo.call(method, "{'v':" + json + "}")).isEqualTo(json);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      numbers | {'tiny':200}                      | 'v.tiny' must be an integer of at most 8 bits
      numbers | {'floats':[1e39]}                 | 'v.floats[0]' must be a number
      numbers | {'floats':[16777217]}             | 'v.floats[0]' must be a number
      real    | 9007199254740993                  | 'v' must be a number
      real    | 1e-999                            | 'v' must be a number
      moves   | [{'squares':1}]                   | 'v[0]' must be a valid Move, with its variant
      moves   | [{'squares':200,'@type':'Step'}]  | 'v[0].squares' must be an integer
      day     | '2027-01-01T10:00:00'             | 'v' must be a valid LocalDate
      time    | '2027-01-01T10:00:00Z'            | 'v' must be a valid LocalDateTime
      task    | {'a':{}}                          | argument 'v.a': JSON cannot be read as Runnable
      """)
  void argumentThatWouldChange_isRefused(String method, String json, String detail) {
    assertThat(echo.run(method, "{'v':" + json + "}")).asString().contains(detail);
  }

  @Test
  void result_showsEveryFieldThatIsNotExcluded() {
    Echo.next = List.of(new King(), Timestamp.from(Instant.ofEpochSecond(0, 1)));
    assertThat(echo.call("give"))
        .isEqualTo("[{'square':'g1','castled':true},'1970-01-01T00:00:00.000000001Z']");
  }

  @Test
  void subclassInADeclaredContainer_showsItsOwnFields() {
    assertThat(echo.call("board")).isEqualTo("{'white':[{'square':'g1','castled':true}]}");
  }

  static Stream<Arguments> withoutJson() {
    return Stream.of(
        Arguments.of(new Shadow(), "Shadow has two fields named square"),
        Arguments.of(new LabelledList(), "no place for label"),
        Arguments.of(new Loop(), "contains itself"),
        Arguments.of(new BitSet(), "BitSet is a class of the JDK"),
        Arguments.of((Supplier<String>) () -> "", "is a lambda"),
        Arguments.of(Map.of(new King(), 1), "King cannot be a key"),
        Arguments.of(Map.of(List.of("a, b"), 1), "cannot be a key"),
        Arguments.of(Collections.singletonMap(null, 1), "Null key"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("withoutJson")
  void resultOrEventThatJsonCannotShow_failsTheTurn(Object content, String reason) {
    Echo.next = new Holder(content);
    for (String method : List.of("give", "announce")) {
      assertThat(echo.run(method))
          .isInstanceOf(Outcome.Failed.class)
          .asString()
          .contains("a Holder, cannot be sent as JSON: Holder.content", reason);
    }
  }
}
