package io.tenure.runtime.binding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import io.tenure.host.idempotency.Fingerprints;
import io.tenure.runtime.Arguments;
import io.tenure.wire.Call;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JavaType;

/**
 * Holds the plain reader and writer to Jackson's results. A byte order mark changes nothing but the
 * way that arguments are read, since only Jackson's path takes one.
 */
class PlainJsonTest {
  private static final int CASES = 30_000;
  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\ufeff");

  private final SplittableRandom random = new SplittableRandom(1);

  record Pair(Object first, Object xSecond) {}

  record Typed(long a, int b, boolean c, double d, Optional<String> e, List<String> f_1) {}

  record Nothing() {}

  record Hidden(@JsonIgnore String secret) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Sparse(String text) {}

  record Masked(String secret) {
    @Override
    public String secret() {
      return "***";
    }
  }

  record Computed(int side) {
    public int getArea() {
      return side * side;
    }
  }

  sealed interface Shape {}

  record Dot(int x) implements Shape {}

  @Test
  void anyArguments_areBoundAndFingerprintedAsByJackson() {
    var binder =
        new Binder(
            List.of(
                optional("s", String.class),
                optional("l", Long.class),
                optional("i", Integer.class),
                optional("b", Boolean.class),
                optional("j", Json.class)));
    int plain = 0;
    for (int i = 0; i < CASES; i++) {
      boolean isQuery = random.nextInt(4) == 0;
      ByteString json = perhapsDamaged(arguments(isQuery));
      ByteString marked = BYTE_ORDER_MARK.concat(json);
      assertThat(bound(binder, json, isQuery))
          .as(json::toStringUtf8)
          .isEqualTo(bound(binder, marked, isQuery));
      assertThat(fingerprint(json)).as(json::toStringUtf8).isEqualTo(fingerprint(marked));
      plain += isPlain(json) ? 1 : 0;
    }
    assertThat(plain).isBetween(CASES / 3, CASES * 9 / 10);
  }

  @Test
  void anyValue_isWrittenAsByJacksonOrNotAtAll() {
    int plain = 0;
    for (int i = 0; i < CASES / 3; i++) {
      Object value = value(0);
      var out = new ByteArrayOutputStream();
      if (PlainJsonWriter.tryToWrite(value, out::write)) {
        plain++;
        assertThat(out.toString(ISO_8859_1))
            .isEqualTo(new String(JsonMapping.VALUES.writeValueAsBytes(value), ISO_8859_1));
      }
    }
    assertThat(plain).isGreaterThan(CASES / 5);
  }

  @Test
  void ordinaryRecords_arePlain() {
    assertThat(List.of(Pair.class, Typed.class, Nothing.class))
        .allMatch(type -> PlainRecord.of(type) != null);
  }

  @Test
  void valuesWhoseClassesHaveASay_areLeftToJackson() {
    List<Object> cycle = new ArrayList<>();
    cycle.add(List.of(cycle));
    for (Object value :
        List.of(
            new Hidden("x"),
            new Sparse(null),
            new Masked("x"),
            new Computed(2),
            new Dot(1),
            Map.of(1, 2),
            Collections.unmodifiableList(new ArrayList<>()),
            Double.NaN,
            cycle)) {
      assertThat(PlainJsonWriter.tryToWrite(value, (_, _, _) -> {}))
          .as(value.getClass().getName())
          .isFalse();
    }
  }

  private static UserParameter optional(String name, Class<?> type) {
    JavaType declared =
        JsonMapping.VALUES.getTypeFactory().constructParametricType(Optional.class, type);
    return new UserParameter(name, declared);
  }

  private static String bound(Binder binder, ByteString json, boolean isQuery) {
    try {
      return Arrays.stream(binder.bind(new Arguments(json, isQuery)))
          .map(it -> ((Optional<?>) it).map(value -> value.getClass() + " " + value).orElse("none"))
          .collect(joining(", "));
    } catch (ArgumentMismatch _) {
      return "refused";
    }
  }

  private static long fingerprint(ByteString json) {
    return Fingerprints.of(Call.newBuilder().setMethod("m").setArguments(json).build());
  }

  private static boolean isPlain(ByteString json) {
    try {
      var _ = new PlainJsonReader(json).read(Json.class, /* isFromQuery= */ false);
      return true;
    } catch (PlainJsonReader.NotPlain _) {
      return false;
    }
  }

