package io.tenure.runtime;

import static io.tenure.runtime.TestObject.body;
import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArgumentsTest {
  public enum Colour {
    RED
  }

  public record Point(int x, int y) {
    public Point {
      if (x < 0) {
        throw new Rejected("x is negative");
      }
      if (y < 0) {
        throw new IllegalStateException("a secret");
      }
    }
  }

  public record Pin(String id, Optional<String> label) {}

  public static final class Echo extends DurableObject {
    public void nothing() {}

    public long whole(long v) {
      return v;
    }

    public byte tiny(byte v) {
      return v;
    }

    public double real(double v) {
      return v;
    }

    public boolean flag(boolean v) {
      return v;
    }

    public String text(String v) {
      return v;
    }

    public Optional<Integer> maybe(Optional<Integer> v) {
      return v;
    }

    public Json any(Json v) {
      return v;
    }

    public Colour colour(Colour v) {
      return v;
    }

    public UUID id(UUID v) {
      return v;
    }

    public List<Point> points(List<Point> v) {
      return v;
    }

    public Pin pin(Pin v) {
      return v;
    }

    public String[] many(String... v) {
      return v;
    }
  }

  private static final ObjectType TYPE = TestObject.typeOf(Echo.class);
  private final TestObject echo = new TestObject(TYPE);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      nothing | ``                          | null
      nothing | {}                          | null
      whole   | {'v':-9223372036854775808}  | -9223372036854775808
      tiny    | {'v':-128}                  | -128
      real    | {'v':2}                     | 2.0
      text    | {'v':''}                    | ''
      maybe   | ``                          | null
      maybe   | {'v':null}                  | null
      maybe   | {'v':3}                     | 3
      any     | {'v':null}                  | null
      any     | { 'v': [ 1.50, {} ] }       | [1.50,{}]
      colour  | {'v':'RED'}                 | 'RED'
      points  | {'v':[{'y':2,'x':1}]}       | [{'x':1,'y':2}]
      pin     | {'v':{'id':'a'}}            | {'id':'a','label':null}
      many    | {'v':['a','b']}             | ['a','b']
      """)
  void fittingArguments_reachTheMethod(String method, String json, String result) {
    assertThat(TYPE.check(method, body(json))).isEmpty();
    assertThat(echo.call(method, json)).isEqualTo(result);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      whole   | {'v':1                      | not valid JSON
      whole   | {'v':01}                    | not valid JSON
      whole   | {'v':NaN}                   | not valid JSON
      whole   | {'v':1/**/}                 | not valid JSON
      whole   | {'v':1,}                    | not valid JSON
      whole   | {'v':1]                     | not valid JSON
      whole   | {'v':1}x                    | not valid JSON
      whole   | {'v':1}{}                   | more after
      whole   | {'v':1,'v':1}               | Duplicate
      any     | {'v':{'a':1,'a':2}}         | Duplicate
      any     | {'v':[[1,                   | not valid JSON
      points  | {'v':[{'x':1,'y':}]}        | not valid JSON
      nothing | []                          | must be a JSON object
      nothing | null                        | must be a JSON object
      nothing | {'v':1}                     | unknown argument 'v'; the method takes none
      whole   | {'w':1}                     | unknown argument 'w'; the method takes v
      whole   | ``                          | argument 'v' is missing
      any     | {}                          | argument 'v' is missing
      whole   | {'v':null}                  | may not be null
      text    | {'v':null}                  | may not be null
      whole   | {'v':'1'}                   | 'v' must be an integer of at most 64 bits
      whole   | {'v':''}                    | 'v' must be an integer
      whole   | {'v':1.5}                   | 'v' must be an integer
      whole   | {'v':1e66229135073}         | 'v' must be an integer
      whole   | {'v':true}                  | 'v' must be an integer
      whole   | {'v':[1]}                   | 'v' must be an integer
      whole   | {'v':9223372036854775808}   | 'v' must be an integer
      maybe   | {'v':2147483648}            | 'v' must be an integer of at most 32 bits
      maybe   | {'v':'null'}                | 'v' must be an integer
      maybe   | {'v':''}                    | 'v' must be an integer
      tiny    | {'v':200}                   | 'v' must be an integer of at most 8 bits
      real    | {'v':'NaN'}                 | 'v' must be a number
      real    | {'v':1e999}                 | 'v' must be a number
      flag    | {'v':1}                     | 'v' must be true or false
      text    | {'v':5}                     | 'v' must be a string
      text    | {'v':false}                 | 'v' must be a string
      text    | {'v':{}}                    | 'v' must be a string
      pin     | {'v':{}}                    | 'v.id' must be a string
      many    | {'v':[5]}                   | must be a string
      colour  | {'v':0}                     | 'v' must be a valid Colour
      colour  | {'v':'BLUE'}                | 'v' must be a valid Colour
      points  | {'v':{}}                    | 'v' must be an array
      points  | {'v':[{'x':'1','y':2}]}     | 'v[0].x' must be an integer
      points  | {'v':[{'x':1}]}             | 'v[0].y' must be an integer
      points  | {'v':[{'x':1,'y':2,'z':3}]} | 'v[0].z' is unknown
      """)
  void unfittingArguments_areExplained(String method, String json, String detail) {
    Outcome.BadArguments bad = TYPE.check(method, body(json)).orElseThrow();
    assertThat(bad.detail()).contains(detail).doesNotContain("`", "jackson", "java.");
    assertThat(echo.run(method, json)).isEqualTo(bad);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      whole  | -12   | -12
      flag   | true  | true
      text   | 12    | '12'
      text   | null  | 'null'
      maybe  | 7     | 7
      colour | RED   | 'RED'
      any    | [1]   | [1]
      id     | 00000000-0000-0000-0000-000000000001 | '00000000-0000-0000-0000-000000000001'
      whole  | 1.5   |
      whole  | 1 2   |
      whole  | abc   |
      maybe  | ``    |
      any    | [     |
      """)
  void queryValue_isReadAsItsParametersType(String method, String value, String result) {
    Outcome outcome = echo.query(method, "{'v':'" + value + "'}");
    if (result == null) {
      assertThat(outcome).isInstanceOf(Outcome.BadArguments.class);
    } else {
      assertThat(outcome).isEqualTo(returned(result));
    }
  }

  @Test
  void hostileBytes_areBadArguments() {
    var latin1 = ByteString.copyFrom(new byte[] {'{', '"', 'v', '"', ':', '"', -23, '"', '}'});
    assertThat(echo.run("text", new Arguments(latin1, false)))
        .isInstanceOf(Outcome.BadArguments.class);
    assertThat(echo.run("any", "{'v':" + "[".repeat(100_000)))
        .isInstanceOf(Outcome.BadArguments.class);
    assertThat(echo.run("any", "{'v':" + "9".repeat(100_000) + "}"))
        .isInstanceOf(Outcome.BadArguments.class);
  }

  @Test
  void argumentWhoseConstructorThrows_isTheObjectsAnswerOrItsBug() {
    assertThat(echo.run("points", "{'v':[{'x':-1,'y':0}]}"))
        .isEqualTo(new Outcome.Rejected("x is negative"));
    assertThat(echo.run("points", "{'v':[{'x':0,'y':-1}]}"))
        .isEqualTo(new Outcome.Failed("echo.points threw IllegalStateException"));
  }
}
