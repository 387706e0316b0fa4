package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.fuzz.Logged;
import io.tenure.fuzz.Piece;
import io.tenure.fuzz.StrictJson;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Any bytes as the arguments of a method that cannot fail, in a body and in a query. They are
 * refused as the caller's mistake, or else they were JSON, and so is the result.
 */
public final class ArgumentsFuzzer {
  public record Point(int x, byte y, Optional<Float> z) {}

  public static final class Mirror extends DurableObject {
    public List<Optional<?>> show(
        Optional<Long> whole,
        Optional<Double> real,
        Optional<BigInteger> big,
        Optional<BigDecimal> exact,
        Optional<Boolean> flag,
        Optional<Character> letter,
        Optional<String> text,
        Optional<byte[]> bytes,
        Optional<DayOfWeek> day,
        Optional<UUID> id,
        Optional<Instant> time,
        Optional<Duration> span,
        Optional<List<Point>> points,
        Optional<Map<Integer, String>> names,
        Optional<Json> any) {
      any.ifPresent(json -> assertThat(Json.parse(json.toString() + " ")).hasSameHashCodeAs(json));
      return List.of(
          whole, real, big, exact, flag, letter, text, bytes, day, id, time, span, points, names,
          any);
    }
  }

  private static final ObjectType TYPE = TestObject.typeOf(Mirror.class);

  private ArgumentsFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    ByteString json = ByteString.copyFrom(Piece.expanded(input));
    for (boolean fromQuery : List.of(false, true)) {
      assertThat(Logged.complaintsDuring(() -> call(new Arguments(json, fromQuery)))).isEmpty();
    }
  }

  private static void call(Arguments arguments) {
    Outcome outcome = new TestObject(TYPE).run("show", arguments);
    boolean isRefused = outcome instanceof Outcome.BadArguments;
    assertThat(TYPE.check("show", arguments).isPresent()).isEqualTo(isRefused);
    if (outcome instanceof Outcome.Returned returned) {
      StrictJson.require(returned.json().toByteArray());
      if (!arguments.json().isEmpty()) {
        StrictJson.require(arguments.json().toByteArray());
      }
    } else {
      assertThat(outcome).isInstanceOf(Outcome.BadArguments.class);
    }
  }
}