  /** The result lies in the middle of a larger array, as a body does. */
  private ByteString perhapsDamaged(String json) {
    byte[] bytes = ("{\"" + json + "\"}").getBytes(UTF_8);
    int end = bytes.length - 2;
    switch (random.nextInt(10)) {
      case 0 -> bytes[random.nextInt(2, end)] = (byte) random.nextInt(256);
      case 1 ->
          bytes[random.nextInt(2, end)] =
              (byte) pick("\"", "\\", ",", ":", "}", "]", "0", "-", ".", "e", " ").charAt(0);
      case 2 -> end = random.nextInt(2, end);
      default -> {}
    }
    return ByteString.copyFrom(bytes).substring(2, end);
  }

  private String arguments(boolean isQuery) {
    return several(() -> argument(isQuery ? "\"" : "")).collect(joining(",", "{", space() + "}"))
        + space();
  }

  private String argument(String quote) {
    String name = pick("s", "l", "i", "b", "j");
    String value =
        switch (random.nextInt(10) == 0 ? "j" : name) {
          case "s" -> string();
          case "l", "i" -> quote + number() + quote;
          case "b" -> quote + random.nextBoolean() + quote;
          default -> json(0);
        };
    return space() + '"' + name + '"' + space() + ":" + space() + value;
  }

  private String json(int depth) {
    return space()
        + switch (random.nextInt(depth < 3 ? 5 : 3)) {
          case 0 -> string();
          case 1 -> number();
          case 2 -> pick("true", "false", "null");
          case 3 -> several(() -> json(depth + 1)).collect(joining(",", "[", space() + "]"));
          default ->
              several(() -> string() + ":" + json(depth + 1))
                  .collect(joining(",", "{", space() + "}"));
        };
  }

  private String string() {
    return several(
            () ->
                random.nextInt(4) > 0
                    ? pick("a", "b", "some more words", "/", "\u007f", "é", "\u2028", "😀")
                    : pick(
                        "\\n", "\\t", "\\b", "\\f", "\\r", "\\\"", "\\\\", "\\/", "\\u0041",
                        "\\u001f", "\\ud83d", "\\uDE00"))
        .collect(joining("", "\"", "\""));
  }

  private String number() {
    return random.nextBoolean()
        ? Long.toString(random.nextLong() >> random.nextInt(64))
        : pick(
            "0",
            "-0",
            "01",
            "1.0",
            "-0.50",
            "1e2",
            "1E+2",
            "2e-07",
            "2147483648",
            "-2147483648",
            "9223372036854775808");
  }

  private String space() {
    return random.nextInt(20) == 0 ? pick(" ", "\r\n", "\t") : "";
  }

  private Object value(int depth) {
    return switch (random.nextInt(depth < 3 ? 11 : 7)) {
      case 0 -> null;
      case 1, 2 -> text();
      case 3 -> random.nextLong() >> random.nextInt(64);
      case 4 -> random.nextBoolean() ? new Nothing() : random.nextInt() / 100.0;
      case 5 -> Json.of(List.of(text()));
      case 6 ->
          new Typed(
              random.nextLong(),
              random.nextInt(),
              random.nextBoolean(),
              Double.longBitsToDouble(random.nextLong()),
              several(this::text).findFirst(),
              several(this::text).toList());
      case 7 -> new Pair(value(depth + 1), value(depth + 1));
      case 8 -> several(() -> value(depth + 1)).toList();
      case 9 -> Optional.ofNullable(value(depth + 1));
      default -> {
        Map<String, Object> map = new LinkedHashMap<>();
        several(this::text).forEach(key -> map.put(key, value(depth + 1)));
        yield map;
      }
    };
  }

  private String text() {
    String text =
        several(
                () ->
                    random.nextInt(100) == 0
                        ? pick("\ud83d", "\ude00")
                        : pick(
                            "plain words",
                            "é",
                            "Ł",
                            "\u2028",
                            "😀",
                            "\"",
                            "\\",
                            Character.toString(random.nextInt(128))))
            .collect(joining());
    return text.repeat(random.nextInt(20) == 0 ? random.nextInt(3000) : 1);
  }

  private <T> Stream<T> several(Supplier<T> one) {
    return Stream.generate(one).limit(random.nextInt(4));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
