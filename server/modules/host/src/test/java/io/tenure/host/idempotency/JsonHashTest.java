package io.tenure.host.idempotency;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.outgoing.MarkedSets;
import io.tenure.wire.Hashes;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Stored records of keys have hashes that were worked out from Jackson's tokens. */
class JsonHashTest {
  private static final List<String> PIECES =
      List.of(
          "a",
          "b",
          " ",
          "é",
          "日",
          "😀",
          "\u007f",
          "\\n",
          "\\\"",
          "\\\\",
          "\\/",
          "\\b",
          "\\f",
          "\\r",
          "\\t",
          "\\u0061",
          "\\u00E9",
          "\\ud83d\\ude00",
          "\\u0000");
  private static final List<String> SCALARS =
      List.of(
          "true",
          "false",
          "null",
          "0",
          "-0",
          "7",
          "-120",
          "1.50",
          "0.1e-3",
          "2E+10",
          "1e5",
          "9".repeat(30),
          "\"\\ud800\"",
          "\"\\u0000in any order\"");
  private static final String SIGNS = "{}[]\",:\\ \t\n\0-+.0e1tux/";

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyJson_andAnyDamageToIt_hasTheHashOfItsTokens() {
    int sound = 0;
    int malformed = 0;
    for (int i = 0; i < 100_000; i++) {
      String text = i % 2 == 0 ? value(0) : damaged(value(0));
      boolean hasMarks = random.nextBoolean();
      OptionalLong expected = ofTokens(text, hasMarks);
      assertThat(hashOf(text, hasMarks)).as(text).isEqualTo(expected);
      sound += expected.isPresent() ? 1 : 0;
      malformed += expected.isPresent() ? 0 : 1;
    }
    assertThat(List.of(sound, malformed)).allMatch(count -> count > 20_000);
  }

  @Test
  void manyMembers_anyThatComesTwiceIsNoticed() {
    String members =
        IntStream.range(0, 100)
            .mapToObj(i -> "\"" + i + "\":{\"0\":1,\"x\":2}")
            .collect(joining(","));
    assertThat(hashOf("{" + members + "}", false))
        .isPresent()
        .isEqualTo(ofTokens("{" + members + "}", false));
    for (int twice = 0; twice < 100; twice++) {
      assertThat(hashOf("{" + members + ",\"" + twice + "\":0}", false)).isEmpty();
    }
  }

  @Test
  void nesting_isLimitedAsForArguments() {
    for (int depth : List.of(499, 500, 501, 1_000_000)) {
      String text = "[".repeat(depth) + "]".repeat(depth);
      assertThat(hashOf(text, false)).isEqualTo(ofTokens(text, false));
      assertThat(hashOf(text, false).isPresent()).isEqualTo(depth <= 500);
    }
  }

  private String value(int depth) {
    int count = random.nextInt(random.nextInt(8) == 0 ? 10 : 4);
    String text =
        switch (random.nextInt(depth < 3 ? 4 : 2)) {
          case 0 -> pick(SCALARS);
          case 1 -> string();
          case 2 ->
              IntStream.range(0, count)
                  .mapToObj(_ -> value(depth + 1))
                  .collect(joining(",", "[", space() + "]"));
          default ->
              IntStream.range(0, count)
                  .mapToObj(_ -> space() + string() + space() + ":" + value(depth + 1))
                  .collect(joining(",", "{", space() + "}"));
        };
    return space() + text + space();
  }

  private String string() {
    return IntStream.range(0, random.nextInt(4))
        .mapToObj(_ -> pick(PIECES))
        .collect(joining("", "\"", "\""));
  }

  private String space() {
    return pick(List.of("", "", "", " ", "\r\n\t"));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String damaged(String text) {
    int at = random.nextInt(text.length());
    String put = random.nextBoolean() ? "" : "" + SIGNS.charAt(random.nextInt(SIGNS.length()));
    return text.substring(0, at) + put + text.substring(at + random.nextInt(2));
  }

  /** The text lies in the middle of a larger array, as arguments from a link do. */
  private static OptionalLong hashOf(String text, boolean hasMarks) {
    ByteString around = ByteString.copyFromUtf8("[" + text + "1\"}]");
    try {
      return OptionalLong.of(
          new JsonHash(around.substring(1, around.size() - 4), hasMarks).whole());
    } catch (JsonHash.Malformed _) {
      return OptionalLong.empty();
    }
  }

  private static OptionalLong ofTokens(String text, boolean hasMarks) {
    try (JsonParser parser = JsonMapping.ARGUMENTS.createParser(text.getBytes(UTF_8))) {
      if (parser.nextToken() == null) {
        return OptionalLong.empty();
      }
      long hash = ofValue(parser, hasMarks);
      return parser.nextToken() == null ? OptionalLong.of(hash) : OptionalLong.empty();
    } catch (JacksonException _) {
      return OptionalLong.empty();
    }
  }

  private static long ofValue(JsonParser parser, boolean hasMarks) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      long sum = 1;
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        sum += Hashes.mix(Hashes.of(name) * 31 + ofValue(parser, hasMarks));
      }
      return sum;
    }
    if (token == JsonToken.START_ARRAY) {
      long chain = 2;
      boolean isSet =
          parser.nextToken() == JsonToken.VALUE_STRING
              && hasMarks
              && parser.getString().equals(MarkedSets.MARK);
      for (; parser.currentToken() != JsonToken.END_ARRAY; parser.nextToken()) {
        long element = ofValue(parser, hasMarks);
        chain = isSet ? chain + Hashes.mix(element) : Hashes.mix(chain * 31 + element);
      }
      return chain;
    }
    return Hashes.of(parser.getString()) + (token == JsonToken.VALUE_STRING ? 1 : 0);
  }
}
